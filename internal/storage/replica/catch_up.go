package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/storage/peer"
)

// catchUpState belongs to a leader's reads of the log's files for lagging followers. One message can take
// thousands of disk reads, which on the replica's worker would stall the shard's writes, and those of the shards
// that wait for a worker (journal/restart.md). The entries are committed, so a read cannot become outdated.
type catchUpState struct {
	// pendingIndexes has the first index of each read in progress.
	pendingIndexes []uint64
	// loaded is set only while Raft is asked to send it.
	loaded []*raftpb.Entry
}

// getFollowerEntries returns a prefix of the applied entries [low, high) that are not cached. If it returns
// none, which Raft treats as having nothing to send yet, a read is in progress.
func (r *Replica) getFollowerEntries(low, high uint64) []*raftpb.Entry {
	state := &r.catchUp
	if len(state.loaded) > 0 && state.loaded[0].GetIndex() == low {
		return slices.Clip(state.loaded[:min(uint64(len(state.loaded)), high-low)])
	}
	if !slices.Contains(state.pendingIndexes, low) {
		state.pendingIndexes = append(state.pendingIndexes, low)
		log, follower := r.log, r.findFollowerAt(low)
		read := func() {
			// An I/O error stops the node by itself. After any other error Raft sends a snapshot, or no longer leads.
			entries, _ := log.Entries(low, high, maxAppendMessageBytes)
			_ = r.runTask(func() { r.sendLoadedEntries(low, entries) }) // It fails only when the node stops.
		}
		if follower == nil {
			r.config.Scope.Spawn(read)
		} else {
			r.config.Scope.Spawn(func() { follower.RunCatchUpRead(read) })
		}
	}
	return nil
}

// findFollowerAt returns the node of a follower whose next entry has index, or nil.
func (r *Replica) findFollowerAt(index uint64) *peer.Peer {
	for _, member := range r.GetDescriptor().GetReplicas() {
		if member.Id != r.ID && r.getProgress(member.Id).Next == index {
			return r.members.getPeer(member.Id)
		}
	}
	return nil
}

// sendLoadedEntries resumes replication to the followers that wait for the entries from firstIndex on.
func (r *Replica) sendLoadedEntries(firstIndex uint64, entries []*raftpb.Entry) {
	state := &r.catchUp
	state.pendingIndexes = slices.DeleteFunc(state.pendingIndexes, func(index uint64) bool { return index == firstIndex })
	if r.rawNode == nil || r.status.RaftState != raft.StateLeader {
		return
	}
	state.loaded = entries
	for _, member := range r.GetDescriptor().GetReplicas() {
		if member.Id == r.ID || r.getProgress(member.Id).Next != firstIndex {
			continue
		}
		r.requestAppend(member.Id)
		if len(entries) > 0 && r.getProgress(member.Id).State == tracker.StateReplicate {
			r.requestAppend(member.Id) // Starts the next read, which then overlaps the round trip.
		}
	}
	state.loaded = nil
}

// requestAppend makes Raft send one append to a follower. A heartbeat response is its only input with that effect.
// Reads never rely on Raft's heartbeats, so at worst this delays the step-down of a leader without a quorum.
func (r *Replica) requestAppend(followerID uint64) {
	r.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &followerID, To: &r.ID, Term: new(r.status.GetTerm())})
}
