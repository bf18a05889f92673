package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/storage/replica/election"
	"github.com/kiwave/kvgate/internal/wire"
)

// This file gives package election what a follower observes, and carries out its decisions.

// bootstrapCampaignDelay lets the planned leader of a new shard win.
const bootstrapCampaignDelay = time.Second

// followerState is reset when the replica becomes the leader.
type followerState struct {
	campaigns election.CampaignTimer
	leader    election.LeaderContact
	// deferredPreVote arrived while this replica still trusted its leader, or was recovering.
	deferredPreVote *peer.Message
	// termStartedAt is 0 unless this process has seen a term start at that time, and no leader since.
	termStartedAt time.Duration
	// floorRefreshAt is 0 unless the replica is below its floor, with every voter live and no leader.
	floorRefreshAt time.Duration
}

// observeRoleChange runs when the term, the role or the leader has changed.
func (r *Replica) observeRoleChange() {
	r.isReportOutdated = true
	r.following.campaigns.CancelTakeover()
	r.scheduleTick(0)
	var hint *wire.ShardLeader
	switch r.status.Lead {
	case raft.None:
		r.postponeCampaign()
	case r.ID:
		r.following = followerState{}
		r.leading = newLeaderState(r.now)
	default:
		r.following.campaigns.ObserveNewLeader()
		r.following.termStartedAt = 0
		// Only a leader updates the hint, and one left from this replica's term would pin the log of every shard.
		r.log.Retain(0)
		if descriptor := r.GetDescriptor(); descriptor != nil {
			hint = &wire.ShardLeader{
				ShardId: r.ShardID, HashRange: descriptor.HashRange, Term: r.status.GetTerm(), NodeId: r.members.nodeIDs[r.status.Lead],
			}
		}
	}
	r.leaderHint.Store(hint)
}

func (m *memberView) describeCandidate() election.Candidate {
	candidate := election.Candidate{ShardID: m.own.ShardID, ReplicaID: m.own.ID, ExtraDelay: m.getEvictionDelay()}
	for _, member := range m.own.GetDescriptor().GetReplicas() {
		if member.IsVoter() {
			candidate.VoterIDs = append(candidate.VoterIDs, member.Id)
		}
	}
	return candidate
}

func (r *Replica) postponeCampaign() {
	r.following.campaigns.Postpone(r.now, r.members.describeCandidate())
}

func (r *Replica) scheduleFirstCampaign() {
	if r.GetDescriptor().Replicas[0].Id == r.ID {
		r.following.campaigns.SetPlannedLeader(r.config.Peers.GetHeartbeatInterval())
	} else {
		r.following.campaigns.DelayFirstCampaign(r.config.Scope.GetUptime() + bootstrapCampaignDelay)
	}
}

func (r *Replica) tickFollower() error {
	r.scheduleTick(election.IdleTickInterval)
	r.members.keepHeartbeatsRunning()
	// A stalled disk postpones the campaigns as a lost quorum does, so that their backoff ends with it.
	hasLiveQuorum := r.GetDescriptor().HasQuorum(r.members.isReplicaLive) && !r.host.GetHealth().IsStalled
	if r.status.Lead != raft.None {
		if r.isLeaderLive() {
			r.following.campaigns.SetLiveQuorum(hasLiveQuorum)
			r.following.floorRefreshAt = 0
			r.takeOverFromUnusableLeader()
			return nil
		}
		if err := r.forgetLeader(); err != nil {
			return err
		}
	}
	if err := r.queryCommitIndex(); err != nil {
		return err
	}
	r.following.campaigns.ObserveVoters(r.now, hasLiveQuorum, r.members.sumVoterEpochs(), r.members.describeCandidate())
	if r.refreshUnreachedFloor() || !hasLiveQuorum {
		return nil
	}
	switch {
	case r.now < r.following.campaigns.GetCampaignTime():
	case r.mayAwaitVotes():
		r.postponeCampaign()
	default:
		r.campaign()
	}
	r.scheduleTick(r.following.campaigns.GetCampaignTime() - r.now)
	return nil
}

// mayAwaitVotes reports whether the votes of the current term may still be on their way to the disks of every
// quorum. A campaign would discard them.
func (r *Replica) mayAwaitVotes() bool {
	return r.following.termStartedAt != 0 && !r.GetDescriptor().HasQuorum(func(member *wire.Replica) bool {
		status := r.host.GetHealth()
		if member.NodeId != r.config.NodeID {
			status = &r.config.Peers.Get(member.NodeId).GetState().Health
		}
		return r.members.isReplicaLive(member) && r.now-r.following.termStartedAt >= health.ComputeVoteTimeout(*status)
	})
}

func (r *Replica) isLeaderLive() bool {
	state := r.members.getPeer(r.status.Lead).GetState()
	return state.IsLive && r.following.leader.IsCurrent(r.now, state.Incarnation)
}

// forgetLeader lets this replica grant pre-votes, and schedules its own campaign.
func (r *Replica) forgetLeader() error {
	lostLeaderID := r.status.Lead
	_ = r.rawNode.ForgetLeader() // It cannot fail.
	r.publishStatus()
	r.following.campaigns.ObserveLostLeader(r.now, lostLeaderID, r.members.describeCandidate())
	return r.receiveDeferredPreVote()
}

func (r *Replica) receiveDeferredPreVote() error {
	if deferred := r.following.deferredPreVote; deferred != nil {
		r.following.deferredPreVote = nil
		return r.receiveMessage(*deferred)
	}
	return nil
}

func (r *Replica) campaign() {
	r.following.campaigns.RecordCampaign(r.now, r.members.describeCandidate())
	if r.mayCampaign() {
		_ = r.rawNode.Campaign() // It cannot fail.
	}
}

func (r *Replica) mayCampaign() bool {
	return r.GetDescriptor().FindReplica(r.ID).IsVoter() && !r.isBelowFloor() && !r.host.GetHealth().IsStalled
}
