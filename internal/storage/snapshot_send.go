package storage

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxOutgoingSnapshots = 4
	maxIncomingSnapshots = 8
	// snapshotChunkTimeout ends a stalled transfer, on both sides.
	snapshotChunkTimeout = 20 * time.Second
	snapshotRetryDelay   = 250 * time.Millisecond
)

// snapshotTransfers bounds a node's snapshot traffic.
type snapshotTransfers struct {
	outgoingSlots chan struct{}
	pacer         *snapshotPacer

	mutex    sync.Mutex
	incoming map[uint64]chan incomingChunk
}

func newSnapshotTransfers(bytesPerSecond int) *snapshotTransfers {
	return &snapshotTransfers{
		outgoingSlots: make(chan struct{}, maxOutgoingSnapshots),
		pacer:         newSnapshotPacer(bytesPerSecond),
		incoming:      make(map[uint64]chan incomingChunk),
	}
}

func (t *snapshotTransfers) isTransferring() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.outgoingSlots) > 0 || len(t.incoming) > 0
}

// newByteLimiter allows a burst of 100 ms.
func newByteLimiter(bytesPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(max(bytesPerSecond, 1)), max(bytesPerSecond/10, 1))
}

// waitForBytes accepts a byteCount above the limiter's burst.
func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	for ; byteCount > 0; byteCount -= limiter.Burst() {
		if err := limiter.WaitN(ctx, min(byteCount, limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}

// startSnapshot handles Raft's request to send a snapshot. The follower installs it outside Raft,
// since committed state is valid in any term, and then acknowledges the leader's next probe.
func (r *replica) startSnapshot(message *raftpb.Message) {
	followerID, remote, term := message.GetTo(), r.getPeer(message.GetTo()), r.status.GetTerm()
	r.log.Retain(message.Snapshot.GetMetadata().GetIndex())
	r.node.scope.Spawn(func() {
		status := raft.SnapshotFinish
		if err := r.sendSnapshot(remote, followerID, term); err != nil {
			r.logger.Info("snapshot failed", "follower_replica_id", followerID, "error", err)
			status = raft.SnapshotFailure
			r.node.scope.Sleep(snapshotRetryDelay)
		}
		r.enqueueTask(func() {
			if r.isLeaderInTerm(term) {
				r.rawNode.ReportSnapshot(followerID, status)
				r.scheduleTick(0)
			}
		})
	})
}

func (r *replica) isLeaderInTerm(term uint64) bool {
	return r.rawNode != nil && r.status.RaftState == raft.StateLeader && r.status.GetTerm() == term
}

func (r *replica) sendSnapshot(remote *peer.Peer, followerID, term uint64) error {
	node := r.node
	select {
	case node.snapshots.outgoingSlots <- struct{}{}:
		defer func() { <-node.snapshots.outgoingSlots }()
	case <-node.scope.Done():
		return lifecycle.ErrClosed
	}
	var snapshot *kv.Snapshot
	if err := r.runTask(func() {
		if r.isLeaderInTerm(term) && r.getDescriptor().FindReplica(followerID) != nil {
			snapshot = r.shard.Load().NewSnapshot()
		}
	}); err != nil {
		return err
	}
	if snapshot == nil {
		return errors.New("the leader or the configuration changed")
	}
	defer snapshot.Close()
	if err := wire.CheckEntryVersion(snapshot.State().EntryVersion, remote.GetState().MaxEntryVersion); err != nil && remote.IsLive() {
		node.scope.Sleep(idleTickInterval)
		return err
	}

	chunk := &wire.SnapshotChunk{
		Envelope: node.peers.BuildEnvelope(remote.ID), TransferId: newRandomID(), State: snapshot.State(), ToReplicaId: followerID,
	}
	for wasCongested := true; !chunk.Last; chunk.Sequence++ {
		isCongested := node.getHealth().IsCongested || remote.GetState().Health.IsCongested
		// Only the onset counts, so that one congested follower does not slow the transfers to the others.
		if isCongested && !wasCongested {
			node.snapshots.pacer.decreaseRate(time.Now())
		}
		wasCongested = isCongested
		limiter := node.snapshots.pacer.selectLimiter(isCongested)
		data, err := snapshot.NextChunk(computeChunkBytes(limiter))
		if err != nil && !errors.Is(err, io.EOF) {
			node.handleSnapshotReadError(err)
			return err
		}
		chunk.Data, chunk.Last = data, err != nil
		if err := node.sendSnapshotChunk(remote, chunk, limiter); err != nil {
			return err
		}
		node.metrics.snapshotBytes.Add(float64(len(data)))
		chunk.State, chunk.ToReplicaId = nil, 0
	}
	node.metrics.snapshotsSent.Inc()
	return nil
}

func (n *Node) sendSnapshotChunk(remote *peer.Peer, chunk *wire.SnapshotChunk, limiter *rate.Limiter) error {
	channel := remote.GetBulkChannel()
	if channel == nil {
		return errors.New("the follower is unreachable")
	}
	if err := waitForBytes(n.scope.Context(), limiter, len(chunk.Data)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(n.scope.Context(), snapshotChunkTimeout)
	defer cancel()
	response := &wire.AdminResponse{}
	if err := channel.Call(ctx, wire.Method_METHOD_SNAPSHOT, chunk, response); err != nil {
		return err
	}
	return response.Err()
}
