package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// applyRequest applies operations with the fields for opaque IDs of options.
func (f *fixture) applyRequest(options opaqueIDOptions, operations ...*wire.Operation) []*wire.Result {
	f.t.Helper()
	command := f.newCommand(operations...)
	command.EntryVersion = wire.MaxEntryVersion
	request := command.Requests[0]
	request.OpaqueIdRetentionHours = options.retentionHours
	request.RejectsOpaqueIds = options.isRejected
	request.UnrecordedIndex = options.unrecordedIndex
	results, err := f.commitCommand(command)
	requireNoError(f.t, err)
	return results[0]
}

// prefetchWrites does what a leader does before it proposes operations.
func (f *fixture) prefetchWrites(operations ...*wire.Operation) opaqueIDOptions {
	prefetch, request := f.shard.NewPrefetch(), f.newCommand(operations...).Requests[0]
	defer prefetch.Release()
	prefetch.AddOpaqueIDs(request)
	prefetch.AddRows(request, true)
	index, err := prefetch.Run()
	requireNoError(f.t, err)
	return opaqueIDOptions{unrecordedIndex: index}
}

func TestRecordLastsForItsRetention(t *testing.T) {
	retained := opaqueIDOptions{retentionHours: 48}
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	sweep := f.shard.NewExpirySweep()
	f.advanceTime(time.Hour - time.Millisecond)
	put, permanent := withRequestID(newPut("user", "key", "value"), "order-1"), withRequestID(newPut("user", "key", "value"), "order-2")
	f.apply(permanent)
	version := f.applyRequest(retained, put, withRequestID(newOperation(wire.OpResolve, "user", ""), "order-3"))[0].Version
	f.sweepFor(sweep, 48*time.Hour)
	restored := f.newRestoredFixture(f.readBackup())
	for _, subject := range []*fixture{restored, f} {
		if result := subject.apply(put)[0]; result.Version != version {
			t.Fatalf("the retry at the end of the retention has result=%v, expected version=%d", result, version)
		}
		subject.advanceTime(time.Millisecond)
		if count := len(subject.readBackup().Records); count != 1 {
			t.Errorf("backup_record_count=%d, expected only the permanent one", count)
		}
	}
	// The expired record of another partition makes no lookup ambiguous.
	f.apply(withRequestID(newPut("other", "key", "value"), "order-1"))
	if result := f.read(newSearch("order-1", f.shard.State().Shard.HashRange)); !result.GetDetail().GetOutcome().GetApplied() {
		t.Errorf("the lookup has result=%v, expected the write to the other partition", result)
	}
	if results := f.apply(put, permanent); results[0].Version <= version || results[1].Version != 1 {
		t.Errorf("results=%v, expected a new write and a retry", results)
	}
	if f.sweepFor(sweep, 4*time.Hour); len(f.listEntries(tableKeyedOpaqueRecords)) != 3 {
		t.Errorf("record_count=%d, expected 3 without the fence", len(f.listEntries(tableKeyedOpaqueRecords)))
	}
}

func TestNamespaceRejectsOnlyNewOpaqueIDs(t *testing.T) {
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	earlier, rejected := withRequestID(newPut("user", "a", "value"), "order-1"), withRequestID(newPut("user", "b", "value"), "order-2")
	expected := f.apply(earlier)[0]
	timed := withRequestID(newPut("user", "c", "value"), newTimedID(f.timeMs, 1))
	results := f.applyRequest(opaqueIDOptions{isRejected: true}, earlier, rejected, timed, newOperation(wire.OpGet, "user", "b"))
	for index, code := range []wire.Code{wire.CodeOK, wire.CodeInvalidArgument, wire.CodeOK, wire.CodeNotFound} {
		requireCode(t, results[index], code)
	}
	if count := len(f.listEntries(tableKeyedOpaqueRecords)); !results[0].EqualVT(expected) || count != 1 {
		t.Errorf("the retry has result=%v with record_count=%d, expected %v and 1", results[0], count, expected)
	}
}

