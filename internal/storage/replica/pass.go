package replica

import (
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// This file has the loop of a replica: input goes to its mailbox, and one pass at a time processes all of it.

// addInput changes the waiting input, and makes sure that a worker processes it.
func (r *Replica) addInput(add func(*inbox)) {
	if r.mailbox.addInput(add) {
		r.set.scheduler.push(r)
	}
}

// addInlineInput is addInput, but prefers an inline pass. Set.startInlinePasses must follow.
func (r *Replica) addInlineInput(add func(*inbox)) {
	if r.mailbox.addInput(add) {
		r.set.scheduler.pushInline(r)
	}
}

func (r *Replica) enqueueMessage(message peer.Message) {
	r.addInlineInput(func(waiting *inbox) { waiting.tryAddMessage(message, &r.set.inboxBytes) })
}

// EnqueueWrite adds write to the next proposal, or refuses it if the replica does not lead.
func (r *Replica) EnqueueWrite(write *Write) {
	write.sizeBytes = write.Request.SizeVT()
	r.addInlineInput(func(waiting *inbox) { waiting.writes = append(waiting.writes, write) })
	r.set.startInlinePasses()
}

func (r *Replica) enqueueTick() {
	r.addInput(func(waiting *inbox) { waiting.tick = true })
}

// enqueueTask runs task on the replica's worker, also if the replica is destroyed by then.
func (r *Replica) enqueueTask(task func()) {
	r.addInput(func(waiting *inbox) { waiting.tasks = append(waiting.tasks, task) })
}

// runTask runs task on the replica's worker and waits for it. If the node stops before the task
// starts, it returns an error and the task never runs.
func (r *Replica) runTask(task func()) error {
	var claimed atomic.Bool
	done := make(chan struct{})
	r.enqueueTask(func() {
		defer close(done)
		if !claimed.Swap(true) {
			task()
		}
	})
	select {
	case <-done:
	case <-r.config.Scope.Done():
		if !claimed.Swap(true) {
			return lifecycle.ErrClosed
		}
		<-done
	}
	return nil
}

// processInbox handles everything that is waiting, so that one pass makes one proposal, one log
// record and one state machine batch. The caller of an inline pass flushes the peers.
func (r *Replica) processInbox(isInline bool) {
	if !r.mailbox.takeInput(&r.input, func(waiting *inbox) bool { return !isInline || r.canProcessInline(waiting) }) {
		r.set.scheduler.push(r)
		return
	}
	if err := r.processInput(&r.input, isInline); err != nil {
		r.config.Scope.Fail(err)
		return
	}
	isTick := r.input.tick
	r.input.release(&r.set.inboxBytes)
	r.slice = nil
	if !isInline {
		r.config.Peers.Flush()
	}
	hasWork := r.mailbox.finishPass(func() bool {
		r.queueDeferred(isTick)
		return isInline && r.isApplyDue()
	})
	if hasWork {
		r.set.scheduler.push(r)
	}
}

func (r *Replica) processInput(input *inbox, isInline bool) (err error) {
	defer recoverLogFailure(&err)
	r.now = r.config.Scope.GetUptime()
	if err := r.replayCommitted(); err != nil {
		return err
	}
	for _, response := range input.durable {
		if response.rawNode == r.rawNode {
			r.step(response.message)
		}
	}
	for _, message := range input.messages {
		if err := r.receiveMessage(message); err != nil {
			return err
		}
	}
	for _, task := range input.tasks {
		// A task sees the effects of all earlier input.
		if err := r.handleReady(); err != nil {
			return err
		}
		task()
	}
	r.proposals.enqueue(input.writes, r.config.MaxEntryBytes)
	mode := applyDue
	if isInline {
		mode = applyNone
	} else if input.tick && (!r.followsLeader() || !r.isLeaderLive()) {
		mode = applyAll
	}
	if err := r.advanceRaft(mode); err != nil {
		return err
	}
	if input.tick {
		r.nextTickAt.Store(math.MaxInt64)
		if err := r.tick(); err != nil {
			return err
		}
	}
	if input.tick || r.isReportOutdated {
		r.publishReport()
	}
	return nil
}

// scheduleTick makes the replica tick no later than after delay.
func (r *Replica) scheduleTick(delay time.Duration) {
	if dueAt := int64(r.now + delay); dueAt < r.nextTickAt.Load() {
		r.nextTickAt.Store(dueAt)
	}
}

func (r *Replica) tick() error {
	switch {
	case r.isDestroyed():
		return nil
	case r.recovery != nil:
		return r.tickRecovery()
	case r.status.RaftState == raft.StateLeader:
		r.tickLeader()
	default:
		if err := r.tickFollower(); err != nil {
			return err
		}
	}
	return r.advanceRaft(applyDue)
}

func (r *Replica) receiveMessage(message peer.Message) error {
	// The incarnation is checked again here: a message that was queued before the sender restarted
	// must not take effect after the answer to the new incarnation's floor query.
	if r.isDestroyed() || message.Sender.GetState().Incarnation != message.Incarnation {
		return nil
	}
	r.members.nodeIDs[message.FromReplicaId] = message.Sender.ID
	descriptor := r.GetDescriptor()
	switch {
	case message.ToReplicaId > r.ID:
		// This replica has been replaced on this node. The sender replies with the proof.
		r.members.sendFloorQuery(message.FromReplicaId, 0)
	case message.ToReplicaId < r.ID:
	case message.RemovalProof != nil:
		return r.destroyIfRemoved(message.RemovalProof)
	case descriptor.ProvesRemoval(message.FromReplicaId) && message.FloorAnswer == nil:
		r.config.Peers.Get(message.Sender.ID).Enqueue(message.BuildReply(&wire.PeerMessage{RemovalProof: descriptor}))
	case message.FloorQuery != nil:
		return r.answerFloorQuery(message)
	case message.FloorAnswer != nil:
		return r.receiveFloorAnswer(message)
	case r.recovery != nil:
		r.scheduleTick(floorQueryInterval)
		// The candidate would repeat its pre-vote only after its backoff.
		if message.Raft.GetType() == int32(raftpb.MsgPreVote) {
			deferred := message // Only this case allocates.
			r.following.deferredPreVote = &deferred
		}
	case message.Raft != nil:
		return r.receiveRaftMessage(message)
	}
	return nil
}

// step ignores Raft's errors, which are all about messages that are safe to drop.
func (r *Replica) step(message *raftpb.Message) {
	_ = r.rawNode.Step(message)
}
