package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kiwave/kvgate/internal/ackstate"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	floorQueryInterval = 100 * time.Millisecond
	// floorRefreshDelay is how long a replica stays below its floor, with every voter live and no
	// leader, before it asks for the floor again.
	floorRefreshDelay = 3 * time.Second
)

// recovery is the state of a replica that does not know its floor: the highest term and log
// position that an earlier incarnation may have promised. Its disk cannot tell, because it may be
// an older copy, so it asks the other voters.
type recovery struct {
	nonce     uint64
	answers   map[uint64]*wire.FloorAnswer
	queriedAt time.Duration
	// ignoresInheritedFloors makes only the responders' own logs count, apart from committed positions.
	ignoresInheritedFloors bool
	// ignoresLostCommits drops the committed positions that no responder's log has reached.
	ignoresLostCommits bool
	// witnessed is the last record of an earlier process on this machine. A repeated recovery has none.
	witnessed ackstate.Record
	// awaitedNodeIDs is for status reports.
	awaitedNodeIDs []uint64
}

func newRecovery() *recovery {
	// A query outside a recovery has nonce 0.
	return &recovery{nonce: max(rand.Uint64(), 1), answers: make(map[uint64]*wire.FloorAnswer), queriedAt: -floorQueryInterval}
}

// tickRecovery asks every known member again, also those that have answered: a later answer may
// show that an unreachable voter has been demoted.
func (r *Replica) tickRecovery() error {
	if err := r.finishRecoveryIfCovered(); err != nil || r.recovery == nil {
		return err
	}
	r.scheduleTick(floorQueryInterval)
	if r.now-r.recovery.queriedAt < floorQueryInterval/4 {
		return nil
	}
	r.recovery.queriedAt = r.now
	for replicaID := range r.members.nodeIDs {
		r.members.sendFloorQuery(replicaID, r.recovery.nonce)
	}
	return nil
}

// learnPendingVoters omits learners. A query creates the replica that it names, and if the entry that
// adds a learner never commits, no descriptor can ever prove that replica's removal. The addition of
// every voter has committed.
func (m *memberView) learnPendingVoters(pending []*wire.ShardDescriptor) {
	for _, descriptor := range pending {
		for _, member := range descriptor.Replicas {
			if member.IsVoter() {
				m.nodeIDs[member.Id] = member.NodeId
			}
		}
	}
}

func (m *memberView) sendFloorQuery(replicaID, nonce uint64) {
	if remote := m.getPeer(replicaID); remote != nil {
		remote.Enqueue(&wire.PeerMessage{
			ShardId: m.own.ShardID, FromReplicaId: m.own.ID, ToReplicaId: replicaID, FloorQuery: &wire.FloorQuery{Nonce: nonce},
		})
	}
}

// answerFloorQuery replies once the described log is durable. A floor that named an entry which
// the responder then lost in a power failure could never be reached.
func (r *Replica) answerFloorQuery(query peer.Message) error {
	if err := r.handleReady(); err != nil || r.isDestroyed() {
		return err
	}
	answer, err := r.buildFloorAnswer()
	if err != nil {
		return err
	}
	answer.Nonce, answer.FirstWitnessGeneration = query.FloorQuery.Nonce, query.Sender.GetState().Witness.FirstGeneration
	reply := query.BuildReply(&wire.PeerMessage{FloorAnswer: answer})
	remote := r.config.Peers.Get(query.Sender.ID)
	r.log.Append(r.log.HardState(), nil, func() { remote.Enqueue(reply) })
	if r.leadership.Load() != nil {
		r.leading.heartbeats.NeedsHeartbeat = true
		r.scheduleTick(0)
	}
	return nil
}

