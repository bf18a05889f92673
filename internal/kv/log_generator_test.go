package kv

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

func newVersionedFixture(t reporter, entryVersion uint32) *fixture {
	f := newFixture(t)
	_, err := f.commitCommand(&wire.Command{EntryVersion: entryVersion, TimeMs: f.timeMs})
	requireNoError(t, err)
	return f
}

func encodeCommands(commands ...[]string) (encoded []byte) {
	for _, command := range commands {
		arguments := make([][]byte, len(command))
		for index, argument := range command {
			arguments[index] = []byte(argument)
		}
		encoded = rediscmd.AppendCommand(encoded, arguments)
	}
	return encoded
}

const allWriteFlags = wire.RedisWrites | wire.RedisAddsData | wire.RedisSetsTTL

// newRawProgram is newProgram for any arguments and commands.
func newRawProgram(partitionKey string, flags wire.RedisFlags, commands []byte) *wire.Operation {
	operation := &wire.Operation{Type: wire.OpRedisRead, PartitionKey: []byte(partitionKey), Value: append(rediscmd.AppendProgramHeader(nil, flags), commands...)}
	if flags&wire.RedisWrites != 0 {
		operation.Type = wire.OpRedisWrite
	}
	return operation
}

func newCommitProgram(partitionKey string, commit *rediscmd.Commit) *wire.Operation {
	return newRawProgram(partitionKey, commit.GetFlags(), commit.AppendCommands(nil))
}

// commandTemplates has the arguments of every command. Each upper-case letter stands for one: K a key, F a field, V a value,
// N an integer, T a TTL, A an absolute time, P a sort key prefix and E the sort key of an element. A * repeats what follows it.
var commandTemplates = []string{
	"ping", "echo V", "get K", "mget * K", "strlen K", "getrange K N N", "substr K N N",
	"set K V", "set K V px T", "set K V keepttl", "set K V nx get", "setnx K V", "setex K 1 V", "psetex K T V", "getset K V", "getdel K", "getex K px T", "getex K persist",
	"delifeq K V", "mset * K V", "msetnx * K V", "append K V", "setrange K N x", "setrange K 9999999 x",
	"incr K", "decr K", "incrby K N", "decrby K N", "incrbyfloat K 0.5",
	"del * K", "unlink K", "exists * K", "touch * K", "type K", "expire K 1", "pexpire K T", "pexpire K T nx", "expireat K A", "pexpireat K A",
	"ttl K", "pttl K", "expiretime K", "pexpiretime K", "persist K",
	"hget K F", "hmget K * F", "hexists K F", "hstrlen K F", "hlen K", "hgetall K", "hkeys K", "hvals K",
	"hset K * F V", "hset K F V", "hmset K * F V", "hsetnx K F V", "hdel K * F", "hincrby K F N", "hincrbyfloat K F 0.5",
	"lpush K * V", "rpush K * V", "lpushx K * V", "rpushx K * V", "lpop K", "rpop K N", "llen K", "lindex K N", "lrange K N N", "lpos K V",
	"lset K N V", "ltrim K N N", "ltrim K 0 0", "lrem K N V", "linsert K before V V", "lmove K K left right", "rpoplpush K K", "kvgate.lrestore K 1 V 0",
	"kvgate.watch K", "kvgate.stamp K", "kvgate.time", "kvgate.row P", "kvgate.page P 4000", "kvgate.header P", "kvgate.header E", "kvgate.element E",
}

func TestCommandTemplatesCoverEveryCommand(t *testing.T) {
	for _, command := range rediscmd.ListCommands() {
		if !slices.ContainsFunc(commandTemplates, func(template string) bool { return strings.Fields(template)[0] == command.Name }) {
			t.Errorf("command=%s has no template", command.Name)
		}
	}
}

