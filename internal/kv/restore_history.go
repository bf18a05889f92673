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

// recordLoad adds the current entry to restore, which must not be published yet, and returns its encoded position.
func (b *Batch) recordLoad(restore *wire.RestoreState) ([]byte, error) {
	position := &wire.LoadPosition{Term: b.state.AppliedTerm, Index: b.state.AppliedIndex}
	restore.LastLoads = slices.DeleteFunc(slices.Clone(restore.LastLoads), func(last *wire.LoadPosition) bool { return last.Term == position.Term })
	restore.LastLoads = append(restore.LastLoads, position)
	return position.MarshalVT()
}

// hasAppliedLoads reports whether the shard has applied each of acknowledged that overlaps hashRange. A log
// that has an entry of some term also has the earlier entries of that term.
func hasAppliedLoads(restore *wire.RestoreState, acknowledged []*wire.LoadPosition, hashRange *wire.HashRange) bool {
	for _, load := range acknowledged {
		overlaps := load.HashRange.GetFirst() <= hashRange.Last && hashRange.First <= load.HashRange.GetLast()
		includesLoad := func(last *wire.LoadPosition) bool { return last.Term == load.Term && last.Index >= load.Index }
		if overlaps && !slices.ContainsFunc(restore.LastLoads, includesLoad) {
			return false
		}
	}
	return true
}

func isFullyLoaded(state *wire.ShardState) bool {
	return slices.ContainsFunc(state.Restore.LoadedRanges, func(loaded *wire.HashRange) bool { return loaded.Covers(state.Shard.HashRange) })
}

func newLostLoadFailure(state *wire.ShardState) *wire.Result {
	return wire.NewFailure(wire.CodeConditionFailed, "shard_id=%d has lost entries that the restore had loaded", state.Shard.ShardId)
}