func (r *Replica) buildFloorAnswer() (*wire.FloorAnswer, error) {
	committed, pending, err := r.listDescriptors()
	logFloor := r.getLogPosition(r.getLastIndex())
	return &wire.FloorAnswer{
		Floor:          mergeFloors(logFloor, r.floor),
		LogFloor:       logFloor,
		CommittedFloor: mergeFloors(r.getLogPosition(r.log.HardState().Commit), r.committedFloor),
		Committed:      committed,
		Pending:        pending,
	}, err
}

func (r *Replica) receiveFloorAnswer(message peer.Message) error {
	answer := message.FloorAnswer
	if answer.Committed.ProvesRemoval(r.ID) {
		return r.destroyIfRemoved(answer.Committed)
	}
	if r.recovery == nil {
		return r.adoptCommitIndex(answer.CommittedFloor)
	}
	if answer.Nonce != r.recovery.nonce {
		return nil
	}
	if r.recovery.ignoresInheritedFloors {
		answer.Floor = answer.LogFloor
	}
	if r.recovery.ignoresLostCommits && isLogBefore(answer.LogFloor, answer.CommittedFloor) {
		// The responder's committed position may have come from a lost node too.
		answer.CommittedFloor = nil
	}
	r.recovery.answers[message.FromReplicaId] = answer
	knownCount := len(r.members.nodeIDs)
	r.members.learnReplicas(answer.Committed)
	r.members.learnPendingVoters(answer.Pending)
	if len(r.members.nodeIDs) > knownCount {
		r.scheduleTick(0)
	}
	return r.finishRecoveryIfCovered()
}

// queryCommitIndex asks the other replicas, while there is no leader, whether a configuration change
// in the log is committed. The only replica whose log reaches the floor may not know that it is a
// voter, or may need a vote under a configuration that has been replaced.
func (r *Replica) queryCommitIndex() error {
	_, pending, err := r.listDescriptors()
	r.members.learnPendingVoters(pending)
	if len(pending) > 0 {
		for replicaID := range r.members.nodeIDs {
			r.members.sendFloorQuery(replicaID, 0)
		}
	}
	return err
}

// adoptCommitIndex commits the log up to a position that another replica has committed. That fact
// never expires, so it needs no nonce.
func (r *Replica) adoptCommitIndex(committed *wire.MinLogPosition) error {
	if err := r.handleReady(); err != nil || r.rawNode == nil || r.status.Lead != raft.None {
		return err
	}
	state, index := r.log.HardState(), committed.GetLogIndex()
	if index > state.Commit && index <= r.getLastIndex() && r.getLogPosition(index).LogTerm == committed.LogTerm {
		state.Commit = index
		r.log.Append(state, nil, nil)
		r.startRaft()
	}
	return nil
}

func (r *Replica) finishRecoveryIfCovered() error {
	own, err := r.buildFloorAnswer()
	if err != nil {
		return err
	}
	r.members.learnReplicas(own.Committed)
	r.members.learnPendingVoters(own.Pending)
	r.recovery.answers[r.ID] = own
	evidence := floorEvidence{selfID: r.ID, answers: r.recovery.answers, isLost: func(member *wire.Replica) bool {
		return slices.Contains(r.lostNodeIDs, member.NodeId)
	}}
	witnessedFloor := r.computeWitnessedFloor(evidence)
	floor := witnessedFloor
	if floor == nil {
		floor = evidence.computeFloor()
	}
	if evidence.getCommitted().FindReplica(r.ID).GetFirstIncarnation() == r.config.Incarnation {
		// The replica is younger than this process, so no earlier incarnation has promised anything as that replica.
		floor = &wire.MinLogPosition{Term: bootstrapTerm}
	}
	if floor == nil {
		var awaited []uint64
		for _, member := range evidence.listMissing() {
			awaited = append(awaited, member.NodeId)
		}
		slices.Sort(awaited)
		r.recovery.awaitedNodeIDs = slices.Compact(awaited)
		return nil
	}

	// An earlier incarnation may have voted in the floor's term, so that vote counts as used. The
	// record precedes every vote and acknowledgement in the log's order.
	state := r.log.HardState()
	if floor.Term > state.Term || state.Vote == 0 {
		state.Term, state.Vote = max(floor.Term, state.Term), r.ID
		r.log.Append(state, nil, nil)
	}
	for _, answer := range r.recovery.answers {
		r.committedFloor = mergeFloors(r.committedFloor, answer.CommittedFloor)
	}
	r.committedFloor, r.isFloorWitnessed = mergeFloors(r.committedFloor, witnessedFloor), floor == witnessedFloor
	r.recovery, r.floor = nil, floor
	r.updateWitness()
	r.startRaft()
	// The next tick ends the backoff of campaigns that an earlier floor prevented.
	r.following.campaigns.SetLiveQuorum(false)
	r.scheduleTick(0)
	return r.receiveDeferredPreVote()
}

