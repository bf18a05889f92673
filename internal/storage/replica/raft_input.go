package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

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
		r.leading.isProbing = r.leading.isProbing || message.GetReject()
	case raftpb.MsgHeartbeatResp:
		r.leading.isProbing = true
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
		r.following.leader.RecordMessage(r.now, inbound.Incarnation, message.GetCommit())
		r.following.deferredPreVote = nil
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
		r.leading.heartbeats.NeedsHeartbeat = true
		r.scheduleTick(0)
	case isPreVote && r.status.Lead != raft.None:
		r.following.deferredPreVote = &inbound
	case isPreVote:
		canSenderWin := !isLogBefore(candidate, r.getLogPosition(r.getLastIndex()))
		if r.following.campaigns.ObservePreVote(r.now, canSenderWin, r.members.describeCandidate()) {
			r.enqueueTick()
		}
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