// expandTemplate calls getArgument for each placeholder, with the index of its repetition.
func expandTemplate(template string, repeatCount int, getArgument func(placeholder string, repetition int) string) (arguments []string) {
	expand := func(words string, repetition int) {
		for word := range strings.FieldsSeq(words) {
			if len(word) == 1 && 'A' <= word[0] && word[0] <= 'Z' {
				word = getArgument(word, repetition)
			}
			arguments = append(arguments, word)
		}
	}
	fixed, repeated, _ := strings.Cut(template, "*")
	expand(fixed, 0)
	for repetition := range repeatCount {
		expand(repeated, repetition)
	}
	return arguments
}

func isWriteTemplate(template string) bool {
	name := strings.Fields(template)[0]
	command := rediscmd.FindCommand([]byte(name))
	return name == rediscmd.WatchCommand || command != nil && command.IsWrite()
}

// A logGenerator draws commands of every kind of write on a few keys.
type logGenerator struct {
	*rand.Rand
	entryVersion uint32
	timeMs       uint64
	// heavyPeriod is the mean number of operations per one that can pass a work limit, or 0 for none.
	heavyPeriod int
	// identified has the writes with a request ID.
	identified []*wire.Operation
}

func chooseFrom[T any](g *logGenerator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *logGenerator) drawValue() string {
	switch g.IntN(100) {
	case 0:
		return strings.Repeat("v", 40_000)
	case 1, 2:
		return strings.Repeat("w", 1500)
	}
	return chooseFrom(g, "1", "2", "a", "")
}

func (g *logGenerator) drawPartitionKey() string { return chooseFrom(g, "k", "l", "{t}") }

func (g *logGenerator) drawArgument(placeholder, partitionKey string, fieldIndex int) string {
	key := partitionKey
	if key[0] == '{' {
		key += chooseFrom(g, "a", "b", "c")
	}
	prefix := string(rediscmd.AppendSortKeyPrefix(nil, []byte(key)))
	switch placeholder {
	case "K":
		return key
	case "F":
		return fmt.Sprintf("f%03d", fieldIndex)
	case "N":
		return fmt.Sprint(chooseFrom(g, 0, 1, -1, 2, -2, 70, -70, 300))
	case "T":
		return fmt.Sprint(chooseFrom(g, 1, 20, 200, 5000))
	case "A":
		return fmt.Sprint(g.timeMs + chooseFrom[uint64](g, 0, 20, 5000))
	case "P":
		return prefix + chooseFrom(g, "", "", "f0", "f001")
	case "E":
		return prefix + "\x80\x00\x00\x00\x00\x00\x00" + string([]byte{byte(g.IntN(128))})
	}
	return g.drawValue()
}

func (g *logGenerator) drawRedisCommand(partitionKey string, isWrite bool) []string {
	for {
		template := chooseFrom(g, commandTemplates...)
		if g.IntN(4) == 0 {
			// These leave and read the rows in which replicas differ.
			template = chooseFrom(g, "rpush K * V", "ltrim K 0 0", "hset K * F V", "hdel K * F", "pexpire K T", "del K", "kvgate.element E")
		}
		if isWriteTemplate(template) == isWrite {
			firstField := g.IntN(chooseFrom(g, 4, 200))
			return expandTemplate(template, chooseFrom(g, 1, 3, 100, 200), func(placeholder string, repetition int) string {
				return g.drawArgument(placeholder, partitionKey, firstField+repetition)
			})
		}
	}
}

func (g *logGenerator) drawProgram(isWrite bool) *wire.Operation {
	partitionKey, flags := g.drawPartitionKey(), wire.RedisFlags(0)
	if isWrite {
		flags = allWriteFlags
	}
	var commands []byte
	for range 1 + g.IntN(5) {
		commands = append(commands, encodeCommands(g.drawRedisCommand(partitionKey, isWrite && g.IntN(3) > 0))...)
	}
	switch g.IntN(4) {
	case 0:
		flags |= wire.RedisTransaction
	case 1:
		commit := &rediscmd.Commit{RequestDigest: []byte{byte(g.IntN(2))}, Commands: commands, Flags: flags, TimeMs: chooseFrom(g, 0, g.timeMs-100)}
		if g.IntN(2) == 0 {
			commit.Conditions = []rediscmd.Condition{{Command: encodeCommands(g.drawRedisCommand(partitionKey, false)), Reply: []byte(chooseFrom(g, "$0\r\n\r\n", ":0\r\n"))}}
		}
		return newCommitProgram(partitionKey, commit)
	}
	return newRawProgram(partitionKey, flags, commands)
}

