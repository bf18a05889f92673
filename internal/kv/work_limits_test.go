package kv

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const largeValueBytes = wire.MaxValueBytes - 1024

var (
	largeValue = strings.Repeat("x", largeValueBytes)
	longKey    = strings.Repeat("k", wire.MaxKeyBytes)
)

// skipIfShort skips a test that moves many bytes on one goroutine, which takes minutes with the race detector.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for the race detector")
	}
}

// newLargeRowFixture returns a shard with a large string, hash, list and request record. Its block cache holds them all.
func newLargeRowFixture(t *testing.T, entryVersion uint32) *fixture {
	fs := vfs.NewMem()
	store := openStore(t, Options{FS: fs, CacheBytes: 1 << 30})
	f := (&fixture{t: t, fs: fs, store: store, timeMs: startTimeMs, namespace: testNamespace}).withShard(1, 1, math.MaxUint64)
	_, err := f.commitCommand(&wire.Command{EntryVersion: entryVersion, TimeMs: f.timeMs})
	requireNoError(t, err)
	for _, command := range []string{"set string " + largeValue, "hset hash f0 " + largeValue, "rpush list " + largeValue, "rpush " + longKey + " a"} {
		requireCode(t, f.apply(newProgram(0, command))[0], wire.CodeOK)
	}
	requireCode(t, f.apply(withRequestID(newProgram(0, "getex string"), "large"))[0], wire.CodeOK)
	requireNoError(t, f.store.Flush())
	return f
}

// An entryCost is measured apart from the work meter.
type entryCost struct {
	writtenBytes, resultBytes, loadedBytes int
}

// measureEntry applies requestCount copies of a request, and drops the batch.
func (f *fixture) measureEntry(requestCount int, operations []*wire.Operation) (cost entryCost, sizeBytes int) {
	command := f.newCommand(operations...)
	command.Requests = slices.Repeat(command.Requests, requestCount)
	batch := f.shard.NewBatch()
	batch.advanceTime(f.timeMs)
	batch.ttlStartMs = f.timeMs
	// Apply would close the iterator, with its statistics.
	results, err := batch.applyCommand(command, true)
	if iterator := batch.view.cursor.iterator; iterator != nil {
		cost.loadedBytes = int(iterator.Stats().InternalStats.ValueBytes)
	}
	requireNoError(f.t, batch.view.closeIterator(err))
	for _, result := range slices.Concat(results...) {
		cost.resultBytes += result.SizeVT()
	}
	cost.writtenBytes = batch.estimateMemoryBytes()
	return cost, command.SizeVT()
}

// listAmplifyingWrites returns every kind of write on the rows of newLargeRowFixture.
func listAmplifyingWrites() map[string]*wire.Operation {
	writes := map[string]*wire.Operation{
		"resolve":  withRequestID(newOperation(wire.OpResolve, "string", ""), "large"),
		"retry":    withRequestID(newProgram(0, "getex string"), "large"),
		"conflict": withRequestID(newOperation(wire.OpDelete, "string", ""), "large"),
		"setrange": newProgram(0, "del new", "setrange new 4000000 x"),
	}
	for _, operationType := range []wire.OperationType{wire.OpPut, wire.OpDelete, wire.OpIncrement, wire.OpSetTTL, wire.OpDeleteRange} {
		options := &wire.OperationOptions{IfAbsent: operationType == wire.OpPut || operationType == wire.OpDelete, TtlMs: 1000}
		writes[operationType.String()] = withOptions(newOperation(operationType, "string", ""), options)
		writes["atomic "+operationType.String()] = withOptions(newOperation(wire.OpAtomicBatch, "string", ""),
			&wire.OperationOptions{Operations: slices.Repeat([]*wire.Operation{{Type: operationType, Options: options}}, 3)})
	}
	for index, template := range commandTemplates {
		key := "string"
		if template[0] == 'h' {
			key = "hash"
		} else if template[0] == 'l' || template[0] == 'r' || strings.HasSuffix(template, " E") {
			key = "list"
		}
		arguments := map[string]string{"K": key, "F": "f0", "V": "v", "N": "0", "T": "9000", "A": "99999999999999", "P": "", "E": "\x80\x00\x00\x00\x00\x00\x00\x00"}
		commands := encodeCommands(expandTemplate(template, 10, func(placeholder string, _ int) string { return arguments[placeholder] }))
		writes[template] = []*wire.Operation{
			newRawProgram(key, allWriteFlags, commands), newRawProgram(key, allWriteFlags|wire.RedisTransaction, commands),
			newCommitProgram(key, &rediscmd.Commit{Commands: commands, Flags: allWriteFlags}),
		}[index%3]
	}
	return writes
}

