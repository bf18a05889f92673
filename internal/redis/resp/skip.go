package resp

import (
	"bytes"
	"fmt"

	"github.com/kiwave/kvgate/internal/redis/resp3"
)

// keptArgumentCount covers the name of the command in KVGATE.ONCE request_id EXEC.
const keptArgumentCount = 3

// A skippedCommand is a well-formed command that the reader does not store. Closing its connection instead
// would make the client send the pipeline again, with the writes that have applied.
type skippedCommand struct {
	cause error
	// arguments has the first ones. Those longer than a command's name are empty.
	arguments [][]byte
	// remainingBytes is the rest of the current argument, with its CRLF.
	remainingBytes int64
}

func (c *skippedCommand) addArgument(argument []byte) {
	if len(argument) > resp3.MaxNameBytes {
		argument = nil
	}
	if len(c.arguments) < keptArgumentCount {
		c.arguments = append(c.arguments, bytes.Clone(argument))
	}
}

// skipAtLimit handles an array past r.limits. Before authentication, it returns a protocol error.
func (r *reader) skipAtLimit(format string, arguments ...any) error {
	if r.limits != authenticatedLimits {
		return newProtocolError(format, arguments...)
	}
	r.startSkipping(fmt.Errorf("ERR "+format, arguments...))
	return nil
}

// startSkipping requires that the header of the current array is parsed.
func (r *reader) startSkipping(cause error) {
	r.skipped = &skippedCommand{cause: cause}
	for bounds := r.bounds; len(bounds) > 0; bounds = bounds[2:] {
		r.skipped.addArgument(r.buffer[r.start:][bounds[0]:bounds[1]])
	}
	r.start, r.parsedBytes, r.bounds = r.start+r.parsedBytes, 0, r.bounds[:0]
}

// skipArguments is parseCommand for r.skipped.
func (r *reader) skipArguments() ([][]byte, error) {
	for skipped := r.skipped; ; r.missingCount-- {
		size := int(min(skipped.remainingBytes, int64(len(r.buffer)-r.start)))
		if r.start, skipped.remainingBytes = r.start+size, skipped.remainingBytes-int64(size); skipped.remainingBytes > 0 {
			return nil, nil
		}
		if r.missingCount == 0 {
			r.skipped = nil
			return skipped.arguments, skipped.cause
		}
		input := r.buffer[r.start:]
		length, lineBytes, err := parseBulkHeader(input)
		switch {
		case lineBytes == 0:
			return nil, err
		case length > resp3.MaxNameBytes:
			skipped.addArgument(nil)
		case len(input) < lineBytes+int(length):
			return nil, nil
		default:
			skipped.addArgument(input[lineBytes:][:length])
		}
		skipped.remainingBytes = int64(lineBytes) + length + 2
	}
}
