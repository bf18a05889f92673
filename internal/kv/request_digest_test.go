package kv

import (
	"encoding/binary"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func (f *fixture) setEntryVersion(entryVersion uint32) *fixture {
	_, err := f.commitCommand(&wire.Command{TimeMs: f.timeMs, EntryVersion: entryVersion})
	requireNoError(f.t, err)
	return f
}

// newCollidingPuts returns two puts with one XXH64. The second word that differs cancels the first in their lane of the hash.
func newCollidingPuts(t *testing.T, id string) (first, second *wire.Operation) {
	first = withRequestID(newPut("p", "sort-key", string(make([]byte, 64))), id)
	second = first.CloneVT()
	second.Value[0] = 1
	binary.LittleEndian.PutUint64(second.Value[32:], 0xb90eab17e1bd4729)
	if computeDigest(first, wire.EntryVersion3, true) != computeDigest(second, wire.EntryVersion3, true) {
		t.Fatal("the test needs two operations with the same weak digest")
	}
	return first, second
}

func TestReusedIDWithCollidingOperationConflicts(t *testing.T) {
	for _, id := range []string{newNativeID(startTimeMs, "p"), newTimedID(startTimeMs, 1), "opaque"} {
		first, second := newCollidingPuts(t, id)
		source := newFixture(t).setEntryVersion(wire.EntryVersion4)
		expected := source.apply(first)[0]
		// An earlier entry version ignores the strong digest of a backup, as the release that has it does.
		for entryVersion, expectedCode := range map[uint32]wire.Code{wire.EntryVersion3: wire.CodeOK, wire.EntryVersion4: wire.CodeRequestIDConflict} {
			target := newFixture(t).setEntryVersion(entryVersion)
			target.requireStep(wire.CodeOK, testBackupID, newLock(&wire.RestoreLock{MinLastVersion: 1000}))
			target.requireStep(wire.CodeOK, testBackupID, newLoad(source.readRange(source.shard.State().Shard.HashRange)))
			target.requireStep(wire.CodeOK, testBackupID, newUnlock())
			for f, expectedCode := range map[*fixture]wire.Code{source: wire.CodeRequestIDConflict, target: expectedCode} {
				results := f.apply(second, first)
				if requireCode(t, results[0], expectedCode); !results[1].EqualVT(expected) {
					t.Errorf("request_id=%q: the retry has result=%v, expected %v", id, results[1], expected)
				}
			}
		}
	}
}

func TestRecordOfEarlierEntryVersionMatchesItsRetry(t *testing.T) {
	f, write := newFixture(t).setEntryVersion(wire.EntryVersion3), newIdentifiedIncrement("opaque")
	f.apply(write)
	f.setEntryVersion(wire.EntryVersion4).requireApplied(write, wire.CodeOK, "1")
	requireCode(t, f.apply(withRequestID(newPut("user", "counter", "x"), "opaque"))[0], wire.CodeRequestIDConflict)
}