func TestEntryCostIsBounded(t *testing.T) {
	skipIfShort(t)
	const requestCount, operationCount = 64, 40
	f := newLargeRowFixture(t, wire.MaxEntryVersion)
	for name, operation := range listAmplifyingWrites() {
		cost, sizeBytes := f.measureEntry(requestCount, slices.Repeat([]*wire.Operation{operation}, operationCount))
		// Without a limit, the entry loads and writes up to 10 GiB.
		maxBytes := sharedEntryWorkBytes + wire.MaxOperationWorkBytes + requestCount*allowanceBaseBytes + allowanceSizeFactor*sizeBytes
		// Each request can load one more row before it is refused.
		maxLoadedBytes := maxBytes*wire.ReadBytesPerWorkByte + requestCount*largeValueBytes
		if cost.writtenBytes > maxBytes || cost.resultBytes > maxBytes || cost.loadedBytes > maxLoadedBytes {
			t.Errorf("write=%q: cost=%+v, expected at most %d bytes, and %d loaded", name, cost, maxBytes, maxLoadedBytes)
		}
	}
}

func newLongPush(flags wire.RedisFlags, elementCounts ...int) *wire.Operation {
	var commands []string
	for _, count := range elementCounts {
		commands = append(commands, "rpush "+longKey+strings.Repeat(" e", count))
	}
	return newProgram(flags, commands...)
}

func TestProgramPastWorkLimitIsUndone(t *testing.T) {
	f := newLargeRowFixture(t, wire.MaxEntryVersion)
	watch := f.watchKey(longKey)
	before := f.shard.State()
	requireCode(t, f.apply(newLongPush(wire.RedisTransaction, 1, 65_000))[0], wire.CodeTooLarge)
	conditional := &rediscmd.Commit{Commands: newLongPush(0, 1, 65_000).Value[wire.RedisProgramHeaderBytes:], Flags: allWriteFlags}
	requireCode(t, f.apply(newCommitProgram(longKey, conditional))[0], wire.CodeTooLarge)
	if replies := string(f.apply(newLongPush(0, 65_000, 1))[0].Value); !strings.HasPrefix(replies, "-ERR the rows to load and write exceed") || strings.Count(replies, "\n") != 1 {
		t.Fatalf("replies=%q, expected only the first command's error", replies)
	}
	if after := f.shard.State(); after.LastVersion != before.LastVersion || !f.isUnchanged(longKey, watch) {
		t.Fatalf("state=%v, expected the last version and the watch of %v", after, before)
	}
	// A sequence keeps the commands before the one that passes the limit.
	requireReplies(t, f.apply(newLongPush(0, 1, 2, 65_000, 1))[0], ":2 :4")
	requireReplies(t, f.read(newProgram(0, "llen "+longKey)), ":4")

	if version := GetRequiredEntryVersion(newLongPush(0, 65_000)); version != wire.EntryVersion4 {
		t.Errorf("required entry_version=%d, expected the first with a work limit", version)
	}
}

func TestReadPastWorkLimitFails(t *testing.T) {
	skipIfShort(t)
	f := newLargeRowFixture(t, wire.MaxEntryVersion)
	f.apply(newProgram(0, "set {t}string "+largeValue))
	requireReplies(t, f.read(newProgram(wire.RedisTransaction, "exists"+strings.Repeat(" {t}string", 1000))), "*1 :1000")
	exists := "exists" + strings.Repeat(" {t}string {t}absent", 1000)
	requireCode(t, f.read(newProgram(wire.RedisTransaction, exists)), wire.CodeTooLarge)
	requireReplies(t, f.read(newProgram(0, "type {t}string", exists)), "+string")
}

func TestRepeatedAppendCostsTheStringOnce(t *testing.T) {
	f := newLargeRowFixture(t, wire.MaxEntryVersion)
	requireCode(t, f.apply(newProgram(wire.RedisTransaction, slices.Repeat([]string{"append string x"}, 1000)...))[0], wire.CodeOK)
}