// Writes apply in another order than that of their searches, and long afterwards, so that the summaries overflow.
func TestSearchOfLeaderChangesNoResult(t *testing.T) {
	type searchedWrites struct {
		operations []*wire.Operation
		options    opaqueIDOptions
	}
	random := rand.New(rand.NewPCG(1, 0))
	f, reference := newVersionedFixture(t, wire.MaxEntryVersion), newVersionedFixture(t, wire.MaxEntryVersion)
	var waiting []searchedWrites
	largeCount := 1500
	if testing.Short() {
		largeCount = 50
	}
	for step := range 200 {
		count := []int{1, 1, 5, 5, 5, largeCount}[random.IntN(6)]
		operations := generateOperations(count, func(index int) *wire.Operation {
			return withRequestID(newPut("user", "key", "value"), fmt.Sprint(step, "-", index))
		})
		for range 2 {
			waiting = append(waiting, searchedWrites{operations[:min(count, 1+random.IntN(2*count))], f.prefetchWrites(operations...)})
		}
		for len(waiting) > step%100 {
			index := random.IntN(len(waiting))
			next := waiting[index]
			waiting = append(waiting[:index], waiting[index+1:]...)
			f.applyRequest(next.options, next.operations...)
			if reference.apply(next.operations...); f.shard.State().LastVersion != reference.shard.State().LastVersion {
				t.Fatalf("step=%d: applied twice: write_count=%d, expected %d", step, f.shard.State().LastVersion, reference.shard.State().LastVersion)
			}
		}
		if step == 150 {
			requireNoError(t, f.store.Flush())
			f = f.crash()
		}
	}
}

func TestRetryGetsNoUnrecordedIndex(t *testing.T) {
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	put := withRequestID(newPut("user", "key", "value"), "order-1")
	f.apply(put)
	if options := f.prefetchWrites(withRequestID(newPut("user", "key", "value"), "order-2"), put); options.unrecordedIndex != 0 {
		t.Errorf("unrecorded_index=%d, expected 0", options.unrecordedIndex)
	}
}

func TestFollowerReadsNoTableForNewOpaqueIDs(t *testing.T) {
	generateWrites := func(prefix string) []*wire.Operation {
		return generateOperations(100, func(index int) *wire.Operation {
			return withRequestID(newPut(formatSortKey(index), "", "value"), fmt.Sprint(prefix, index))
		})
	}
	leader := newVersionedFixture(t, wire.MaxEntryVersion)
	for round := range 20 {
		leader.apply(generateWrites(fmt.Sprint("old-", round, "-"))...)
	}
	follower, readBytes := leader.restartCold()
	leader.advanceTime(0)
	// The first write with a request ID lists the shard's segments.
	follower.apply(withRequestID(newPut("user", "key", "value"), newTimedID(follower.timeMs, 1)))
	readBytes.Store(0)
	writes := generateWrites("new")
	if follower.applyRequest(leader.prefetchWrites(writes...), writes...); readBytes.Load() != 0 {
		t.Errorf("read_bytes=%d, expected 0", readBytes.Load())
	}
	if follower.apply(generateWrites("unsearched")...); readBytes.Load() == 0 {
		t.Error("writes without a search have read no table either")
	}
}

func TestApplyReadsNoTableAfterPrefetch(t *testing.T) {
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	f.putRandomRows(4000)
	f.apply(newProgram(0, "hset hash a 1", "expire hash 100"), newProgram(0, "rpush list a b"), newPut("counter", "", "1"))
	f, readBytes := f.restartCold()
	// The first write with a request ID lists the shard's segments.
	f.apply(withRequestID(newPut("user", "key", "value"), "order-0"))
	batch := &wire.OperationOptions{Operations: []*wire.Operation{newOperation(wire.OpDelete, "", "")}}
	for _, write := range []*wire.Operation{
		withOptions(newPut(formatSortKey(1), "", "value"), &wire.OperationOptions{IfPresent: true}),
		newOperation(wire.OpDelete, formatSortKey(2), ""),
		newOperation(wire.OpDeleteRange, formatSortKey(3), ""),
		withOptions(newOperation(wire.OpAtomicBatch, formatSortKey(4), ""), batch),
		withOptions(newOperation(wire.OpIncrement, "counter", ""), &wire.OperationOptions{Delta: 1}),
		newProgram(0, "hset hash b 2"), newProgram(0, "lpop list"),
	} {
		startBytes := readBytes.Load()
		f.prefetchWrites(write)
		prefetchedBytes := readBytes.Load()
		if requireCode(t, f.apply(write)[0], wire.CodeOK); readBytes.Load() != prefetchedBytes || prefetchedBytes == startBytes {
			t.Errorf("write=%v: the prefetch read %d bytes and the apply %d, expected only the first",
				write, prefetchedBytes-startBytes, readBytes.Load()-prefetchedBytes)
		}
	}
}
