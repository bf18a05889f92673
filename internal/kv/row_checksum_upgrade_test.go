package kv

import (
	"math"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// addRowChecksums runs up to maxStepCount steps of the pass.
func (f *fixture) addRowChecksums(maxStepCount int) {
	for range maxStepCount {
		step, err := f.shard.FindRowsWithoutChecksum()
		if requireNoError(f.t, err); step == nil {
			return
		}
		requireNoError(f.t, f.shard.AddRowChecksums(step))
	}
}

func (f *fixture) countRowsWithoutChecksum() (rowCount int) {
	for _, entry := range f.listEntries(tableRows) {
		if !layout.HasChecksum(entry.encoded) {
			rowCount++
		}
	}
	return rowCount
}

func newFixtureWithOldRows(t *testing.T, rowCount int) *fixture {
	f := newFixture(t).setEntryVersion(wire.EntryVersion3)
	f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newPut(formatSortKey(index), "", "old") })...)
	return f.setEntryVersion(wire.MaxEntryVersion)
}

func TestOldRowsGetChecksumsAcrossRestartSnapshotAndSplit(t *testing.T) {
	const rowCount = 5 * maxChecksumStepRows
	f := newFixtureWithOldRows(t, rowCount)
	checksum := f.computeChecksum()
	f.addRowChecksums(1)
	requireNoError(t, f.store.Flush())
	f = f.crash()
	f.addRowChecksums(1)
	if actual := f.countRowsWithoutChecksum(); actual != rowCount-2*maxChecksumStepRows || f.computeChecksum() != checksum {
		t.Fatalf("%d rows lack a checksum after two steps, expected %d and the same content", actual, rowCount-2*maxChecksumStepRows)
	}
	parent := newEmptyFixture(t)
	requireNoError(t, parent.installChunks(f.shard.State(), f.readChunks(1<<20)))
	step, err := parent.shard.FindRowsWithoutChecksum()
	requireNoError(t, err)
	child := parent.splitInMiddle()
	requireNoError(t, parent.shard.AddRowChecksums(step))
	parent.addRowChecksums(math.MaxInt)
	child.addRowChecksums(math.MaxInt)
	if actual := parent.countRowsWithoutChecksum(); actual != 0 || len(parent.listEntries(tableRows)) != rowCount {
		t.Errorf("%d rows lack a checksum, expected none among %d", actual, rowCount)
	}
}

func TestAddingChecksumsUndoesNoWrite(t *testing.T) {
	f := newFixtureWithOldRows(t, 2)
	step, err := f.shard.FindRowsWithoutChecksum()
	requireNoError(t, err)
	f.apply(newPut(formatSortKey(0), "", "new"), newOperation(wire.OpDelete, formatSortKey(1), ""))
	requireNoError(t, f.shard.AddRowChecksums(step))
	requireNoError(t, f.store.Flush())
	if rows := f.crash().readBackup().Rows; len(rows) != 1 || string(rows[0].Value) != "new" {
		t.Errorf("rows=%v, expected only the new value", rows)
	}
}
