package kv

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestReadNeedsLogUntilReplicatedTimePassesExpiry(t *testing.T) {
	f := newFixture(t)
	f.apply(withOptions(newPut("user", "session", "value"), &wire.OperationOptions{TtlMs: 1000}))
	get, scan := newOperation(wire.OpGet, "user", "session"), newOperation(wire.OpScan, "user", "")
	f.timeMs += 999
	requireCode(t, f.read(get), wire.CodeOK)

	f.timeMs++
	calls := f.newCalls(get, scan)
	requireNoError(t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
	if !calls[0].NeedsLog || !calls[1].NeedsLog {
		t.Fatalf("NeedsLog = %t for the get and %t for the scan, expected true for both", calls[0].NeedsLog, calls[1].NeedsLog)
	}
	requireCode(t, f.apply(get)[0], wire.CodeNotFound)

	f.timeMs = startTimeMs
	requireCode(t, f.read(get), wire.CodeNotFound)
}

func TestDeleteExpiredKeepsRewrittenRow(t *testing.T) {
	f := newFixture(t)
	f.apply(generateOperations(10, func(index int) *wire.Operation {
		return withOptions(newPut("user", formatSortKey(index), "old"), &wire.OperationOptions{TtlMs: 1000})
	})...)
	f.advanceTime(time.Second)
	step := f.findExpired()
	deadCount := step.CountDeadKeys()
	f.apply(newPut("user", formatSortKey(4), "new"))
	checksum := f.computeChecksum()
	f.completeStep(step)
	if keyCount := f.countStoredKeys(); deadCount != 10 || keyCount != 1 || f.computeChecksum() != checksum {
		t.Fatalf("found %d expired keys and kept %d keys, expected 10 and 1 with an unchanged checksum", deadCount, keyCount)
	}
}

func TestResponseBudgetServesFirstRead(t *testing.T) {
	f := newFixture(t)
	f.apply(newPut("user", "a", "value"), newPut("user", "z", "value"))
	gets := []*wire.Operation{newOperation(wire.OpGet, "user", "z"), newOperation(wire.OpGet, "user", "a")}
	calls := f.newCalls(gets...)
	requireNoError(t, f.store.Read(nil, testNamespaceID, calls, 1))
	requireCode(t, calls[0].Result, wire.CodeOK)
	requireCode(t, calls[1].Result, wire.CodeResponseFull)

	command := f.newCommand(append(gets, newPut("user", "b", "value"))...)
	command.Requests[0].MaxResponseBytes = 1
	results, err := f.commitCommand(command)
	requireNoError(t, err)
	for index, expected := range []wire.Code{wire.CodeOK, wire.CodeResponseFull, wire.CodeOK} {
		requireCode(t, results[0][index], expected)
	}
}

func TestScanStopsAtPageBytes(t *testing.T) {
	f := newFixture(t)
	value := strings.Repeat("v", wire.MaxScanPageBytes/2)
	f.apply(newPut("user", "a", value), newPut("user", "b", value), newPut("user", "c", "small"))
	if detail := f.read(newOperation(wire.OpScan, "user", "")).Detail; len(detail.Items) != 2 || string(detail.ResumeAfter) != "b" {
		t.Fatalf("page has %d items and resume_after=%q, expected 2 and \"b\"", len(detail.Items), detail.ResumeAfter)
	}
}

// Live rows sit on both sides of the key at which each direction spends its budget.
func TestScanBoundsWorkOverDeadRows(t *testing.T) {
	const rowCount, limit = 3 * maxScanSkippedRows, 100
	const budget = maxScanSkippedRows + limit
	liveIndexes := []int{0, budget - 1, budget, rowCount - budget - 1, rowCount - budget, rowCount - 1}
	for index, cause := range slices.Repeat([]string{"deleted", "expired", "deleted in the same command"}, 2) {
		reverse := index%2 == 1
		t.Run(cause, func(t *testing.T) {
			f := newUnflushedFixture(t)
			var removals []*wire.Operation
			var expected []string
			f.apply(generateOperations(rowCount, func(index int) *wire.Operation {
				sortKey := formatSortKey(index)
				switch {
				case slices.Contains(liveIndexes, index):
					expected = append(expected, sortKey)
				case cause == "expired":
					return withOptions(newPut("user", sortKey, ""), &wire.OperationOptions{TtlMs: 1})
				default:
					removals = append(removals, newOperation(wire.OpDelete, "user", sortKey))
				}
				return newPut("user", sortKey, "")
			})...)
			// The snapshot keeps a compaction from dropping the tombstones.
			snapshot := f.shard.NewSnapshot()
			defer snapshot.Close()
			f.advanceTime(time.Second)
			execute := f.read
			if cause == "deleted in the same command" {
				execute = startBatchWith(f, removals)
			} else {
				f.apply(removals...)
			}
			if reverse {
				slices.Reverse(expected)
			}
			sortKeys, pageCount := scanAllPages(execute, &wire.OperationOptions{Limit: limit, Reverse: reverse})
			if !slices.Equal(sortKeys, expected) || pageCount < 3 || pageCount > 4 {
				t.Fatalf("reverse=%t: %d pages with %v, expected 3 or 4 pages with %v", reverse, pageCount, sortKeys, expected)
			}
		})
	}
}

// newUnflushedFixture has a memtable so large that no background flush starts. A compaction would
// hide tombstones from a scan, and change its page count.
func newUnflushedFixture(t *testing.T) *fixture {
	store := openStore(t, Options{FS: vfs.NewMem(), CacheBytes: 256 << 20})
	return fixture{t: t, store: store, timeMs: startTimeMs, namespace: testNamespace}.withShard(1, 1, math.MaxUint64)
}

// newTombstoneFixture returns a partition of three scan budgets of point tombstones, all in memtables.
func newTombstoneFixture(t *testing.T) *fixture {
	const rowCount = 3 * maxScanSkippedRows
	f := newUnflushedFixture(t)
	f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newPut("user", formatSortKey(index), "") })...)
	// The snapshot keeps a flush or a compaction from dropping the rows and their tombstones.
	snapshot := f.shard.NewSnapshot()
	t.Cleanup(func() { snapshot.Close() })
	f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newOperation(wire.OpDelete, "user", formatSortKey(index)) })...)
	return f
}

