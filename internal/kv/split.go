package kv

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// Split gives the upper part of the hash range to a new shard, which inherits the version counter,
// the time, the watermark and IsCorrupt. It moves no key. The result is the new shard's state at appliedIndex,
// and it is usable once Commit has stored both states.
func (b *Batch) Split(split *wire.Split, appliedIndex uint64) *Shard {
	if !b.CanSplit(split) {
		panic(fmt.Sprintf("kv: child=%v is not the upper part of %v", split.Child, b.state.Shard))
	}
	b.state.Shard = b.state.Shard.CloneVT()
	b.state.Shard.HashRange.Last = split.Child.HashRange.First - 1
	b.state.Shard.Splits = append(b.state.Shard.Splits, split.CloneVT())

	b.halveChangeSizes()
	state := b.state.CloneVT()
	state.Shard, state.AppliedIndex, state.AppliedTerm = split.Child.CloneVT(), appliedIndex, split.LogTerm
	state.PendingReconfiguration = nil
	state.CacheLog = nil
	keepOwnIntents(state)
	keepOwnIntents(b.state)
	b.childStates = append(b.childStates, state)
	return b.shard.store.newShard(state)
}

// CanSplit reports whether the child of split is the upper part of the batch's hash range.
func (b *Batch) CanSplit(split *wire.Split) bool {
	own, child := b.state.Shard.HashRange, split.GetChild().GetHashRange()
	return own.IsSplitPoint(child.GetFirst()) && child.Last == own.Last
}

// Descriptor returns a copy of the descriptor that the batch would commit.
func (b *Batch) Descriptor() *wire.ShardDescriptor {
	return b.state.Shard.CloneVT()
}

func (b *Batch) writeChildStates(batch *pebble.Batch) error {
	for _, state := range b.childStates {
		if err := writeMessage(batch, encodeStateKey(state.Shard.ShardId), state); err != nil {
			return err
		}
	}
	return nil
}

// DiscardChild durably deletes a shard from Batch.Split that no replica has taken. It does nothing if a
// snapshot has replaced the shard in the meantime.
func (s *Store) DiscardChild(child *Shard) error {
	s.ingestionSlot <- struct{}{}
	defer func() { <-s.ingestionSlot }()
	return s.engine.CommitDurably(func(batch *pebble.Batch) error {
		existing, err := loadMessages[wire.ShardState](s.db, makeTableBounds(tableShardState))
		if err != nil || !slices.ContainsFunc(existing, child.State().EqualVT) {
			return err
		}
		if child.State().IsCorrupt {
			if err := s.saveReplica(child.State()); err != nil {
				return err
			}
		}
		return s.deleteShard(batch, child)
	})
}

// A SizeEstimator estimates the bytes on disk in parts of one hash range. It omits the memtables.
type SizeEstimator struct {
	store    *Store
	segments []segment
}

// NewSizeEstimator returns an estimator for the parts of hashRange. It is safe to call from any goroutine.
func (s *Store) NewSizeEstimator(hashRange *wire.HashRange) (*SizeEstimator, error) {
	if err := s.engine.Acquire(); err != nil {
		return nil, err
	}
	defer s.engine.Release()
	segments, err := listSegments(s.db, hashRange)
	return &SizeEstimator{store: s, segments: segments}, err
}

// EstimateBytes returns the size of the rows and request records in part.
func (e *SizeEstimator) EstimateBytes(part *wire.HashRange) (sizeBytes uint64, err error) {
	if err := e.store.engine.Acquire(); err != nil {
		return 0, err
	}
	defer e.store.engine.Release()
	for _, current := range e.segments {
		segmentBytes, err := e.store.engine.EstimateDiskUsage(current.getBounds(part))
		if err != nil {
			return 0, err
		}
		sizeBytes += segmentBytes
	}
	return sizeBytes, nil
}
