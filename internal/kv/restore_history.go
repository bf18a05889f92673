package kv

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// trust-survivors can discard acknowledged load steps. Marks and unlocks therefore prove from the shard's
// own history that they follow every step on which they depend. See journal/backup.md.

func (b *Batch) checksHistory(step *wire.RestoreStep) bool {
	return step.ChecksHistory && wire.RuleRestoreHistory.IsActive(b.state.EntryVersion)
}

// recordLoad returns a copy of lastLoads with the current entry, and that entry's encoded position.
func (b *Batch) recordLoad(lastLoads []*wire.LoadPosition) (updated []*wire.LoadPosition, encoded []byte, err error) {
	position := &wire.LoadPosition{Term: b.state.AppliedTerm, Index: b.state.AppliedIndex}
	updated = slices.DeleteFunc(slices.Clone(lastLoads), func(last *wire.LoadPosition) bool { return last.Term == position.Term })
	encoded, err = position.MarshalVT()
	return append(updated, position), encoded, err
}

// hasAppliedLoads reports whether the shard has applied each of acknowledged that overlaps hashRange. A log
// that has an entry of some term also has the earlier entries of that term.
func hasAppliedLoads(lastLoads, acknowledged []*wire.LoadPosition, hashRange *wire.HashRange) bool {
	for _, load := range acknowledged {
		overlaps := load.HashRange.GetFirst() <= hashRange.Last && hashRange.First <= load.HashRange.GetLast()
		includesLoad := func(last *wire.LoadPosition) bool { return last.Term == load.Term && last.Index >= load.Index }
		if overlaps && !slices.ContainsFunc(lastLoads, includesLoad) {
			return false
		}
	}
	return true
}

func isFullyLoaded(loadedRanges []*wire.HashRange, state *wire.ShardState) bool {
	return slices.ContainsFunc(loadedRanges, func(loaded *wire.HashRange) bool { return loaded.Covers(state.Shard.HashRange) })
}

func newLostLoadFailure(state *wire.ShardState) *wire.Result {
	return wire.NewFailure(wire.CodeConditionFailed, "shard_id=%d has lost entries that the restore had loaded", state.Shard.ShardId)
}