// drawHeavyProgram loads a value of 2 MiB up to 600 times, which costs up to 75 MiB.
func (g *logGenerator) drawHeavyProgram() *wire.Operation {
	commands := [][]string{{"incr", "{h}count"}, append([]string{"exists"}, slices.Repeat([]string{"{h}large"}, chooseFrom(g, 3, 300, 600))...)}
	// Consecutive loads of one row count once. The logs of the earlier versions stay as their digests need them.
	for index := len(commands[1]); index > 1 && g.entryVersion >= wire.EntryVersion4; index-- {
		commands[1] = slices.Insert(commands[1], index, "{h}count")
	}
	if g.Shuffle(2, func(left, right int) { commands[left], commands[right] = commands[right], commands[left] }); g.IntN(3) == 0 {
		commands = [][]string{{"setrange", "{h}large", "2097151", "x"}, {"pexpire", "{h}large", "5000"}}
	}
	return newRawProgram("{h}", allWriteFlags|chooseFrom(g, 0, wire.RedisTransaction), encodeCommands(commands...))
}

func (g *logGenerator) drawMutation(partitionKey string) *wire.Operation {
	operationType := chooseFrom(g, wire.OpPut, wire.OpPut, wire.OpDelete, wire.OpIncrement, wire.OpSetTTL, wire.OpDeleteRange)
	operation := newOperation(operationType, partitionKey, g.drawArgument("P", partitionKey, 0))
	if operationType == wire.OpPut {
		operation.Value = []byte(g.drawValue())
	}
	// Appends meet the rows, live or dead, that puts have created above them.
	if operationType == wire.OpPut && wire.RuleAppend.IsActive(g.entryVersion) {
		switch g.IntN(4) {
		case 0:
			operation.Type = wire.OpAppend
		case 1:
			sequence := chooseFrom(g, 1, (g.timeMs+1000)*nanosecondsPerMillisecond, math.MaxUint64)
			operation.SortKey = wire.FormatSequenceKey(operation.SortKey, sequence)
		}
	}
	if operationType == wire.OpSetTTL || operationType.StoresRow() && g.IntN(2) == 0 {
		operation.Options = &wire.OperationOptions{TtlMs: chooseFrom[uint64](g, 1, 20, 200, 5000), IfPresent: g.IntN(4) == 0}
		operation.Options.IfPresent = operation.Options.IfPresent && operation.Type != wire.OpAppend
	}
	return operation
}

func (g *logGenerator) drawRead() *wire.Operation {
	partitionKey := g.drawPartitionKey()
	switch sortKey := g.drawArgument("P", partitionKey, 0); g.IntN(4) {
	case 0:
		return newOperation(wire.OpGet, partitionKey, sortKey)
	case 1:
		return withOptions(newOperation(wire.OpScan, partitionKey, sortKey), &wire.OperationOptions{Reverse: g.IntN(2) == 0, Limit: chooseFrom[uint32](g, 1, 5, 500)})
	}
	return g.drawProgram(false)
}

// drawNativeID is wire.NewRequestID with the generator's random bytes.
func (g *logGenerator) drawNativeID(partitionKey []byte) string {
	raw := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, g.timeMs)[2:], wire.HashKey(partitionKey))
	return "kv1_" + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(append(raw, 0, 0), g.Uint64()))
}

