package snapshot

import (
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// versionRetryDelay paces the attempts to send to a node of an earlier release.
	versionRetryDelay = 2 * time.Second
	// reclassificationInterval is how often a queued move checks whether it has become a repair.
	reclassificationInterval = 5 * time.Second
)

// Follower is the recipient of a snapshot.
type Follower struct {
	Peer      *peer.Peer
	ReplicaID uint64
	Progress  *Progress
	// GetDescriptor returns the shard's current one. The transfer ends once that lacks the follower.
	GetDescriptor func() *wire.ShardDescriptor
}

func (f Follower) isMoveTarget() bool { return f.GetDescriptor().IsMoveTarget(f.ReplicaID) }

// Send waits for a free slot, calls takeSnapshot, and sends the result to follower. It
// returns nil once that replica has it or no longer needs it.
func (t *Transfers) Send(follower Follower, takeSnapshot func() (*kv.Snapshot, error)) (err error) {
	remote := follower.Peer
	follower.Progress.isQueued.Store(true)
	defer func() { follower.Progress.isQueued.Store(errors.Is(err, errNoFreeSlot)) }()
	slots, err := t.takeOutgoingSlot(follower)
	if err != nil {
		return err
	}
	defer func() { <-slots }()
	snapshot, err := takeSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := wire.CheckEntryVersion(snapshot.State().EntryVersion, remote.GetState().MaxEntryVersion); err != nil && remote.IsLive() {
		t.config.Scope.Sleep(versionRetryDelay)
		return err
	}
	// Late heartbeats do not end a transfer, which can itself delay them on a slow link.
	channel := remote.GetBulkChannel()
	if channel == nil {
		return errors.New("the follower is unreachable")
	}

	if err := t.sendChunks(follower, channel, snapshot); err != nil {
		return err
	}
	t.config.SentSnapshots.Inc()
	return nil
}

// takeOutgoingSlot returns the channel to which it has added an element. A move becomes a repair if a voter is demoted meanwhile.
func (t *Transfers) takeOutgoingSlot(follower Follower) (slots chan struct{}, err error) {
	for {
		var reclassify <-chan time.Time
		if slots = t.repairSlots; follower.isMoveTarget() {
			slots, reclassify = t.moveSlots, time.After(reclassificationInterval)
		}
		select {
		case slots <- struct{}{}:
			return slots, nil
		case <-reclassify:
		case <-t.config.Scope.Done():
			return nil, lifecycle.ErrClosed
		}
	}
}

func (t *Transfers) sendChunks(follower Follower, channel *transport.Channel, snapshot *kv.Snapshot) (err error) {
	ctx, remote := t.config.Scope.Context(), follower.Peer
	var sentBytes uint64
	window := sendWindow{channel: channel, checkFollower: follower.checkMembership, maxCount: 1, linkBytes: firstChunkBytes}
	window.onAccepted = func(chunk *wire.SnapshotChunk) {
		sentBytes += uint64(len(chunk.Data))
		follower.Progress.observeSentBytes(sentBytes)
		t.config.SentBytes.Add(float64(len(chunk.Data)))
	}
	defer window.cancelCalls()
	defer follower.Progress.attempt.Store(nil)

	envelope, transferID := t.config.Peers.BuildEnvelope(remote.ID), rand.Uint64()
	var unsent []byte
	// The window refers to the latest maxWindowCount chunks at most, so the buffer of the one before is free.
	var buffers [maxWindowCount + 1][]byte
	var chunkCount int
	for sequence, wasCongested := uint64(0), true; ; sequence++ {
		if err := follower.checkMembership(); err != nil {
			return err
		}
		isCongested := t.host.IsCongested() || remote.GetState().Health.IsCongested
		// Only the onset counts, so that one congested follower does not slow the transfers to the others.
		if isCongested && !wasCongested {
			t.pacer.decreaseRate(time.Now())
		}
		wasCongested = isCongested
		limiter := t.pacer.selectLimiter(isCongested || len(t.repairSlots) > 0 && follower.isMoveTarget())
		chunk := &wire.SnapshotChunk{Envelope: envelope, TransferId: transferID, Sequence: sequence}
		if sequence == 0 {
			chunk.State, chunk.ToReplicaId = snapshot.State(), follower.ReplicaID
		}
		if len(unsent) == 0 {
			buffer := &buffers[chunkCount%len(buffers)]
			chunkCount++
			*buffer, err = snapshot.NextChunk(*buffer, computeChunkBytes(limiter))
			if unsent = *buffer; err == nil {
				err = follower.Progress.observePosition(snapshot)
			}
			if chunk.Last = errors.Is(err, io.EOF); err != nil && !chunk.Last {
				t.HandleReadError(err)
				return err
			}
		}
		partBytes, err := window.waitForRoom(ctx, len(unsent))
		if err != nil {
			return err
		}
		chunk.Data, unsent = unsent[:partBytes], unsent[partBytes:]
		chunk.Continued = len(unsent) > 0
		if err := WaitForBytes(ctx, limiter, partBytes); err != nil {
			return err
		}
		t.pacer.windowBytes.Add(int64(partBytes))
		if window.sendMessage(chunk); chunk.Last {
			return window.waitForAll(ctx)
		}
	}
}

func (f Follower) checkMembership() error {
	if f.GetDescriptor().FindReplica(f.ReplicaID) == nil {
		return errors.New("the follower was removed from the shard")
	}
	return nil
}