func TestEntryPastWorkLimitRefusesOnlyCostlyRequests(t *testing.T) {
	f := newLargeRowFixture(t, wire.MaxEntryVersion)
	newRequest := func(operations ...*wire.Operation) *wire.Request { return f.newCommand(operations...).Requests[0] }
	setTTL := withOptions(newOperation(wire.OpSetTTL, "string", ""), &wire.OperationOptions{TtlMs: 1000})
	refused := []*wire.Operation{withRequestID(setTTL.CloneVT(), "first"), withRequestID(newPut("string", "", "small"), "second")}
	command := &wire.Command{TimeMs: f.timeMs, Requests: append(slices.Repeat([]*wire.Request{newRequest(setTTL)}, 9),
		newRequest(refused...), newRequest(newPut("other", "", largeValue), newProgram(0, "incr count")))}
	results, err := f.commitCommand(command)
	requireNoError(t, err)
	for _, result := range results[9] {
		requireCode(t, result, wire.CodeOverloaded)
	}
	for _, result := range slices.Concat(results[0], results[10], f.apply(refused...)) {
		requireCode(t, result, wire.CodeOK)
	}
}

func TestLargestBatchOfPutsIsWithinWorkLimits(t *testing.T) {
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	puts := generateOperations(wire.MaxBatchOperations, func(index int) *wire.Operation {
		return &wire.Operation{Type: wire.OpPut, SortKey: []byte(formatSortKey(index)), Value: []byte(largeValue[:1600]), Options: &wire.OperationOptions{IfAbsent: true}}
	})
	requireCode(t, f.apply(withOptions(newOperation(wire.OpAtomicBatch, longKey, ""), &wire.OperationOptions{Operations: puts}))[0], wire.CodeOK)
	for index, put := range puts {
		put.PartitionKey, put.RequestId = []byte("p"), []byte(fmt.Sprint("id-", index))
	}
	for _, result := range f.apply(puts...) {
		requireCode(t, result, wire.CodeOK)
	}
}

func TestLeaderHoldsBoundedResultsAtEveryEntryVersion(t *testing.T) {
	skipIfShort(t)
	for _, entryVersion := range []uint32{wire.EntryVersion3, wire.EntryVersion4} {
		f := newLargeRowFixture(t, entryVersion)
		resolve := withRequestID(newOperation(wire.OpResolve, "string", ""), "large")
		for _, operation := range []*wire.Operation{resolve, newOperation(wire.OpGet, "string", ""), newProgram(0, "getex string")} {
			if cost, _ := f.measureEntry(20, slices.Repeat([]*wire.Operation{operation}, 5)); cost.resultBytes > maxBatchResultBytes+2*wire.MaxValueBytes {
				t.Errorf("entry_version=%d, type=%v: result_bytes=%d", entryVersion, operation.Type, cost.resultBytes)
			}
		}
		// A resolve past the response budget still fences its ID.
		results := f.apply(append(slices.Repeat([]*wire.Operation{resolve}, 6), withRequestID(newOperation(wire.OpResolve, "string", ""), "unused"))...)
		requireCode(t, results[0], wire.CodeOK)
		requireCode(t, results[5], wire.CodeResponseFull)
		requireCode(t, f.apply(withRequestID(newPut("string", "", ""), "unused"))[0], wire.CodeRequestFenced)
	}
}

func TestExpiredLargeRowIsLoadedOnce(t *testing.T) {
	f := newLargeRowFixture(t, wire.MaxEntryVersion)
	f.apply(newProgram(0, "pexpire string 1"))
	requireNoError(t, f.store.Flush())
	f.timeMs++
	// The read of a small row moves the iterator away.
	operations := []*wire.Operation{newOperation(wire.OpDelete, "string", ""), newProgram(0, "del absent")}
	if cost, _ := f.measureEntry(1, slices.Repeat(operations, 50)); cost.loadedBytes > 2*largeValueBytes {
		t.Fatalf("loaded_bytes=%d for 50 deletes of an expired row, expected one load", cost.loadedBytes)
	}
}

// countStepsOfEntry returns the keys that the scans of an entry pass.
func (f *fixture) countStepsOfEntry(operations ...*wire.Operation) int {
	start := f.store.CountScanSteps()
	f.apply(operations...)
	return int(f.store.CountScanSteps() - start)
}

