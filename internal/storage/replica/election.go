package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// Followers never tick Raft. They campaign when the failure detector loses their leader's node, so
// an idle shard needs almost no messages and a busy one cannot time out.
const (
	// activeTickInterval applies to a leader with something to resend or to wait for.
	activeTickInterval = 100 * time.Millisecond
	idleTickInterval   = 2 * time.Second
	// leaderSilenceTimeout covers a live node whose replica no longer leads.
	leaderSilenceTimeout = 7 * time.Second

	// campaignStagger separates the first campaigns of a shard's voters, to avoid a split vote.
	campaignStagger     = 50 * time.Millisecond
	minCampaignInterval = 100 * time.Millisecond
	maxCampaignInterval = 3200 * time.Millisecond
	// bootstrapCampaignDelay lets the planned leader of a new shard win.
	bootstrapCampaignDelay = time.Second
)

type electionState struct {
	// trimAt is when the leader deletes its oldest changes if it is still short of space, or 0.
	trimAt time.Duration
	// leaderIncarnation is the process from which the leader was last heard, at leaderContactAt.
	leaderIncarnation uint64
	leaderContactAt   time.Duration
	leaderCommitIndex uint64
	// lostLeaderID is left out when the voters take turns to campaign.
	lostLeaderID uint64
	// deferredPreVote arrived while this replica still trusted its leader, or was recovering.
	deferredPreVote *peer.Message

	campaignAt       time.Duration
	campaignInterval time.Duration
	// termStartedAt is 0 unless this process has seen a term start at that time, and no leader since.
	termStartedAt time.Duration
	// firstCampaignAt delays the voters of a new shard that are not its planned leader.
	firstCampaignAt time.Duration
	hadLiveQuorum   bool
	// voterEpochSum is sumVoterEpochs at the last tick without a leader.
	voterEpochSum uint64
	// takeoverAt is 0 unless the replica waits to replace an evicted leader, and never before minTakeoverAt.
	takeoverAt, minTakeoverAt time.Duration
	// floorRefreshAt is 0 unless the replica is below its floor, with every voter live and no leader.
	floorRefreshAt time.Duration

	raftTickAt time.Duration
	// versionRaiseTerm is the term in which enterGeneration has proposed the jump of the key versions.
	versionRaiseTerm uint64
	// followerEpochs has the peer epoch in which the leader last probed each follower.
	followerEpochs map[uint64]uint64
	// needsHeartbeat is set when a follower shows that it does not know the leader.
	needsHeartbeat bool
	// needsCommitNotices is set while a follower has not been told all that the leader has committed and applied.
	needsCommitNotices bool
	// isProbing means that Raft may answer a follower with an empty append that must be sent.
	isProbing      bool
	reportOutdated bool
	commitSamples  commitSamples
	// isReplacing and nextReplacementAt pace sendReplacementSnapshot.
	isReplacing       bool
	nextReplacementAt time.Duration
}

// observeRoleChange runs when the term, the role or the leader has changed.
func (r *Replica) observeRoleChange() {
	r.election.reportOutdated, r.election.takeoverAt = true, 0
	r.scheduleTick(0)
	var hint *wire.ShardLeader
	switch r.status.Lead {
	case raft.None:
		// An election may be in progress. Its votes get time to reach the disk.
		r.postponeCampaign()
	case r.ID:
		r.election = electionState{followerEpochs: make(map[uint64]uint64), raftTickAt: r.now, reportOutdated: true}
	default:
		r.election.campaignInterval, r.election.lostLeaderID, r.election.termStartedAt = 0, raft.None, 0
		// Only a leader updates the hint, and one left from this replica's term would pin the log of every shard.
		r.log.Retain(0)
		if descriptor := r.GetDescriptor(); descriptor != nil {
			hint = &wire.ShardLeader{
				ShardId: r.ShardID, HashRange: descriptor.HashRange, Term: r.status.GetTerm(), NodeId: r.nodeIDs[r.status.Lead],
			}
		}
	}
	r.leaderHint.Store(hint)
}

