package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	baseBufferBytes = 8 << 10
	// keptBufferBytes is the size up to which a grown buffer stays, without a charge. A pipeline that
	// does not fit the buffer takes one more round trip to the cluster.
	keptBufferBytes = 64 << 10
	// maxReadAheadBytes is how far the buffer grows for a long pipeline of complete commands.
	maxReadAheadBytes = 256 << 10
	maxInlineBytes    = 64 << 10
)

// inputLimits bound one command.
type inputLimits struct {
	argumentCount, argumentBytes, commandBytes int
}

var (
	// The encoding of a command in a program is shorter than in RESP, so every command fits one.
	authenticatedLimits = inputLimits{wire.MaxRedisArguments, wire.MaxValueBytes, wire.MaxRedisProgramBytes}
	// These suffice for HELLO and AUTH, and fit the smallest buffer.
	unauthenticatedLimits = inputLimits{16, baseBufferBytes / 2, baseBufferBytes - 1}

	errInputBudget     = errors.New("the sidecar's memory for commands is in use")
	inputBudgetRefusal = wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, errInputBudget.Error())
)

// A protocolError is input after which the connection cannot continue. Its text is the reply.
type protocolError string

func (e protocolError) Error() string { return string(e) }

func newProtocolError(format string, arguments ...any) error {
	return protocolError("ERR Protocol error: " + fmt.Sprintf(format, arguments...))
}

// A reader parses commands incrementally, so its time is linear in the input however that is divided.
// Its memory grows with the bytes that have arrived, never with a declared length.
type reader struct {
	source io.Reader
	limits inputLimits
	charge quota.Charge

	buffer []byte
	// start is where the current command starts in buffer, and parsedBytes how much of it is parsed.
	start, parsedBytes int
	// missingCount is the number of arguments that the current array still lacks.
	missingCount int
	// bounds has the offsets from start of the beginning and the end of each parsed argument.
	bounds    []int32
	arguments [][]byte
	// wasFilled is true if the last read filled the buffer.
	wasFilled bool
	// recentBytes is the size of the last read plus half of its previous value.
	recentBytes int
	// skipped is nil unless the current command is not stored.
	skipped *skippedCommand
}

// hasPartialCommand reports whether input remains after parseCommand has returned nil.
func (r *reader) hasPartialCommand() bool {
	return r.start < len(r.buffer) || r.skipped != nil
}

// isLong reports whether the recent input is long enough for a client to have divided a pipeline.
func (r *reader) isLong() bool { return r.recentBytes >= minSplitBytes }

// describeInput follows the parsing of all complete commands.
func (r *reader) describeInput() inputShape {
	return inputShape{isLong: r.isLong(), isPartial: r.hasPartialCommand(), hasFilledBuffer: r.wasFilled}
}

// getUnparsedInput returns the bytes after the latest complete command.
func (r *reader) getUnparsedInput() []byte { return r.buffer[r.start:] }

// fill blocks until more input arrives.
func (r *reader) fill() error {
	if r.start > 0 {
		r.buffer = r.buffer[:copy(r.buffer, r.buffer[r.start:])]
		r.start = 0
	}
	switch capacity := cap(r.buffer); {
	case len(r.buffer) == capacity:
		if r.resize(max(min(2*capacity, r.limits.commandBytes+resp3.MaxLengthLineBytes), baseBufferBytes)) {
			break
		}
		if r.buffer[0] != rediscmd.TypeArray {
			return errInputBudget
		}
		r.startSkipping(errInputBudget)
		return nil
	case r.wasFilled && capacity < maxReadAheadBytes && r.limits == authenticatedLimits:
		r.resize(2 * capacity)
	case len(r.buffer) == 0 && capacity > keptBufferBytes && !r.wasFilled:
		r.resize(keptBufferBytes)
	}
	size, err := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	r.buffer = r.buffer[:len(r.buffer)+size]
	r.wasFilled = len(r.buffer) == cap(r.buffer)
	if size > 0 {
		r.recentBytes = r.recentBytes/2 + size
		return nil
	}
	return err
}

func (r *reader) resize(capacity int) bool {
	if deltaBytes := max(capacity, keptBufferBytes) - max(cap(r.buffer), keptBufferBytes); deltaBytes <= 0 {
		r.charge.Add(deltaBytes)
		r.bounds, r.arguments = append([]int32(nil), r.bounds...), nil
	} else if !r.charge.TryAdd(deltaBytes) {
		return false
	}
	r.buffer = append(make([]byte, 0, capacity), r.buffer...)
	return true
}

