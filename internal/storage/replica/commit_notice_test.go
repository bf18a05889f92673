package replica

import (
	"testing"

	"go.etcd.io/raft/v3"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestOutdatedCommitNoticeIsIgnored(t *testing.T) {
	follower := openFollower(t, 2)
	leaderID, term := follower.status.Lead, follower.status.GetTerm()
	receiveNotice := func(term, appliedIndex, expectedIndex uint64) {
		t.Helper()
		requireNoError(t, follower.receiveRaftMessage(peer.Message{PeerMessage: peer.DecodeCommitNotice(&wire.CommitNotice{
			ShardId: follower.ShardID, FromReplicaId: leaderID, ToReplicaId: follower.ID, Term: term, LeaderAppliedIndex: appliedIndex,
		})}))
		if index := follower.quorumReads.leaderAppliedIndex.Load(); index != expectedIndex {
			t.Fatalf("leader_applied_index=%d after a notice of term=%d, expected %d", index, term, expectedIndex)
		}
	}
	receiveNotice(term, bootstrapIndex+1, bootstrapIndex+1)
	receiveNotice(term-1, bootstrapIndex+2, bootstrapIndex+1)
	requireNoError(t, follower.forgetLeader())
	receiveNotice(term, bootstrapIndex+2, bootstrapIndex+1)
	if followedID := follower.rawNode.BasicStatus().Lead; followedID != raft.None {
		t.Errorf("leader_id=%d after a notice from a leader that has stepped down, expected none", followedID)
	}
}
