package raftlog

import (
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

// HardState is the Raft state that must survive a restart.
type HardState struct{ Term, Vote, Commit uint64 }

// Log is the Raft log of one replica. One goroutine at a time may use it. A log that was destroyed
// or replaced by Create writes nothing.
type Log struct {
	store              *Store
	shardID, replicaID uint64

	appliedIndex, retainIndex atomic.Uint64

	mutex sync.Mutex
	state HardState
	index entryIndex
	// cached is a suffix of the entries, and includes all that are not durable.
	cached []*raftpb.Entry
	// generation changes whenever entries are replaced or discarded by the log's user.
	generation uint64
	// flushedIndex is known to be durable in the state machine.
	flushedIndex uint64
	// relocatedIndex bounds the relocated entries. The positions of later entries are ascending.
	relocatedIndex uint64
	pins           []*Pin

	// checkpoint is guarded by Store.mutex, so that it matches the records queued so far.
	checkpoint checkpoint
}

type checkpoint struct {
	state HardState
	last  entryID
}

// ShardID returns the ID of the log's shard.
func (l *Log) ShardID() uint64 { return l.shardID }

// ReplicaID returns the ID of the log's replica.
func (l *Log) ReplicaID() uint64 { return l.replicaID }

// HardState returns the latest accepted state. Its Commit is at least FirstIndex-1.
func (l *Log) HardState() HardState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

// Append stores state and entries in one atomic record, without blocking on I/O. The entries
// replace any suffix from their first index, are readable at once and must not be modified
// afterwards. A zero state means unchanged, as in raft.Ready. A change of Commit alone is written
// with the next record.
//
// onDurable, unless nil, runs on the writer goroutine once this and all earlier records of the
// store are durable, in submission order, and must not block. It never runs if the store has
// failed or is closed.
func (l *Log) Append(state HardState, entries []*raftpb.Entry, onDurable func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	oldState := l.state
	l.setStateLocked(state)
	for len(entries) > 0 && entries[0].GetIndex() <= l.index.base.index {
		entries = entries[1:]
	}
	if len(entries) > 0 {
		l.prepareAppendLocked(entries)
	}
	r, last := l.makeRecord(kindAppend, l.state, l.index.lastID()), l.index.lastID()
	if len(entries) > 0 {
		last = entryID{entries[len(entries)-1].GetIndex(), entries[len(entries)-1].GetTerm()}
	}

	s, p := l.store, unwritten
	s.mutex.Lock()
	if len(entries) > 0 || l.state.Term != oldState.Term || l.state.Vote != oldState.Vote {
		p = l.queueRecordLocked(r, entries)
	}
	if len(entries) > 0 && p != unwritten {
		s.pending.cached = append(s.pending.cached, makeCacheReference(l, entries))
	}
	l.checkpoint = checkpoint{l.state, last}
	s.queueCallbackLocked(onDurable)
	s.mutex.Unlock()

	for _, entry := range entries {
		l.index.appendEntry(entry.GetTerm(), p)
	}
	l.cached = append(l.cached, entries...)
}

// PersistCommit writes the hard state now, because an idle log may never have a next record.
func (l *Log) PersistCommit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := l.makeRecord(kindAppend, l.state, l.index.lastID())
	l.store.mutex.Lock()
	defer l.store.mutex.Unlock()
	l.queueRecordLocked(r, nil)
}

// prepareAppendLocked removes the suffix that entries replace.
func (l *Log) prepareAppendLocked(entries []*raftpb.Entry) {
	previousIndex := min(entries[0].GetIndex()-1, l.index.lastIndex())
	for i, entry := range entries {
		if expected := previousIndex + 1 + uint64(i); entry.GetIndex() != expected {
			panic(fmt.Sprintf("raftlog: shard_id=%d entry_index=%d, expected %d", l.shardID, entry.GetIndex(), expected))
		}
	}
	if previousIndex < l.index.lastIndex() {
		l.uncacheAfterLocked(previousIndex)
		l.index.removeAfter(previousIndex)
		l.generation++
	}
}

// setStateLocked keeps Commit at or above the base, which recovery relies on to detect lost entries.
func (l *Log) setStateLocked(state HardState) {
	if state != (HardState{}) {
		l.state = state
	}
	l.state.Commit = max(l.state.Commit, l.index.base.index)
}

// Reset discards all entries, so that FirstIndex is index+1 and Term(index) is term, and sets Commit
// to index. It is ordered like Append, and clears the applied index.
func (l *Log) Reset(state HardState, index, term uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.discardEntriesLocked(entryID{index, term})
	l.setStateLocked(state)
	l.state.Commit = index

	l.store.mutex.Lock()
	defer l.store.mutex.Unlock()
	l.queueRecordLocked(l.makeRecord(kindReset, l.state, l.index.base), nil)
	l.checkpoint = checkpoint{l.state, l.index.base}
}

// Destroy removes the log from the store. It is ordered like Append.
func (l *Log) Destroy() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.discardEntriesLocked(entryID{})

	l.store.mutex.Lock()
	defer l.store.mutex.Unlock()
	if l.store.logs[l.shardID] == l {
		l.queueRecordLocked(l.makeRecord(kindDestroy, HardState{}, entryID{}), nil)
		delete(l.store.logs, l.shardID)
	}
}

func (l *Log) discardEntriesLocked(base entryID) {
	l.index, l.cached = entryIndex{base: base}, nil
	l.flushedIndex, l.relocatedIndex = 0, 0
	l.appliedIndex.Store(0)
	l.generation++
}

// SetApplied reports that the state machine has committed, though not flushed, the entries through
// index, which allows their truncation. Call it after Open too, and only once raft knows that index
// is applied: raft panics if an entry above its own applied index is compacted.
func (l *Log) SetApplied(index uint64) { l.appliedIndex.Store(index) }

// Retain hints that a follower needs the entries from index on; 0 clears the hint. It is honored
// while the store is within 4 times RetainBytes, and ignored if index is already compacted.
func (l *Log) Retain(index uint64) { l.retainIndex.Store(index) }

func (l *Log) makeRecord(kind recordKind, state HardState, previous entryID) record {
	return record{kind: kind, shardID: l.shardID, replicaID: l.replicaID, state: state, previous: previous}
}

// queueRecordLocked requires Store.mutex.
func (l *Log) queueRecordLocked(r record, entries []*raftpb.Entry) position {
	if l.store.logs[l.shardID] != l {
		return unwritten
	}
	return l.store.queueRecordLocked(r, entries)
}
