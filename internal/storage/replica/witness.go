package replica

import (
	"cmp"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/wire"
	"github.com/kiwave/kvgate/internal/witness"
)

// A replica that restarts without a reboot can prove that its disk has all its promises, and then needs
// one voter's answer instead of all. The witness shows the promises that were made on this machine, and the
// voter confirms that no process has run elsewhere since. See journal/old-disks.md.

// buildWitnessRecord describes the log once it has term and entries. A replica below its floor gets the
// invalid record, because its disk lacks promises that it has yet to keep.
func (r *Replica) buildWitnessRecord(term uint64, entries []*raftpb.Entry) witness.Record {
	record := witness.Record{Term: term}
	if len(entries) > 0 {
		record.LogTerm, record.LogIndex = entries[len(entries)-1].GetTerm(), entries[len(entries)-1].GetIndex()
	} else {
		record.LogIndex = r.getLastIndex()
		record.LogTerm, _ = r.log.Term(record.LogIndex) // The last entry always has a term.
	}
	if r.recovery != nil || r.floor != nil && isLogBefore(&wire.Floor{LogTerm: record.LogTerm, LogIndex: record.LogIndex}, r.floor) {
		return witness.Record{}
	}
	_, record.Generation = r.config.Witness.GetIdentity()
	return record
}

// witnessWriter orders the two writers of a replica's slot: the log's callbacks, and a leader that commits.
type witnessWriter struct {
	// slot may be nil.
	slot *witness.Slot

	mutex sync.Mutex
	// synced is the last record from the log, and committed describes the last entry that the replica committed as a leader.
	synced, committed witness.Record
}

func (w *witnessWriter) storeSynced(record witness.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.synced = record; record.Generation != 0 && w.lacksCommittedLocked() {
		record.Term, record.LogTerm, record.LogIndex = max(record.Term, w.committed.Term), w.committed.LogTerm, w.committed.LogIndex
	}
	w.slot.Store(record)
}

func (w *witnessWriter) storeCommitted(record witness.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.committed = record; w.lacksCommittedLocked() {
		w.slot.Store(record)
	}
}

func (w *witnessWriter) lacksCommittedLocked() bool {
	return cmp.Or(cmp.Compare(w.synced.LogTerm, w.committed.LogTerm), cmp.Compare(w.synced.LogIndex, w.committed.LogIndex)) < 0
}

// witnessCommit must precede every effect of a leader's commit. Two followers can commit an entry before the
// leader has synced it, and one of them may since have been rolled back. That follower's floor relies on the
// leader's log, so a restarted leader that lacks the entry must not trust its disk.
func (r *Replica) witnessCommit(term, commitIndex uint64) {
	record := witness.Record{Term: term, LogTerm: r.getLogPosition(commitIndex).LogTerm, LogIndex: commitIndex}
	_, record.Generation = r.config.Witness.GetIdentity()
	r.witness.storeCommitted(record)
}

// updateWitness records the log once it is durable.
func (r *Replica) updateWitness() {
	state := r.log.HardState()
	record := r.buildWitnessRecord(state.Term, nil)
	r.log.Append(state, nil, func() { r.witness.storeSynced(record) })
}

// computeWitnessedFloor returns the floor if the disk provably has every promise of the earlier
// incarnations, and otherwise nil.
func (r *Replica) computeWitnessedFloor(evidence floorEvidence) *wire.Floor {
	witnessed := r.recovery.witnessed
	term, err := r.log.Term(witnessed.LogIndex)
	if witnessed.Generation == 0 || err != nil || term != witnessed.LogTerm || r.log.HardState().Term < witnessed.Term || !evidence.confirmsWitness(witnessed) {
		return nil
	}
	// The other voters can have elected an earlier incarnation before its own vote was synced, so their terms count.
	floor := &wire.Floor{}
	for _, answer := range evidence.answers {
		floor.Term = max(floor.Term, answer.Floor.GetTerm())
	}
	return floor
}

// confirmsWitness reports whether no process without the witness has taken part in the shard since witnessed
// was written. Such a process would have asked every voter of the configuration at that time for its floor.
func (e floorEvidence) confirmsWitness(witnessed witness.Record) bool {
	committed, own := e.getCommitted(), e.answers[e.selfID]
	// The voters of a later configuration may have joined after that process had asked.
	if committed == nil || committed.ConfigIndex > witnessed.LogIndex ||
		committed.ConfigIndex != own.Committed.GetConfigIndex() && !slices.ContainsFunc(own.Pending, committed.EqualVT) {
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