func TestScanPausesInsideRunOfTombstones(t *testing.T) {
	for _, reverse := range []bool{false, true} {
		f := newTombstoneFixture(t)
		// The second traversal skips what the first has found dead.
		for _, expectedCount := range []int{3, 1} {
			if sortKeys, pageCount := scanAllPages(f.read, &wire.OperationOptions{Reverse: reverse}); len(sortKeys) != 0 || pageCount != expectedCount {
				t.Fatalf("reverse=%t: %d pages with %v, expected %d empty pages", reverse, pageCount, sortKeys, expectedCount)
			}
		}
	}
}

func TestBatchOfScansOverTombstonesSpendsBudget(t *testing.T) {
	const budgetBytes = maxScanSkippedRows * skippedKeyBytes
	f := newTombstoneFixture(t)
	calls := f.newCalls(generateOperations(wire.MaxBatchOperations, func(int) *wire.Operation { return newOperation(wire.OpScan, "user", "") })...)
	requireNoError(t, f.store.Read(nil, testNamespaceID, calls, budgetBytes))
	requireCode(t, calls[0].Result, wire.CodeOK)
	requireCode(t, calls[1].Result, wire.CodeResponseFull)
	requireNoError(t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
	if stepCount := f.store.CountScanSteps(); stepCount > wire.MaxResponseBytes/skippedKeyBytes {
		t.Errorf("step_count=%d, expected at most %d", stepCount, wire.MaxResponseBytes/skippedKeyBytes)
	}
}

// In the last level Pebble marks tombstones and the rows below them obsolete, and does not report them
// to storedCursor.observeKey. The scan stays bounded only because Pebble skips their blocks unread.
func TestScanSkipsBlocksOfCompactedTombstones(t *testing.T) {
	const maxLoadedBytes = 32 << 10
	f := newTombstoneFixture(t)
	requireNoError(t, f.store.db.Compact(t.Context(), []byte{0}, []byte{math.MaxUint8}, false))
	if storedBytes := f.store.db.Metrics().Levels[6].TablesSize; storedBytes < 2*maxLoadedBytes {
		t.Fatalf("the last level has %d bytes, expected it to retain the tombstones", storedBytes)
	}
	for _, reverse := range []bool{false, true} {
		reader := view{db: f.store.db}
		iterator, err := reader.openIterator()
		requireNoError(t, err)
		call := f.newCalls(withOptions(newOperation(wire.OpScan, "user", ""), &wire.OperationOptions{Reverse: reverse}))[0]
		requireNoError(t, reader.executeScan(partition{hash: call.Hash, namespaceID: testNamespaceID, key: []byte("user")}, readStep{call: &call, state: f.shard.State()}, &responseBudget{}))
		loadedBytes := iterator.Stats().InternalStats.BlockBytes
		requireNoError(t, reader.closeIterator(nil))
		if page := call.Result.Detail; len(page.Items) != 0 || page.ResumeAfter != nil || loadedBytes > maxLoadedBytes {
			t.Errorf("reverse=%t: page=%v after loading %d bytes, expected an empty last page within %d", reverse, page, loadedBytes, maxLoadedBytes)
		}
	}
}

// startBatchWith applies operations to an open batch, and returns a function that adds one more.
func startBatchWith(f *fixture, operations []*wire.Operation) func(*wire.Operation) *wire.Result {
	batch, index := f.shard.NewBatch(), f.shard.State().AppliedIndex
	apply := func(operations ...*wire.Operation) *wire.Result {
		index++
		results, err := batch.Apply(index, 1, f.newCommand(operations...), true)
		requireNoError(f.t, err)
		return results[0][0]
	}
	apply(operations...)
	return func(operation *wire.Operation) *wire.Result { return apply(operation) }
}

func scanAllPages(execute func(*wire.Operation) *wire.Result, options *wire.OperationOptions) (sortKeys []string, pageCount int) {
	for {
		detail := execute(withOptions(newOperation(wire.OpScan, "user", ""), options)).Detail
		pageCount++
		for _, item := range detail.Items {
			sortKeys = append(sortKeys, string(item.SortKey))
		}
		if options.ResumeAfter = detail.ResumeAfter; options.ResumeAfter == nil {
			return sortKeys, pageCount
		}
	}
}

func TestDeleteRangeUsesRangeTombstoneOnlyForLargeRange(t *testing.T) {
	for rowCount, expectedTombstoneCount := range map[int]uint64{maxPointDeletions: 0, maxPointDeletions + 2: 1} {
		f := newFixture(t)
		f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newPut("user", formatSortKey(index), "") })...)
		f.apply(newPut("user", "other", ""), newOperation(wire.OpDeleteRange, "user", "key-"), newPut("user", "key-new", ""))
		var tombstoneCount uint64
		requireNoError(t, f.store.Flush())
		statistics, err := f.store.db.SSTables(pebble.WithProperties())
		requireNoError(t, err)
		for _, table := range slices.Concat(statistics...) {
			tombstoneCount += table.Properties.NumRangeDeletions
		}
		// A compaction may already have dropped the tombstone.
		if keyCount := f.countStoredKeys(); keyCount != 2 || tombstoneCount > expectedTombstoneCount {
			t.Fatalf("row_count=%d: %d keys and %d range tombstones, expected 2 and at most %d", rowCount, keyCount, tombstoneCount, expectedTombstoneCount)
		}
	}
}

