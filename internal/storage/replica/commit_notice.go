package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// No client waits for a follower to apply. So a follower learns what has been committed and applied from the next append,
// or after a tick from a commit notice in its leader's next node heartbeat. A leader that has another reason to send
// Raft's heartbeats sends no notices. See journal/fewer-frames.md.

func (r *Replica) scheduleCommitNotices() {
	r.leading.heartbeats.NeedsCommitNotices = true
	r.scheduleTick(activeTickInterval)
}

// enqueueCommitNotices returns false if some live follower needs Raft's heartbeat instead.
func (r *Replica) enqueueCommitNotices() bool {
	commitIndex, appliedIndex := r.status.GetCommit(), r.quorumReads.leaderAppliedIndex.Load()
	isEnqueued := true
	r.rawNode.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if remote := r.members.getPeer(replicaID); isEnqueued && remote != nil && remote.IsLive() {
			isEnqueued = remote.EnqueueCommitNotice(&wire.CommitNotice{
				ShardId: r.ShardID, FromReplicaId: r.ID, ToReplicaId: replicaID,
				Term: r.status.GetTerm(), CommitIndex: min(commitIndex, progress.Match), LeaderAppliedIndex: appliedIndex,
			})
		}
	})
	r.leading.heartbeats.NeedsCommitNotices = appliedIndex < commitIndex
	return isEnqueued
}

// isOutdatedCommitNotice reports whether message is a notice from another than the current leader. Other messages can overtake
// a notice, which must not make the replica follow a leader that has since stepped down.
func (r *Replica) isOutdatedCommitNotice(message *raftpb.Message) bool {
	if !peer.HasCommitNoticeContext(message.Context) {
		return false
	}
	status := r.rawNode.BasicStatus()
	return status.Lead != message.GetFrom() || status.GetTerm() != message.GetTerm()
}