func TestConditionalProgramPassesDeletedRowsOnce(t *testing.T) {
	const fieldCount = 1000
	for _, format := range []string{"hdel k f%04[1]d;hset k v%04[1]d x", "hdel k f%04[1]d;hset k a x;hdel k a;exists k", "hdel k f%04[1]d;hset k f0000 x;hdel k f0000;type k"} {
		f := newVersionedFixture(t, wire.EntryVersion3)
		var fields, commands []string
		for index := range fieldCount {
			fields, commands = append(fields, fmt.Sprintf("f%04d x", index)), append(commands, strings.Split(fmt.Sprintf(format, index), ";")...)
		}
		f.apply(newProgram(0, "hset k "+strings.Join(fields, " ")))
		commit := &rediscmd.Commit{Commands: newProgram(0, commands...).Value[wire.RedisProgramHeaderBytes:], Flags: allWriteFlags}
		if steps := f.countStepsOfEntry(newCommitProgram("k", commit)); steps > 40*fieldCount {
			t.Errorf("commands=%q passed %d keys, expected a linear number", format, steps)
		}
		requireReplies(t, f.read(newProgram(0, "hexists k f0999", "hlen k")), map[bool]string{true: ":0 :1000", false: ":0 :0"}[strings.Contains(format, "v%")])
	}
}

func TestUndoneTransactionDoesNotWalkPendingRows(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion3)
	batch := f.shard.NewBatch()
	_, err := batch.Apply(2, 1, f.newCommand(newProgram(0, "rpush k"+strings.Repeat(" e", 10_000))), false)
	requireNoError(t, err)
	undone := f.newCommand(newProgram(wire.RedisTransaction, "del k", "setrange k 9999999 x"))
	// Removing the rows from a copy of the batch's tree would allocate hundreds of nodes.
	if allocationCount := testing.AllocsPerRun(5, func() {
		_, err := batch.Apply(batch.state.AppliedIndex+1, 1, undone, false)
		requireNoError(t, err)
	}); allocationCount > 200 {
		t.Errorf("allocation_count=%v, expected one that does not depend on the pending rows", allocationCount)
	}
}

func TestShortDeadRangesDoNotEvictLongOne(t *testing.T) {
	skipIfShort(t)
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	// Each range has two keys of over 1 KiB, so 500 of them fill the shard's memory for ranges.
	addDeadRange := func(key string, fieldCount int) {
		f.apply(generateOperations(fieldCount, func(index int) *wire.Operation {
			return withOptions(newPut(key, formatSortKey(index), ""), &wire.OperationOptions{TtlMs: 1})
		})...)
		f.timeMs++
		f.apply(newProgram(0, "del "+key))
	}
	addDeadRange("long", 5000)
	for index := range 600 {
		addDeadRange(fmt.Sprint(index, longKey[:1020]), minDeadRangeSteps)
	}
	if steps := f.countStepsOfEntry(newProgram(0, "del long")); steps > minDeadRangeSteps {
		t.Errorf("the command passed %d keys, expected a seek", steps)
	}
}

func TestDiscardedValuesCountTowardEntryWork(t *testing.T) {
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	commit := &rediscmd.Commit{Commands: encodeCommands([]string{"setrange", "k", "4000000", "x"}, []string{"del", "k"}), Flags: allWriteFlags}
	command := f.newCommand(newCommitProgram("k", commit), newCommitProgram("k", commit))
	command.Requests = slices.Repeat(command.Requests, 10)
	results, err := f.commitCommand(command)
	requireNoError(t, err)
	requireCode(t, results[9][1], wire.CodeOverloaded)
}

func TestExpiryStepEndsAmongLargeRows(t *testing.T) {
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	for index := range 6 {
		f.apply(withOptions(newPut("p", formatSortKey(index), largeValue), &wire.OperationOptions{TtlMs: 1}))
	}
	f.advanceTime(time.Millisecond)
	step := f.findExpired()
	deadCount := step.CountDeadKeys()
	if f.completeStep(step); deadCount != 5 || f.countStoredKeys() != 1 {
		t.Fatalf("dead_count=%d and stored_key_count=%d, expected a step of 5 rows", deadCount, f.countStoredKeys())
	}
}
