package replica

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/ackstate"
	"github.com/kiwave/kvgate/internal/wire"
)

// A replica that restarts without a reboot can prove that its disk has all its promises, and then needs
// one voter's answer instead of all. The witness shows the promises that were made on this machine, and the
// voter confirms that no process has run elsewhere since. See journal/old-disks.md.

// buildWitnessRecord describes the log once it has term and entries. A replica below its floor gets the
// invalid record, because its disk lacks promises that it has yet to keep, unless they are all in a witnessed commit.
func (r *Replica) buildWitnessRecord(term uint64, entries []*raftpb.Entry) ackstate.Record {
	record := ackstate.Record{Term: term}
	if len(entries) > 0 {
		record.LogTerm, record.LogIndex = entries[len(entries)-1].GetTerm(), entries[len(entries)-1].GetIndex()
	} else {
		record.LogIndex = r.getLastIndex()
		record.LogTerm, _ = r.log.Term(record.LogIndex) // The last entry always has a term.
	}
	isBelowFloor := isLogBefore(getSyncedPosition(record), r.floor)
	if r.recovery != nil || isBelowFloor && !r.isFloorWitnessed {
		return ackstate.Record{}
	}
	if isBelowFloor {
		record.CommitTerm, record.CommitIndex = r.floor.LogTerm, r.floor.LogIndex
	}
	_, record.Generation = r.config.Witness.GetIdentity()
	return record
}

// witnessWriter orders the two writers of a replica's slot: the log's callbacks, and a leader that commits.
type witnessWriter struct {
	// slot may be nil.
	slot *ackstate.Slot

	mutex sync.Mutex
	// synced is the last record from the log.
	synced ackstate.Record
	// committed is the last entry that the replica committed as a leader in this process, or nil.
	committed *wire.MinLogPosition
}

func getSyncedPosition(record ackstate.Record) *wire.MinLogPosition {
	return &wire.MinLogPosition{LogTerm: record.LogTerm, LogIndex: record.LogIndex}
}

func (w *witnessWriter) storeSynced(record ackstate.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.synced = record
	w.storeLocked()
}

func (w *witnessWriter) storeCommitted(position *wire.MinLogPosition) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.committed = position
	w.storeLocked()
}

func (w *witnessWriter) storeLocked() {
	record := w.synced
	if isLogBefore(getSyncedPosition(record), w.committed) {
		record.CommitTerm, record.CommitIndex = w.committed.LogTerm, w.committed.LogIndex
	}
	w.slot.Store(record)
}

// witnessCommit must precede every effect of a leader's commit. Two followers can commit an entry before the
// leader has synced it, and one of them may since have been rolled back. That follower's floor relies on the
// leader's answer, so a restarted leader that lacks the entry must have it as its floor.
func (r *Replica) witnessCommit(commitIndex uint64) {
	r.witness.storeCommitted(r.getLogPosition(commitIndex))
}

// updateWitness records the log once it is durable.
func (r *Replica) updateWitness() {
	state := r.log.HardState()
	record := r.buildWitnessRecord(state.Term, nil)
	r.log.Append(state, nil, func() { r.witness.storeSynced(record) })
}

// computeWitnessedFloor returns the floor if the disk provably has every vote and acknowledgement of the earlier
// incarnations, and otherwise nil. The floor's position is committed.
func (r *Replica) computeWitnessedFloor(evidence floorEvidence) *wire.MinLogPosition {
	witnessed := r.recovery.witnessed
	if witnessed.Generation == 0 || !r.hasWitnessedLog(witnessed) || r.log.HardState().Term < witnessed.Term || !evidence.confirmsWitness(witnessed) {
		return nil
	}
	floor := &wire.MinLogPosition{Term: witnessed.CommitTerm, LogTerm: witnessed.CommitTerm, LogIndex: witnessed.CommitIndex}
	// The other voters can have elected an earlier incarnation before its own vote was synced, so their terms count.
	for _, answer := range evidence.answers {
		floor.Term = max(floor.Term, answer.Floor.GetTerm())
	}
	return floor
}

// hasWitnessedLog reports whether the log has the synced entry, or a later one from the term of the witnessed commit.
// A leader applies entries before it syncs them, so its log can start after the synced entry.
func (r *Replica) hasWitnessedLog(witnessed ackstate.Record) bool {
	if term, err := r.log.Term(witnessed.LogIndex); err == nil && term == witnessed.LogTerm {
		return true
	}
	state := r.GetState()
	return witnessed.CommitIndex != 0 && state.GetAppliedTerm() == witnessed.CommitTerm && state.GetAppliedIndex() >= witnessed.LogIndex
}

// confirmsWitness reports whether no process without the witness has taken part in the shard since witnessed
// was written. Such a process would have asked every voter of the configuration at that time for its floor.
func (e floorEvidence) confirmsWitness(witnessed ackstate.Record) bool {
	committed, own := e.getCommitted(), e.answers[e.selfID]
	// The voters of a later configuration may have joined after that process had asked.
	isInSyncedLog := committed.GetConfigIndex() <= witnessed.LogIndex &&
		(committed.GetConfigIndex() == own.Committed.GetConfigIndex() || slices.ContainsFunc(own.Pending, committed.EqualVT))
	if committed == nil || !isInSyncedLog && committed.ConfigIndex > witnessed.CommitIndex {
		return false
	}
	isConfirmer := func(member *wire.Replica) bool {
		firstGeneration := e.answers[member.Id].GetFirstWitnessGeneration()
		return member.IsVoter() && firstGeneration != 0 && firstGeneration <= witnessed.Generation
	}
	isSilent := func(member *wire.Replica) bool { return e.answers[member.Id] == nil }
	for _, descriptor := range e.listDescriptors() {
		// A quorum of silent voters could have committed a configuration that no answer shows.
		if !descriptor.FindReplica(e.selfID).IsVoter() || !slices.ContainsFunc(descriptor.Replicas, isConfirmer) || descriptor.HasQuorum(isSilent) {
			return false
		}
	}
	return true
}
