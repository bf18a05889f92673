package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// handleReady proposes what is queued and carries out everything that Raft asks for.
func (r *Replica) handleReady() error {
	return r.advanceRaft(applyAll)
}

// advanceRaft is handleReady, except that mode may leave committed entries unapplied.
func (r *Replica) advanceRaft(mode applyMode) error {
	for r.rawNode != nil {
		// The status is published first. A read must not see entries of a later leader under the
		// old leadership, and a vote must not leave before its term is visible to confirmations.
		r.publishStatus()
		r.enterGeneration()
		r.proposeQueued()
		hasReady := r.rawNode.HasReady()
		if hasReady {
			r.dispatchReady(r.rawNode.Ready())
		}
		hasApplied, err := r.applyDeferred(mode)
		if err != nil {
			return err
		}
		if !hasReady && !hasApplied {
			r.leading.isProbing = false
			return nil
		}
	}
	r.refuseQueued(r.BuildNotLeader())
	return nil
}

func (r *Replica) dispatchReady(ready raft.Ready) {
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			r.appendToLog(ready.HardState, message)
		case raftpb.MsgStorageApply:
			r.deferApply(message)
		case raftpb.MsgSnap:
			r.startSnapshot(message)
		default:
			r.sendRaftMessage(message)
		}
	}
}

// publishStatus makes rawNode's state visible to other goroutines and reacts to its changes.
func (r *Replica) publishStatus() {
	previous := r.status
	r.status = r.rawNode.BasicStatus()
	term := r.status.GetTerm()
	state := r.GetState()
	if term/wire.ForcedTermMargin != previous.GetTerm()/wire.ForcedTermMargin {
		r.forgetLeaderIndexes()
	}
	// The same input can make a leader commit and step down.
	if commitIndex := r.status.GetCommit(); commitIndex > previous.GetCommit() && previous.RaftState == raft.StateLeader {
		r.witnessCommit(min(commitIndex, r.getLastIndex()))
	}

	current := r.leadership.Load()
	serving := r.status.RaftState == raft.StateLeader && state.AppliedTerm == term
	if current != nil && (!serving || current.Term != term) {
		r.endLeadership()
		current = nil
	}
	if serving && (current == nil || current.Descriptor.ConfigIndex != state.Shard.ConfigIndex) {
		r.leadership.Store(r.newLeadership(term, state.Shard))
		r.host.ObserveLeadershipChange()
		r.isReportOutdated = true
		if current == nil {
			// The log has been applied, so a time from a truncated entry can be forgotten.
			r.quorumReads.touches.timeMs.Store(state.TimeMs)
			r.config.Metrics.Elections.Inc()
			r.logger.Debug("leadership started", "term", term)
		}
	}
	if serving {
		r.quorumReads.raiseLeaderAppliedIndex(state.AppliedIndex)
	}
	r.publishReadVoters(state)
	r.term.Store(term)
	if previous.GetTerm() != term {
		r.following.termStartedAt = r.now
	}
	if previous.SoftState != r.status.SoftState || previous.GetTerm() != term {
		r.observeRoleChange()
	}
}

func (r *Replica) endLeadership() {
	if r.leadership.Swap(nil) != nil {
		r.host.ObserveLeadershipChange()
	}
	r.abandonProposals()
}

// appendToLog writes the entries and the hard state. Raft's responses wait for the fsync and the
// witness: they are the acknowledgements and votes, this replica's own included.
func (r *Replica) appendToLog(hardState *raftpb.HardState, message *raftpb.Message) {
	r.quorumReads.touches.recordEntries(message.Entries)
	state := r.log.HardState()
	if !raft.IsEmptyHardState(hardState) {
		state = toHardState(hardState)
	}
	type delivery struct {
		remote  *peer.Peer
		message *wire.PeerMessage
	}
	var local []durableResponse
	var deliveries []delivery
	for _, response := range message.Responses {
		// A granted pre-vote promises nothing. After a slow fsync, two candidates would get theirs at once and split the vote.
		isPreVoteGrant := response.GetType() == raftpb.MsgPreVoteResp && !response.GetReject()
		if isPreVoteGrant && response.GetTo() != r.ID {
			r.sendRaftMessage(response)
		} else if isPreVoteGrant || response.GetType() == raftpb.MsgStorageAppendResp {
			// The latter tells Raft only that the entries can be read from the log, which holds before the fsync. A leader
			// can then apply what its followers have committed, and a follower needs no pass after the fsync.
			defer r.step(response)
		} else if response.GetTo() == r.ID {
			local = append(local, durableResponse{r.rawNode, response})
		} else if remote := r.members.getPeer(response.GetTo()); remote != nil {
			deliveries = append(deliveries, delivery{remote, encodeRaftMessage(r.ShardID, response)})
		}
	}
	if len(local)+len(deliveries) == 0 {
		r.log.Append(state, message.Entries, nil)
		return
	}
	record := r.buildWitnessRecord(state.Term, message.Entries)
	r.log.Append(state, message.Entries, func() {
		r.witness.storeSynced(record)
		for _, outgoing := range deliveries {
			outgoing.remote.Enqueue(outgoing.message)
		}
		if len(local) > 0 {
			r.addInlineInput(func(waiting *inbox) { waiting.durable = append(waiting.durable, local...) })
		}
	})
}

func (r *Replica) sendRaftMessage(message *raftpb.Message) {
	isDeferred, appliedIndex := r.isCommitNotice(message), r.quorumReads.leaderAppliedIndex.Load()
	if isDeferred || message.GetCommit() > appliedIndex {
		r.scheduleCommitNotices()
	}
	if isDeferred || peer.HasCommitNoticeContext(message.Context) {
		return
	}
	remote, encoded := r.members.getPeer(message.GetTo()), encodeRaftMessage(r.ShardID, message)
	encoded.Raft.LeaderAppliedIndex = appliedIndex
	if r.isLargeProbe(message) {
		encoded.Raft.Entries = nil
	}
	if remote == nil || !canApply(remote, message.Entries) || r.isPausedFollower(remote, message) || !remote.Enqueue(encoded) {
		r.rawNode.ReportUnreachable(message.GetTo())
	}
}

// isLargeProbe reports whether message should be sent without its entries. Raft repeats a probe at every heartbeat
// response, and the copies would take a slow link for minutes. It sends the entries once the empty probe is accepted.
func (r *Replica) isLargeProbe(message *raftpb.Message) bool {
	dataBytes := 0
	for _, entry := range message.Entries {
		dataBytes += len(entry.Data)
	}
	return dataBytes > maxProbeBytes && r.getProgress(message.GetTo()).State == tracker.StateProbe
}

// isCommitNotice reports whether message only tells a follower that writes have committed. No
// client waits for a follower to apply, so the next entry or heartbeat carries that instead. The sender of a
// checksum command does wait for every follower.
func (r *Replica) isCommitNotice(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && !r.leading.isProbing && r.canPropose() &&
		!slices.ContainsFunc(r.proposals.inFlight, func(own *proposal) bool { return own.command.ComputeChecksum })
}

// isPausedFollower reports whether entries are withheld from a follower with a critical disk or
// write pressure. That is done only while the other voters can commit without it.
func (r *Replica) isPausedFollower(remote *peer.Peer, message *raftpb.Message) bool {
	state, current := remote.GetState(), r.leadership.Load()
	if len(message.Entries) == 0 || state.AcceptsEntries() || current == nil || !current.hasQuorum((*peer.State).AcceptsEntries) {
		return false
	}
	if state.Health.Space >= health.SpaceCritical {
		r.sendReplacementSnapshot(remote, message.GetTo())
	}
	return true
}
