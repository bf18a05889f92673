package storage

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

type incomingChunk struct {
	*wire.SnapshotChunk
	// result has capacity 1.
	result chan error
	// disconnected is closed with the connection that carried the chunk.
	disconnected <-chan struct{}
}

// handleSnapshotChunk passes the chunk to its transfer's goroutine and returns that one's verdict.
func (n *Node) handleSnapshotChunk(call *transport.Call, chunk *wire.SnapshotChunk) *wire.AdminResponse {
	n.peers.CloseIfMisrouted(call, chunk.Envelope.GetToNodeId())
	incoming := incomingChunk{chunk, make(chan error, 1), call.Context().Done()}
	err := n.routeSnapshotChunk(incoming)
	if err == nil {
		select {
		case err = <-incoming.result:
		case <-call.Context().Done():
			err = call.Context().Err()
		case <-n.scope.Done():
			err = lifecycle.ErrClosed
		}
	}
	if err != nil {
		return wire.NewAdminFailure(wire.CodeUnavailable, "snapshot transfer_id=%016x: %v", chunk.TransferId, err)
	}
	return &wire.AdminResponse{}
}

func (n *Node) routeSnapshotChunk(chunk incomingChunk) error {
	if !n.peers.IsAddressedHere(chunk.Envelope) {
		return errors.New("it is addressed to another node")
	}
	transfers := n.snapshots
	transfers.mutex.Lock()
	defer transfers.mutex.Unlock()
	chunks := transfers.incoming[chunk.TransferId]
	if chunks == nil {
		if chunk.State.GetShard().GetHashRange() == nil {
			return errors.New("the transfer has ended")
		}
		if len(transfers.incoming) >= maxIncomingSnapshots {
			return fmt.Errorf("%d transfers are in progress", maxIncomingSnapshots)
		}
		chunks = make(chan incomingChunk, 1)
		transfers.incoming[chunk.TransferId] = chunks
		n.scope.Spawn(func() { n.runSnapshotTransfer(chunk.SnapshotChunk, chunks) })
	}
	select {
	case chunks <- chunk:
		return nil
	default:
		return errors.New("the previous chunk is unanswered")
	}
}

// runSnapshotTransfer receives the chunks that start with first, and installs them.
func (n *Node) runSnapshotTransfer(first *wire.SnapshotChunk, chunks <-chan incomingChunk) {
	defer func() {
		n.snapshots.mutex.Lock()
		defer n.snapshots.mutex.Unlock()
		delete(n.snapshots.incoming, first.TransferId)
		if len(chunks) > 0 {
			(<-chunks).result <- errors.New("the transfer has ended")
		}
	}()
	receiver, err := n.store.NewSnapshotReceiver(first.State)
	if err != nil {
		if !errors.Is(err, kv.ErrRangeConflict) {
			n.logger.Warn("cannot receive a snapshot", "error", err)
		}
		(<-chunks).result <- err
		return
	}
	defer receiver.Abort()
	member := n.replicas.load().byShard[first.State.Shard.ShardId]
	isNewReplica := member == nil || member.shard.Load() == nil
	var chunk incomingChunk
	for sequence := uint64(0); ; sequence++ {
		var isReceived bool
		if chunk, isReceived = n.waitForChunk(chunks, chunk.disconnected, isNewReplica); !isReceived {
			return
		}
		switch err = n.checkSnapshotSpace(len(chunk.Data), isNewReplica); {
		case err != nil:
		case chunk.Sequence != sequence:
			err = fmt.Errorf("sequence=%d, expected %d", chunk.Sequence, sequence)
		case chunk.Last:
			err = n.finishSnapshot(first, receiver)
		default:
			err = receiver.Write(chunk.Data)
		}
		// A bad chunk or a full disk ends only the transfer. A failing disk would fail every retry too,
		// and a node without other replicas has no other write that would stop it.
		if errors.Is(err, syscall.EIO) {
			n.scope.Fail(err)
		}
		chunk.result <- err
		if err != nil || chunk.Last {
			return
		}
	}
}

// waitForChunk returns the next chunk, unless the transfer must give up its slot and its files first.
func (n *Node) waitForChunk(chunks <-chan incomingChunk, disconnected <-chan struct{}, isNewReplica bool) (chunk incomingChunk, isReceived bool) {
	for timeout := time.After(snapshotChunkTimeout); ; {
		select {
		case chunk = <-chunks:
			return chunk, true
		case <-time.After(diskCheckInterval):
			if n.checkSnapshotSpace(0, isNewReplica) == nil {
				continue
			}
		case <-disconnected:
			// The sender starts a new transfer, which needs this one's slot.
		case <-timeout:
		case <-n.scope.Done():
		}
		return chunk, false
	}
}

func (n *Node) finishSnapshot(first *wire.SnapshotChunk, receiver *kv.SnapshotReceiver) error {
	if err := receiver.Finish(); err != nil {
		return err
	}
	descriptor := first.State.Shard
	member, _ := n.resolveReplica(replicaKey{descriptor.ShardId, first.ToReplicaId})
	if member == nil || member.id != first.ToReplicaId || descriptor.FindReplicaOnNode(n.id).GetId() != member.id {
		return fmt.Errorf("replica_id=%d is not on this node", first.ToReplicaId)
	}
	var installErr error
	if err := member.runTask(func() {
		if installErr = member.installSnapshot(first.State, receiver); installErr != nil && !errors.Is(installErr, kv.ErrRangeConflict) {
			n.scope.Fail(installErr)
		}
	}); err != nil {
		return err
	}
	return installErr
}

// installSnapshot replaces the applied state and restarts Raft from it, as a restart would.
func (r *replica) installSnapshot(state *wire.ShardState, receiver *kv.SnapshotReceiver) error {
	if r.isDestroyed() || r.leadership.Load() != nil || state.AppliedIndex <= r.getState().GetAppliedIndex() {
		return nil
	}
	if err := r.applyCommittedSplits(state.Shard); err != nil || r.isDestroyed() {
		return err
	}
	// A quorum read that overlaps the installation has arbitrary results.
	r.quorumReads.touches.touchAll(state.AppliedIndex)
	shard, err := receiver.Install()
	if err != nil {
		return err
	}
	r.replaceShard(shard)
	r.node.metrics.snapshotsInstalled.Inc()
	r.logger.Debug("snapshot installed", "applied_index", state.AppliedIndex)
	return nil
}

func (r *replica) replaceShard(shard *kv.Shard) {
	r.shard.Store(shard)
	r.learnReplicas(r.getDescriptor())
	r.reconcileLog()
	r.node.replicas.update(func(*replicaTable) {})
	if r.rawNode != nil {
		r.updateWitness()
		r.startRaft()
	}
}