func TestLargestAtomicBatchFailsAsWhole(t *testing.T) {
	f := newFixture(t)
	operations := generateOperations(wire.MaxBatchOperations, func(index int) *wire.Operation {
		types := []wire.OperationType{wire.OpDeleteRange, wire.OpIncrement}
		return newOperation(types[index%2], "", formatSortKey(index))
	})
	last := withOptions(operations[len(operations)-1], &wire.OperationOptions{IfPresent: true})
	atomicBatch := withOptions(newOperation(wire.OpAtomicBatch, "user", ""), &wire.OperationOptions{Operations: operations})
	result := f.apply(atomicBatch)[0]
	requireCode(t, result, wire.CodeConditionFailed)
	if !strings.HasPrefix(result.Detail.Message, fmt.Sprintf("operations[%d]", len(operations)-1)) || f.countStoredKeys() != 0 {
		t.Fatalf("message=%q with %d keys stored, expected the last index and no keys", result.Detail.Message, f.countStoredKeys())
	}
	last.Options = nil
	if results := f.apply(atomicBatch)[0].Detail.Results; len(results) != len(operations) || f.countStoredKeys() != len(operations)/2 {
		t.Fatalf("%d results and %d keys, expected %d and half as many", len(results), f.countStoredKeys(), len(operations))
	}
}