// parseCommand returns the next complete command, or nil. It is valid until the reader is used again. With an
// error, it is the arguments of a skippedCommand, and the connection can continue.
func (r *reader) parseCommand() ([][]byte, error) {
	for r.hasPartialCommand() {
		if r.skipped != nil {
			return r.skipArguments()
		}
		parse := r.parseArray
		if r.buffer[r.start] != rediscmd.TypeArray {
			parse = r.parseInline
		}
		r.arguments = r.arguments[:0]
		isComplete, err := parse(r.buffer[r.start:])
		if err != nil {
			return nil, err
		}
		if r.skipped != nil {
			continue
		}
		if r.parsedBytes > r.limits.commandBytes {
			return nil, newProtocolError("the command exceeds the limit of %d bytes", r.limits.commandBytes)
		}
		if !isComplete {
			break
		}
		r.start, r.parsedBytes, r.bounds = r.start+r.parsedBytes, 0, r.bounds[:0]
		if len(r.arguments) > 0 {
			return r.arguments, nil
		}
	}
	return nil, nil
}

func (r *reader) parseArray(input []byte) (isComplete bool, err error) {
	if r.parsedBytes == 0 {
		count, lineBytes, isValid := resp3.ParseLengthLine(input)
		switch {
		case !isValid:
			return false, newProtocolError("invalid multibulk length")
		case lineBytes == 0:
			return false, nil
		}
		if r.parsedBytes, r.missingCount = lineBytes, int(max(count, 0)); r.missingCount > r.limits.argumentCount {
			return false, r.skipAtLimit("invalid multibulk length %d, the limit is %d", count, r.limits.argumentCount)
		}
	}
	for ; r.missingCount > 0; r.missingCount-- {
		if isComplete, err := r.parseBulk(input[r.parsedBytes:]); !isComplete {
			return false, err
		}
	}
	for bounds := r.bounds; len(bounds) > 0; bounds = bounds[2:] {
		r.arguments = append(r.arguments, input[bounds[0]:bounds[1]:bounds[1]])
	}
	return true, nil
}

func (r *reader) parseBulk(input []byte) (isComplete bool, err error) {
	length, lineBytes, err := parseBulkHeader(input)
	end := lineBytes + int(length)
	switch {
	case lineBytes == 0:
		return false, err
	case length > int64(r.limits.argumentBytes):
		return false, r.skipAtLimit("invalid bulk length %d, the limit is %d", length, r.limits.argumentBytes)
	case r.parsedBytes+end+2 > r.limits.commandBytes:
		return false, r.skipAtLimit("the command exceeds the limit of %d bytes", r.limits.commandBytes)
	case len(input) < end+2:
		return false, nil
	}
	if input[end] != '\r' || input[end+1] != '\n' {
		return false, newProtocolError("expected CRLF after a bulk string of length %d", length)
	}
	r.bounds = append(r.bounds, int32(r.parsedBytes+lineBytes), int32(r.parsedBytes+end))
	r.parsedBytes += end + 2
	return true, nil
}

// parseBulkHeader returns 0 for lineBytes if the line is incomplete or invalid.
func parseBulkHeader(input []byte) (length int64, lineBytes int, err error) {
	if len(input) > 0 && input[0] != rediscmd.TypeBulk {
		return 0, 0, newProtocolError("expected '$', got %q", rune(input[0]))
	}
	length, lineBytes, isValid := resp3.ParseLengthLine(input)
	if !isValid || length < 0 {
		return 0, 0, newProtocolError("invalid bulk length")
	}
	return length, lineBytes, nil
}

func (r *reader) parseInline(input []byte) (isComplete bool, err error) {
	if end := bytes.IndexByte(input[r.parsedBytes:], '\n'); end >= 0 {
		r.parsedBytes, isComplete = r.parsedBytes+end+1, true
	} else {
		r.parsedBytes = len(input)
	}
	if r.parsedBytes > maxInlineBytes {
		return false, newProtocolError("too big inline request, the limit is %d bytes", maxInlineBytes)
	}
	if isComplete {
		r.arguments, err = splitInline(input[:r.parsedBytes], r.arguments)
	}
	if err == nil && len(r.arguments) > r.limits.argumentCount {
		err = newProtocolError("the inline request has %d arguments, the limit is %d", len(r.arguments), r.limits.argumentCount)
	}
	return isComplete, err
}