func (g *logGenerator) drawOperation() (operation *wire.Operation) {
	switch kind, partitionKey := g.IntN(20), g.drawPartitionKey(); {
	case g.heavyPeriod > 0 && g.IntN(g.heavyPeriod) == 0:
		operation = g.drawHeavyProgram()
	case kind < 3:
		return g.drawRead()
	case kind < 5 && len(g.identified) > 0:
		earlier := chooseFrom(g, g.identified...)
		resolve := newOperation(wire.OpResolve, string(earlier.PartitionKey), "")
		return chooseFrom(g, earlier, withRequestID(resolve, string(chooseFrom(g, earlier.RequestId, bytes.ToUpper(earlier.RequestId)))))
	case kind == 5 && wire.RulePurge.IsActive(g.entryVersion) && g.IntN(4) == 0:
		operation = newPurge(partitionKey)
	case kind < 7:
		operation = g.drawMutation(partitionKey)
	case kind < 8:
		operation = withOptions(newOperation(wire.OpAtomicBatch, partitionKey, ""), &wire.OperationOptions{
			Operations: generateOperations(1+g.IntN(4), func(int) *wire.Operation {
				nested := g.drawMutation(partitionKey)
				nested.PartitionKey = nil
				if nested.Type == wire.OpDelete && wire.RuleChecks.IsActive(g.entryVersion) && g.IntN(2) == 0 {
					nested.Type = wire.OpCheck
					nested.Options = chooseFrom(g, &wire.OperationOptions{IfAbsent: true}, &wire.OperationOptions{IfPresent: true})
				}
				return nested
			}),
		})
	default:
		operation = g.drawProgram(true)
	}
	if id := chooseFrom(g, "", g.drawNativeID(operation.PartitionKey), newTimedID(g.timeMs, g.IntN(1000)), fmt.Sprint("id-", g.IntN(1000))); id != "" {
		g.identified = append(g.identified, withRequestID(operation, id))
	}
	return operation
}

// drawRestore returns the steps of a restore, which may first discard the shard's content, and a write that the lock refuses.
func (g *logGenerator) drawRestore(f *fixture) []*wire.Operation {
	backupID := uint64(2 + g.IntN(1000))
	operations := []*wire.Operation{f.newRestoreStep(1, newLock(&wire.RestoreLock{ExpectedLastVersion: 1 << 62})), g.drawProgram(true)}
	if g.IntN(4) > 0 {
		return append(operations, f.newRestoreStep(1, newCancel()))
	}
	return append(operations, f.newRestoreStep(backupID, newLock(&wire.RestoreLock{DiscardedBackupId: 1})),
		f.newRestoreStep(backupID, newLoad(newRowEntries(g.drawPartitionKey()))), f.newRestoreStep(backupID, newUnlock()))
}

func (g *logGenerator) drawCommand(f *fixture) *wire.Command {
	if g.timeMs += chooseFrom[uint64](g, 0, 1, 1, 10, 100); g.IntN(150) == 0 {
		g.timeMs += uint64(1+g.IntN(20)) * hourMs
	}
	command := &wire.Command{EntryVersion: g.entryVersion, TimeMs: g.timeMs, TtlStartMs: g.timeMs + uint64(g.IntN(3))}
	command.MigrateRecords = wire.RuleKeyedRecords.IsActive(g.entryVersion) && g.IntN(20) == 0
	for range 1 + g.IntN(2) {
		operations := generateOperations(1+g.IntN(4), func(int) *wire.Operation { return g.drawOperation() })
		if g.IntN(100) == 0 {
			operations = g.drawRestore(f)
		}
		command.Requests = append(command.Requests, &wire.Request{
			NamespaceId: testNamespaceID, MaxResponseBytes: chooseFrom[uint32](g, 0, 0, 130, 2000),
			Operations: slices.DeleteFunc(operations, func(operation *wire.Operation) bool {
				return ValidateOperation(testNamespaceID, operation) != nil || GetRequiredEntryVersion(operation) > g.entryVersion
			}),
		})
		if wire.RuleDefaultTTL.IsActive(g.entryVersion) {
			command.Requests[len(command.Requests)-1].DefaultTtlMs = chooseFrom[uint64](g, 0, 0, 0, 0, 0, 0, 20, 5000)
		}
	}
	return command
}
