package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxDeferredBytes bounds what a follower has left to apply when it must lead: a few milliseconds of work.
	maxDeferredBytes = 256 << 10
	// maxControlEntryBytes is the size of the largest command without requests.
	maxControlEntryBytes = 28
)

// applyMode selects the committed entries that a pass applies.
type applyMode int

const (
	applyAll applyMode = iota
	applyDue
	applyNone
)

// deferredApply holds committed entries that Raft has handed over. No client waits for a follower, so it
// applies them in large batches, whose sorted and merged writes cost about half as much
// (journal/apply-cost.md). A configuration change waits only for the next pass of a worker.
type deferredApply struct {
	entries   []*raftpb.Entry
	responses []*raftpb.Message
	sizeBytes int
	isUrgent  bool
}

// deferApply takes a MsgStorageApply.
func (r *Replica) deferApply(message *raftpb.Message) {
	deferred := &r.deferred
	for _, entry := range message.Entries {
		deferred.sizeBytes += len(entry.Data)
		// The replica's report depends on the first entry of a term and on a checksum command.
		deferred.isUrgent = deferred.isUrgent || entry.GetType() != raftpb.EntryNormal || len(entry.Data) <= maxControlEntryBytes
	}
	deferred.entries = append(deferred.entries, message.Entries...)
	deferred.responses = append(deferred.responses, message.Responses...)
}

// isApplyDue reports whether there are deferred entries that cannot wait for the next tick.
func (r *Replica) isApplyDue() bool {
	followsLeader := r.status.RaftState == raft.StateFollower && r.status.Lead != raft.None
	return len(r.deferred.entries) > 0 && (!followsLeader || r.deferred.isUrgent || r.deferred.sizeBytes >= maxDeferredBytes)
}

// applyDeferred applies all deferred entries or none.
func (r *Replica) applyDeferred(mode applyMode) (hasApplied bool, err error) {
	deferred := r.deferred
	if len(deferred.entries) == 0 {
		return false, nil
	}
	if mode == applyNone || mode == applyDue && !r.isApplyDue() {
		r.scheduleTick(activeTickInterval)
		return false, nil
	}
	r.deferred = deferredApply{}
	r.config.Peers.Flush()
	if err := r.applyEntries(deferred.entries); err != nil {
		return false, err
	}
	for _, response := range deferred.responses {
		if r.rawNode != nil {
			r.step(response)
		}
	}
	return true, nil
}
