package kv

import (
	"slices"
	"strconv"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// A logStep is one log entry, applied to batch.
type logStep func(f *fixture, batch *Batch, index uint64) (child *Shard)

func newCommandStep(newOperations func(f *fixture) []*wire.Operation) logStep {
	return func(f *fixture, batch *Batch, index uint64) *Shard {
		operations := newOperations(f)
		for _, operation := range operations {
			if operation.Type == wire.OpRestore {
				operation.Options.HashRange = batch.Descriptor().HashRange
			}
		}
		_, err := batch.Apply(index, 1, f.newCommand(operations...), false)
		requireNoError(f.t, err)
		return nil
	}
}

func newRestoreLogStep(backupID uint64, step *wire.RestoreStep) logStep {
	return newCommandStep(func(f *fixture) []*wire.Operation { return []*wire.Operation{f.newRestoreStep(backupID, step)} })
}

// newIncrementStep reads and writes a row and a request record in each of splitPartitionCount partitions.
func newIncrementStep(requestID string) logStep {
	return newCommandStep(func(*fixture) []*wire.Operation {
		return generateOperations(splitPartitionCount, func(index int) *wire.Operation {
			return withOptions(withRequestID(newOperation(wire.OpIncrement, strconv.Itoa(index), ""), requestID), &wire.OperationOptions{Delta: 1})
		})
	})
}

func applySplitStep(f *fixture, batch *Batch, index uint64) *Shard {
	_, err := batch.Apply(index, 1, nil, false)
	requireNoError(f.t, err)
	hashRange := batch.Descriptor().HashRange
	splitHash := hashRange.FindMiddleSplitPoint()
	return batch.Split(&wire.Split{Child: newState(wire.GetChildShardID(splitHash), splitHash, hashRange.Last).Shard, LogTerm: 1}, index)
}

// computeChecksumsAfter commits each group of steps in one batch, and returns the checksum of every shard.
func computeChecksumsAfter(t *testing.T, groups [][]logStep) (checksums []uint64) {
	f := newFixture(t)
	shards := []*Shard{f.shard}
	for _, steps := range groups {
		batch, firstIndex := f.shard.NewBatch(), f.shard.State().AppliedIndex+1
		for offset, step := range steps {
			if child := step(f, batch, firstIndex+uint64(offset)); child != nil {
				shards = append(shards, child)
			}
		}
		requireNoError(t, batch.Commit())
	}
	for _, f.shard = range shards {
		checksums = append(checksums, f.computeChecksum())
	}
	return checksums
}

// A forced reconfiguration applies the whole unapplied log in one batch.
func TestDiscardHasTheSameEffectInAnyBatch(t *testing.T) {
	lock := newRestoreLogStep(1, newLock(&wire.RestoreLock{ExpectedLastVersion: 1000}))
	discard, discardAgain := newRestoreLogStep(2, newLock(&wire.RestoreLock{DiscardedBackupId: 1})), newRestoreLogStep(3, newLock(&wire.RestoreLock{DiscardedBackupId: 2}))
	unlock, load := newRestoreLogStep(2, newUnlock()), newRestoreLogStep(2, newLoad(newRowEntries("p")))
	deleteRanges := newCommandStep(func(*fixture) []*wire.Operation {
		return generateOperations(splitPartitionCount, func(index int) *wire.Operation { return newOperation(wire.OpDeleteRange, strconv.Itoa(index), "") })
	})
	for name, suffix := range map[string][]logStep{
		"write after the discard":            {lock, discard, load, unlock, newIncrementStep("new")},
		"discarded request ID is used again": {lock, discard, unlock, newIncrementStep("stored")},
		"split after the discard":            {lock, discard, load, applySplitStep},
		"split before the discard":           {newIncrementStep("pending"), lock, applySplitStep, discard},
		"range deletion before the split":    {deleteRanges, lock, applySplitStep, discard},
		"split between two discards":         {lock, discard, load, applySplitStep, discardAgain, applySplitStep},
	} {
		t.Run(name, func(t *testing.T) {
			prefix := [][]logStep{{newIncrementStep("stored")}}
			expected := computeChecksumsAfter(t, slices.AppendSeq(prefix, slices.Chunk(suffix, 1)))
			if actual := computeChecksumsAfter(t, append(prefix, suffix)); !slices.Equal(actual, expected) {
				t.Errorf("one batch has checksums=%x, expected %x as with a batch per entry", actual, expected)
			}
		})
	}
}