func (r *Replica) postponeCampaign() {
	interval := max(r.election.campaignInterval, minCampaignInterval)
	r.election.campaignAt = max(r.election.campaignAt, r.now+interval+rand.N(interval)+r.getEvictionDelay())
}

func (r *Replica) scheduleFirstCampaign() {
	if r.GetDescriptor().Replicas[0].Id != r.ID {
		r.election.firstCampaignAt = r.config.Scope.GetUptime() + bootstrapCampaignDelay
	}
}

// getCampaignTurn returns this replica's delay. The order rotates with the shard ID, which spreads
// a failed node's leaderships over the survivors.
func (r *Replica) getCampaignTurn() time.Duration {
	var voterIDs []uint64
	for _, member := range r.GetDescriptor().GetReplicas() {
		if member.IsVoter() && member.Id != r.election.lostLeaderID {
			voterIDs = append(voterIDs, member.Id)
		}
	}
	index := slices.Index(voterIDs, r.ID)
	if index < 0 {
		return 0
	}
	return time.Duration((uint64(index)+r.ShardID)%uint64(len(voterIDs)))*campaignStagger + r.getEvictionDelay()
}

func (r *Replica) tickFollower() error {
	r.scheduleTick(idleTickInterval)
	r.keepHeartbeatsRunning()
	// A stalled disk postpones the campaigns as a lost quorum does, so that their backoff ends with it.
	hasLiveQuorum := r.GetDescriptor().HasQuorum(r.isReplicaLive) && !r.host.GetHealth().IsStalled
	if r.status.Lead != raft.None {
		if r.isLeaderLive() {
			r.election.hadLiveQuorum, r.election.floorRefreshAt = hasLiveQuorum, 0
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
	// A voter that has returned missed the earlier campaigns, so their backoff ends.
	voterEpochSum := r.sumVoterEpochs()
	isBackoffOutdated := voterEpochSum > r.election.voterEpochSum && r.election.campaignInterval > minCampaignInterval
	if hasLiveQuorum && (!r.election.hadLiveQuorum || isBackoffOutdated) {
		r.election.campaignInterval = 0
		r.election.campaignAt = max(r.now, r.election.firstCampaignAt) + campaignStagger + r.getCampaignTurn()
	}
	r.election.hadLiveQuorum, r.election.voterEpochSum = hasLiveQuorum, voterEpochSum
	if r.refreshUnreachedFloor() || !hasLiveQuorum {
		return nil
	}
	switch {
	case r.now < r.election.campaignAt:
	case r.mayAwaitVotes():
		r.postponeCampaign()
	default:
		r.campaign()
	}
	r.scheduleTick(r.election.campaignAt - r.now)
	return nil
}

// mayAwaitVotes reports whether the votes of the current term may still be on their way to the disks of every
// quorum. A campaign would discard them.
func (r *Replica) mayAwaitVotes() bool {
	return r.election.termStartedAt != 0 && !r.GetDescriptor().HasQuorum(func(member *wire.Replica) bool {
		status := r.host.GetHealth()
		if member.NodeId != r.config.NodeID {
			status = &r.config.Peers.Get(member.NodeId).GetState().Health
		}
		return r.isReplicaLive(member) && r.now-r.election.termStartedAt >= health.ComputeVoteTimeout(*status)
	})
}

// sumVoterEpochs increases whenever another voter's node restarts or becomes live.
func (r *Replica) sumVoterEpochs() (sum uint64) {
	for _, member := range r.GetDescriptor().GetReplicas() {
		if member.IsVoter() && member.NodeId != r.config.NodeID && r.isReplicaLive(member) {
			sum += r.config.Peers.Get(member.NodeId).GetState().Epoch
		}
	}
	return sum
}

// keepHeartbeatsRunning marks every member's node as in use, also those of learners, which no quorum
// check visits.
func (r *Replica) keepHeartbeatsRunning() {
	for _, member := range r.GetDescriptor().GetReplicas() {
		if member.NodeId != r.config.NodeID {
			r.config.Peers.Get(member.NodeId)
		}
	}
}

func (r *Replica) isLeaderLive() bool {
	state := r.getPeer(r.status.Lead).GetState()
	return state.IsLive && state.Incarnation == r.election.leaderIncarnation &&
		r.now-r.election.leaderContactAt < leaderSilenceTimeout
}

// forgetLeader lets this replica grant pre-votes, and schedules its own campaign.
func (r *Replica) forgetLeader() error {
	lostLeaderID := r.status.Lead
	_ = r.rawNode.ForgetLeader() // It cannot fail.
	r.publishStatus()
	r.election.lostLeaderID = lostLeaderID
	r.election.campaignAt = r.now + r.getCampaignTurn()
	return r.receiveDeferredPreVote()
}

func (r *Replica) receiveDeferredPreVote() error {
	if deferred := r.election.deferredPreVote; deferred != nil {
		r.election.deferredPreVote = nil
		return r.receiveMessage(*deferred)
	}
	return nil
}

func (r *Replica) campaign() {
	r.election.campaignInterval = min(max(2*r.election.campaignInterval, minCampaignInterval), maxCampaignInterval)
	r.postponeCampaign()
	if r.mayCampaign() {
		_ = r.rawNode.Campaign() // It cannot fail.
	}
}

func (r *Replica) mayCampaign() bool {
	return r.GetDescriptor().FindReplica(r.ID).IsVoter() && !r.isBelowFloor() && !r.host.GetHealth().IsStalled
}

func (r *Replica) tickLeader() {
	if r.host.GetHealth().IsStalled {
		r.logger.Warn("leader steps down because its disk is stalled")
		r.startRaft()
		return
	}
	if targetID := r.status.LeadTransferee; targetID != raft.None && !r.getPeer(targetID).IsLive() {
		// Writes would wait for the transfer's timeout. A transfer to the leader itself cancels it.
		r.rawNode.TransferLeader(r.ID)
		r.publishStatus()
	}
	isActive := r.probeFollowers() || r.election.needsHeartbeat || r.status.LeadTransferee != raft.None ||
		!r.GetDescriptor().HasQuorum(r.isReplicaLive)
	interval := idleTickInterval
	if isActive || r.election.needsCommitNotices {
		interval = activeTickInterval
	}
	if r.now-r.election.raftTickAt >= interval {
		r.election.raftTickAt = r.now
		if isActive || !r.election.needsCommitNotices || !r.enqueueCommitNotices() {
			r.election.needsHeartbeat, r.election.needsCommitNotices = false, false
			r.rawNode.Tick()
		}
	}
	r.scheduleTick(r.election.raftTickAt + interval - r.now)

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
		state := r.getPeer(replicaID).GetState()
		if !state.IsLive {
			return
		}
		knownEpoch, isKnown := r.election.followerEpochs[replicaID]
		r.election.followerEpochs[replicaID] = state.Epoch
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

// receiveRaftMessage applies the rules that Raft lacks for failure detection and for replicas that
// lost state, and then steps the message.
func (r *Replica) receiveRaftMessage(inbound peer.Message) error {
	message := decodeRaftMessage(inbound.PeerMessage)
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if r.isOutdatedCommitNotice(message) {
			return nil
		}
		r.quorumReads.raiseLeaderAppliedIndex(inbound.Raft.LeaderAppliedIndex)
		if !r.admitLeaderMessage(inbound, message) {
			return nil
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if admitted, err := r.admitVoteRequest(inbound, message); !admitted {
			return err
		}
	case raftpb.MsgTimeoutNow:
		// Raft ignores the message while a committed configuration change, such as this replica's promotion, is unapplied.
		if err := r.handleReady(); err != nil || r.rawNode == nil || !r.mayCampaign() {
			return err
		}
	case raftpb.MsgAppResp:
		if message.GetReject() && r.hasFollowerLostEntries(message) {
			return r.restartTerm(message.GetFrom())
		}
		r.election.isProbing = r.election.isProbing || message.GetReject()
	case raftpb.MsgHeartbeatResp:
		r.election.isProbing = true
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
	default:
		return nil
	}
	r.step(message)
	return nil
}

func (r *Replica) admitLeaderMessage(inbound peer.Message, message *raftpb.Message) bool {
	if len(message.Entries) > 0 && !r.host.CanAppend() {
		if message.Entries = r.selectTermStartEntries(message); len(message.Entries) == 0 {
			return false
		}
	}
	if message.GetTerm() >= r.status.GetTerm() {
		r.election.leaderIncarnation, r.election.leaderContactAt = inbound.Incarnation, r.now
		r.election.leaderCommitIndex = max(r.election.leaderCommitIndex, message.GetCommit())
		r.election.deferredPreVote = nil
	}
	if message.GetType() == raftpb.MsgApp && r.awaitsSplit() {
		return false
	}
	if message.GetType() == raftpb.MsgHeartbeat {
		// The commit index assumes entries that an earlier incarnation acknowledged. It is valid only
		// for a log that ends in the leader's term, and is therefore a prefix of the leader's.
		last := r.getLogPosition(r.getLastIndex())
		*message.Commit = min(*message.Commit, last.LogIndex)
		if last.LogTerm != message.GetTerm() {
			*message.Commit = 0
		}
	}
	return true
}

// selectTermStartEntries returns the leading entries of an append that a replica takes even without space or with a
// backlog. A leader serves no read until its first, empty entry has committed, and with it those of earlier terms.
func (r *Replica) selectTermStartEntries(message *raftpb.Message) []*raftpb.Entry {
	dataBytes := 0
	for index, entry := range message.Entries {
		dataBytes += len(entry.Data)
		isInherited := entry.GetTerm() < message.GetTerm() && entry.GetIndex() > message.GetCommit()
		if len(entry.Data) > 0 && (!isInherited || !r.host.CanFit(dataBytes)) {
			return message.Entries[:index]
		}
	}
	return message.Entries
}

func (r *Replica) admitVoteRequest(inbound peer.Message, message *raftpb.Message) (bool, error) {
	if err := r.handleReady(); err != nil || r.rawNode == nil {
		return false, err
	}
	if r.status.Lead == message.GetFrom() && message.GetTerm() > r.status.GetTerm() {
		// The leader itself has stepped down.
		if err := r.forgetLeader(); err != nil {
			return false, err
		}
		r.postponeCampaign()
	}
	candidate := &wire.MinLogPosition{LogTerm: message.GetLogTerm(), LogIndex: message.GetIndex()}
	isPreVote := message.GetType() == raftpb.MsgPreVote
	switch {
	case r.status.RaftState == raft.StateLeader:
		r.election.needsHeartbeat = true
		r.scheduleTick(0)
	case isPreVote && r.status.Lead != raft.None:
		r.election.deferredPreVote = &inbound
	case isPreVote && isLogBefore(candidate, r.getLogPosition(r.getLastIndex())):
		// The candidate cannot win this vote, so this replica takes its turn early.
		if r.election.campaignInterval == 0 {
			r.election.campaignAt = r.now
			r.enqueueTick()
		}
	case isPreVote && r.election.campaignInterval == 0:
		r.postponeCampaign()
	}
	return !r.isBelowFloor() || !isLogBefore(candidate, r.floor), nil
}

// hasFollowerLostEntries reports whether a rejection contradicts the follower's own earlier
// acknowledgement. Messages arrive in order, so nothing else explains that. The hint alone is not
// enough: it equals Match if the follower has an entry of an older term at that index.
func (r *Replica) hasFollowerLostEntries(rejection *raftpb.Message) bool {
	status, match := r.rawNode.BasicStatus(), r.getProgress(rejection.GetFrom()).Match
	return status.RaftState == raft.StateLeader && rejection.GetTerm() == status.GetTerm() &&
		(rejection.GetRejectHint() < match || rejection.GetIndex() <= match)
}

// restartTerm holds a new election, which is the only way to lower a follower's Match in Raft.
func (r *Replica) restartTerm(followerID uint64) error {
	r.logger.Info("follower lost acknowledged entries; starting a new term", "follower_replica_id", followerID)
	if err := r.handleReady(); err != nil || r.rawNode == nil {
		return err
	}
	r.startRaft()
	r.campaign()
	return nil
}
