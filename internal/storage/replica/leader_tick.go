package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/storage/replica/election"
)

// activeTickInterval is the delay after which a replica checks unfinished work again.
const activeTickInterval = election.ActiveTickInterval

// leaderState is reset when the replica becomes the leader.
type leaderState struct {
	heartbeats election.HeartbeatTimer
	// followerEpochs has the peer epoch in which the leader last probed each follower.
	followerEpochs map[uint64]uint64
	// isProbing means that Raft may answer a follower with an empty append that must be sent.
	isProbing     bool
	commitSamples commitSamples
	// versionRaiseTerm is the term in which enterGeneration has proposed the jump of the key versions.
	versionRaiseTerm uint64
	// isReplacing and nextReplacementAt pace sendReplacementSnapshot.
	isReplacing       bool
	nextReplacementAt time.Duration
	// trimAt is when the leader deletes its oldest changes if it is still short of space, or 0.
	trimAt        time.Duration
	changeSamples changeSamples
}

func newLeaderState(now time.Duration) leaderState {
	return leaderState{heartbeats: election.HeartbeatTimer{AnnouncedAt: now}, followerEpochs: map[uint64]uint64{}}
}

func (r *Replica) tickLeader() {
	if r.host.GetHealth().IsStalled {
		r.logger.Warn("leader steps down because its disk is stalled")
		r.startRaft()
		return
	}
	if targetID := r.status.LeadTransferee; targetID != raft.None && !r.members.getPeer(targetID).IsLive() {
		// Writes would wait for the transfer's timeout. A transfer to the leader itself cancels it.
		r.rawNode.TransferLeader(r.ID)
		r.publishStatus()
	}
	isActive := r.probeFollowers() || r.status.LeadTransferee != raft.None || !r.GetDescriptor().HasQuorum(r.members.isReplicaLive)
	due, nextAt := r.leading.heartbeats.Advance(r.now, isActive)
	if due == election.AnnounceHeartbeat || due == election.AnnounceCommit && !r.enqueueCommitNotices() {
		r.leading.heartbeats.RecordHeartbeat()
		r.rawNode.Tick()
	}
	r.scheduleTick(nextAt - r.now)

	current := r.leadership.Load()
	if !r.canPropose() {
		return
	}
	r.transferIfUnfit(current)
	if r.canPropose() && r.host.CanAppend() {
		r.proposeMaintenance(current)
	}
}

// probeFollowers restarts replication to followers that may have lost messages or entries, and
// keeps the log that live followers need. It reports whether any of them is behind.
func (r *Replica) probeFollowers() bool {
	lastIndex := r.getLastIndex()
	var retainIndex uint64
	var toProbe []uint64
	r.rawNode.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if replicaID == r.ID {
			return
		}
		state := r.members.getPeer(replicaID).GetState()
		if !state.IsLive {
			return
		}
		knownEpoch, isKnown := r.leading.followerEpochs[replicaID]
		r.leading.followerEpochs[replicaID] = state.Epoch
		if isKnown && knownEpoch != state.Epoch {
			toProbe = append(toProbe, replicaID)
		} else if progress.Match == lastIndex && progress.State == tracker.StateReplicate {
			return
		}
		if neededIndex := max(progress.Match, progress.PendingSnapshot, 1); retainIndex == 0 || neededIndex < retainIndex {
			retainIndex = neededIndex
		}
	})
	for _, replicaID := range toProbe {
		r.rawNode.ReportUnreachable(replicaID)
	}
	r.log.Retain(retainIndex)
	return retainIndex != 0
}

// getProgress returns the leader's view of a follower.
func (r *Replica) getProgress(replicaID uint64) (found tracker.Progress) {
	r.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == replicaID {
			found = progress
		}
	})
	return found
}