// isBelowFloor reports whether the log may lack entries that an earlier incarnation acknowledged.
func (r *Replica) isBelowFloor() bool {
	if r.floor != nil && !isLogBefore(r.getLogPosition(r.getLastIndex()), r.floor) {
		r.floor, r.committedFloor = nil, nil
		r.isReportOutdated = true
	}
	return r.floor != nil
}

// listUnreachableNodeIDs returns the nodes of the other known replicas that are not live.
func (r *Replica) listUnreachableNodeIDs() []uint64 {
	var nodeIDs []uint64
	for replicaID := range r.members.nodeIDs {
		if remote := r.members.getPeer(replicaID); remote != nil && !remote.IsLive() && !slices.Contains(r.lostNodeIDs, remote.ID) {
			nodeIDs = append(nodeIDs, remote.ID)
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// trustSurvivors is the operator's way out when the floor depends on a replica that will never
// return: recovery starts again without the lost nodes and without the floor that they gave.
func (r *Replica) trustSurvivors(request *wire.TrustSurvivors) *wire.AdminResponse {
	if failure := r.checkGeneration(request.Generation); failure != nil {
		return failure
	}
	r.logger.Warn("operator trusts the surviving disks", "lost_node_count", len(request.LostNodeIds), "generation", request.Generation)
	if r.recovery != nil || r.isBelowFloor() {
		r.restartRecovery()
		r.recovery.ignoresLostCommits, r.committedFloor = true, nil
	}
	r.lostNodeIDs = slices.Clone(request.LostNodeIds)
	r.raiseTerm(request.Generation)
	// The tick ends the backoff of the campaigns that the wait made fail.
	r.following.campaigns.SetLiveQuorum(false)
	r.scheduleTick(0)
	r.publishReport()
	return &wire.AdminResponse{}
}

// refreshUnreachedFloor restarts recovery if the floor seems to prevent every election, and reports
// whether it did. A floor can name uncommitted entries whose only copy a rollback has since removed.
// Positions known to be committed stay in the floor, so a shard that lost those still waits.
func (r *Replica) refreshUnreachedFloor() bool {
	isUnreachableVoter := func(member *wire.Replica) bool { return member.IsVoter() && !r.members.isReplicaLive(member) }
	switch {
	case !r.isBelowFloor() || slices.ContainsFunc(r.GetDescriptor().GetReplicas(), isUnreachableVoter):
		r.following.floorRefreshAt = 0
	case r.following.floorRefreshAt == 0:
		r.following.floorRefreshAt = r.now + floorRefreshDelay
	case r.now >= r.following.floorRefreshAt:
		r.logger.Warn("floor is unreached although every voter is live; asking again", "floor", r.floor)
		r.following.floorRefreshAt = 0
		r.restartRecovery()
		return true
	}
	return false
}

func (r *Replica) restartRecovery() {
	r.rawNode, r.floor, r.recovery = nil, nil, newRecovery()
	r.recovery.ignoresInheritedFloors = true
	r.term.Store(0)
	r.status.Lead = 0
	r.scheduleTick(0)
}
