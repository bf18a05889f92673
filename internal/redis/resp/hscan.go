package resp

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

// cursorGenerationSize is the least number of later cursors that a cursor outlives.
const cursorGenerationSize = 8192

// A cursorTable gives scan positions the integer names that Redis clients require. A position is a
// sort key of up to 1 KiB, which no integer can hold.
type cursorTable struct {
	mutex             sync.Mutex
	current, previous map[int64]scanPosition
}

type scanPosition struct {
	// keyHash is that of the key of HSCAN, or wire.MetadataHash for SCAN.
	keyHash     uint64
	resumeAfter []byte
}

// add returns a random cursor, so that one from another sidecar is not mistaken for a known one. It is above
// the cursors that need no table, and below 2^53, so JavaScript represents it exactly.
func (t *cursorTable) add(position scanPosition) int64 {
	cursor := unfinishedStartCursor + 1 + rand.Int64N(1<<cursorHashBits-1)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || len(t.current) == cursorGenerationSize {
		t.current, t.previous = map[int64]scanPosition{}, t.current
	}
	t.current[cursor] = position
	return cursor
}

func (t *cursorTable) find(cursor int64) (scanPosition, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position, found := t.current[cursor]
	if !found {
		position, found = t.previous[cursor]
	}
	return position, found
}

type scanOptions struct {
	pattern, typeName []byte
	limit             uint32
	omitsValues       bool
}

// parseScanOptions also returns "" or an error reply. extraKeyword is the option that is valid besides MATCH and COUNT.
func parseScanOptions(arguments [][]byte, extraKeyword string) (options scanOptions, message string) {
	for options.pattern = []byte("*"); len(arguments) > 0; arguments = arguments[1:] {
		switch keyword := arguments[0]; {
		case extraKeyword == "type" && rediscmd.IsKeyword(keyword, extraKeyword) && len(arguments) > 1:
			arguments = arguments[1:]
			options.typeName = arguments[0]
		case extraKeyword == "novalues" && rediscmd.IsKeyword(keyword, extraKeyword):
			options.omitsValues = true
		case rediscmd.IsKeyword(keyword, "match") && len(arguments) > 1:
			if arguments = arguments[1:]; len(arguments[0]) > rediscmd.MaxPatternBytes {
				return options, "ERR the pattern exceeds the limit of " + strconv.Itoa(rediscmd.MaxPatternBytes) + " bytes"
			}
			options.pattern = arguments[0]
		case rediscmd.IsKeyword(keyword, "count") && len(arguments) > 1:
			arguments = arguments[1:]
			count, isInteger := rediscmd.ParseInteger(arguments[0])
			if !isInteger {
				return options, rediscmd.MessageNotInteger
			}
			if count < 1 {
				return options, rediscmd.MessageSyntax
			}
			options.limit = uint32(min(count, wire.MaxScanLimit))
		default:
			return options, rediscmd.MessageSyntax
		}
	}
	return options, ""
}

// runHScan handles HSCAN key cursor [MATCH pattern] [COUNT count] [NOVALUES] with one scan page.
func (s *clientState) runHScan(arguments [][]byte) {
	if !s.checkStates(keyCommandStates) {
		return
	}
	key := arguments[1]
	options, message := parseScanOptions(arguments[3:], "novalues")
	if message = cmp.Or(rediscmd.ValidateKey(key), message); message != "" {
		s.reply(rediscmd.AppendError(nil, message))
		return
	}
	cursor, isInteger := rediscmd.ParseInteger(arguments[2])
	position, found := s.server.cursors.find(cursor)
	if !isInteger || cursor != 0 && (!found || position.keyHash != wire.HashKey(key)) {
		s.replyError("ERR invalid cursor: this sidecar has no cursor=%.32q for the key; start again from 0", arguments[2])
		return
	}
	scan := &wire.Operation{
		Type: wire.OpScan, PartitionKey: rediscmd.GetPartitionKey(key), SortKey: rediscmd.AppendSortKeyPrefix(nil, key),
		Options: &wire.OperationOptions{Limit: options.limit, ResumeAfter: position.resumeAfter},
	}
	s.flushPending()
	if cause := s.pipeline.resolveWritesBefore(scan.PartitionKey); cause != nil {
		s.reply(s.pipeline.refuseAfter(cause))
	} else if result := s.pipeline.executeOperation(scan); result.Code != wire.CodeOK {
		if isUnserved(result.Code) {
			s.pipeline.refusals.refusePartition(scan.PartitionKey, result)
		}
		s.reply(encodeFailure(result))
	} else if failure := s.checkEmptyHashPage(key, result.GetDetail()); failure != nil {
		s.reply(failure)
	} else {
		s.reply(s.encodeScanPage(key, len(scan.SortKey), result.GetDetail(), options))
	}
}

// checkEmptyHashPage returns nil or an error reply. A scan does not see a list, so it cannot tell one from an absent key.
func (s *clientState) checkEmptyHashPage(key []byte, page *wire.ResultDetail) []byte {
	if len(page.GetItems()) > 0 || page.GetResumeAfter() != nil {
		return nil
	}
	program := rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, 0), [][]byte{[]byte("hexists"), key, nil})
	switch result := s.pipeline.executeOperation(&wire.Operation{Type: wire.OpRedisRead, PartitionKey: rediscmd.GetPartitionKey(key), Value: program}); {
	case result.Code != wire.CodeOK:
		return encodeFailure(result)
	case resp3.ParseToken(result.Value).Type == rediscmd.TypeError:
		return bytes.Clone(result.Value)
	}
	return nil
}

func (s *clientState) encodeScanPage(key []byte, prefixBytes int, page *wire.ResultDetail, options scanOptions) []byte {
	var elements []any
	for _, item := range page.GetItems() {
		field := item.SortKey[prefixBytes:]
		if len(field) == 0 {
			return resp3.EncodeError(rediscmd.MessageWrongType)
		}
		if !rediscmd.MatchGlob(options.pattern, field) {
			continue
		}
		if elements = append(elements, string(field)); !options.omitsValues {
			elements = append(elements, string(item.Value))
		}
	}
	var cursor int64
	if page != nil && page.ResumeAfter != nil {
		cursor = s.server.cursors.add(scanPosition{wire.HashKey(key), bytes.Clone(page.ResumeAfter)})
	}
	return resp3.EncodeAggregate(rediscmd.TypeArray, strconv.FormatInt(cursor, 10), resp3.EncodeAggregate(rediscmd.TypeArray, elements...))
}
