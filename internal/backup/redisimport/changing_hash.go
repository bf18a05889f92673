package redisimport

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gomodule/redigo/redis"
)

// readHashScript returns the replies of the expiry command in ARGV[1], TIME and HGETALL, and then each field's expiry time.
const readHashScript = `local expiry, time = redis.call(ARGV[1], KEYS[1]), redis.call('TIME')
local pairs, times = redis.call('HGETALL', KEYS[1]), {}
for index = 1, #pairs / 2 do
  times[index] = redis.call('HPEXPIRETIME', KEYS[1], 'FIELDS', 1, pairs[2 * index - 1])[1]
end
return {expiry, time, pairs, times}`

// maxScriptFieldCount keeps the script far below the time after which a server answers other clients with BUSY.
const maxScriptFieldCount = 200_000

// plainHashDumpTypes are the first bytes of the DUMP of a hash in which no field expires: a hash table or a listpack.
var plainHashDumpTypes = []byte{4, 16}

// readChangingHash reads a hash together with the expiry times of its fields, or sets errKeyChanged.
func (c sourceConnection) readChangingHash(e *entry) error {
	// The documented permissions include DUMP, which suffices unless a field expires.
	listDumpCommands := func(e *entry) []sourceCommand {
		return append(listExpiryCommands(e, newSourceCommand("MULTI")), e.newReadCommand(), newSourceCommand("DUMP", e.key), newSourceCommand("EXEC"))
	}
	e.resetContent()
	err := runPipeline(c, []*entry{e}, listDumpCommands, func(e *entry, replies []any) error {
		results, _ := replies[5].([]any)
		if len(results) != 4 {
			return errKeyChanged
		}
		if dump, _ := results[3].([]byte); len(dump) == 0 || !slices.Contains(plainHashDumpTypes, dump[0]) {
			return errKeyChanged
		}
		return parseContent(e, results[:3])
	})
	if err != nil || !errors.Is(e.err, errKeyChanged) || e.length > maxScriptFieldCount {
		return err
	}
	listScriptCommands := func(e *entry) []sourceCommand {
		return []sourceCommand{newSourceCommand("EVAL_RO", readHashScript, 1, e.key, e.expiryCommand)}
	}
	e.resetContent()
	return runPipeline(c, []*entry{e}, listScriptCommands, func(e *entry, replies []any) error {
		results, err := redis.Values(replies[0], nil)
		if err != nil || len(results) != 4 {
			e.err = fmt.Errorf("%w, and EVAL_RO failed: %w", errKeyChanged, cmp.Or(err, errors.New("the reply is malformed")))
			return nil
		}
		if err := parseContent(e, results[:3]); err != nil {
			return err
		}
		return fieldQuery{entry: e, pairs: e.content}.parseExpiries(results[3])
	})
}
