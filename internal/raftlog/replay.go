package raftlog

import (
	"cmp"
	"slices"
)

// replayedLog is the state of one log during recovery.
type replayedLog struct {
	replicaID uint64
	state     HardState
	// isReset is set if the log starts at a replayed kindReset, so that no earlier segment has a part of it.
	isReset bool
	// index starts at the first checkpoint, whose last entry is its base.
	index entryIndex
	// fragments are the relocated entries at or below index.base. They arrive in any order.
	fragments []entryIndex
}

// replayer rebuilds the logs, keyed by shard ID, from records in their original order.
type replayer map[uint64]*replayedLog

// applyRecord returns false, and changes nothing, if r cannot follow the earlier records.
func (logs replayer) applyRecord(r record, entries []storedEntry, p position) bool {
	l := logs[r.shardID]
	switch {
	case r.kind == kindDestroy:
		delete(logs, r.shardID)
		return true
	case r.kind == kindReset || (r.kind == kindAppend && l == nil):
		l = &replayedLog{replicaID: r.replicaID, isReset: r.kind == kindReset, index: entryIndex{base: r.previous}}
		logs[r.shardID] = l
	case l == nil || l.replicaID != r.replicaID || r.previous.index > l.index.lastIndex():
		return false
	case r.kind == kindRelocate:
		if r.previous.index < l.index.base.index {
			fragment := entryIndex{base: r.previous}
			indexEntries(&fragment, entries, p)
			l.fragments = append(l.fragments, fragment)
		}
		return true
	case r.previous.index < l.index.base.index:
		// The record replaces entries that precede the first checkpoint. Copies of them may remain
		// in fragments, but the base only decreases and nothing above it is joined.
		l.index = entryIndex{base: r.previous}
	default:
		l.index.removeAfter(r.previous.index)
	}
	l.state = r.state
	indexEntries(&l.index, entries, p)
	return true
}

func indexEntries(index *entryIndex, entries []storedEntry, p position) {
	for i := range entries {
		index.appendEntry(entries[i].term, p)
	}
}

// joinFragments returns the index extended downward by the fragments that are contiguous with it.
func (l *replayedLog) joinFragments() entryIndex {
	slices.SortStableFunc(l.fragments, func(a, b entryIndex) int { return cmp.Compare(b.base.index, a.base.index) })
	chain := []entryIndex{l.index}
	for _, fragment := range l.fragments {
		if baseIndex := chain[len(chain)-1].base.index; fragment.contains(baseIndex) {
			fragment.removeAfter(baseIndex)
			chain = append(chain, fragment)
		}
	}
	joined := chain[len(chain)-1]
	for _, part := range slices.Backward(chain[:len(chain)-1]) {
		for index := part.base.index + 1; index <= part.lastIndex(); index++ {
			joined.appendEntry(part.getID(index).term, part.getPosition(index))
		}
	}
	return joined
}

// buildLog returns the recovered log.
func (l *replayedLog) buildLog(s *Store, shardID uint64) *Log {
	recovered := &Log{
		store: s, shardID: shardID, replicaID: l.replicaID,
		state: l.state, index: l.joinFragments(), relocatedIndex: l.index.base.index,
	}
	if base := recovered.index.base; base.index > l.state.Commit {
		// Damage removed the records that followed a dropped segment. Raft treats the base as
		// committed, so the only safe state is the empty log.
		s.options.Logger.Warn("raft log lost uncommitted entries and restarts empty",
			"shard_id", shardID, "base_index", base.index, "commit_index", l.state.Commit)
		recovered.discardEntriesLocked(entryID{})
	}
	recovered.state.Commit = min(l.state.Commit, recovered.index.lastIndex())
	recovered.checkpoint = checkpoint{recovered.state, recovered.index.lastID()}
	return recovered
}
