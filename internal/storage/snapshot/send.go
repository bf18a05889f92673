package snapshot

import (
	"context"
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

// versionRetryDelay paces the attempts to send to a node of an earlier release.
const versionRetryDelay = 2 * time.Second

// Follower is the recipient of a snapshot.
type Follower struct {
	Peer      *peer.Peer
	ReplicaID uint64
	Progress  *Progress
	// IsMember ends the transfer by returning false.
	IsMember func() bool
}

// Send waits for a free slot, calls takeSnapshot, and sends the result to follower. It
// returns nil once that replica has it or no longer needs it.
func (t *Transfers) Send(follower Follower, takeSnapshot func() (*kv.Snapshot, error)) (err error) {
	remote := follower.Peer
	follower.Progress.isQueued.Store(true)
	defer func() { follower.Progress.isQueued.Store(errors.Is(err, errNoFreeSlot)) }()
	select {
	case t.outgoingSlots <- struct{}{}:
		defer func() { <-t.outgoingSlots }()
	case <-t.config.Scope.Done():
		return lifecycle.ErrClosed
	}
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

	sentBytes, linkChunkBytes := uint64(0), firstChunkBytes
	chunk := &wire.SnapshotChunk{
		Envelope: t.config.Peers.BuildEnvelope(remote.ID), TransferId: rand.Uint64(), State: snapshot.State(), ToReplicaId: follower.ReplicaID,
	}
	var unsent []byte
	for wasCongested := true; !chunk.Last; chunk.Sequence++ {
		if !follower.IsMember() {
			return errors.New("the follower was removed from the shard")
		}
		isCongested := t.host.IsCongested() || remote.GetState().Health.IsCongested
		// Only the onset counts, so that one congested follower does not slow the transfers to the others.
		if isCongested && !wasCongested {
			t.pacer.decreaseRate(time.Now())
		}
		wasCongested = isCongested
		limiter := t.pacer.selectLimiter(isCongested)
		if len(unsent) == 0 {
			unsent, err = snapshot.NextChunk(computeChunkBytes(limiter))
			if chunk.Last = errors.Is(err, io.EOF); err != nil && !chunk.Last {
				t.HandleReadError(err)
				return err
			}
		}
		partBytes := min(len(unsent), linkChunkBytes)
		chunk.Data, unsent = unsent[:partBytes], unsent[partBytes:]
		chunk.Continued = len(unsent) > 0
		if err := WaitForBytes(t.config.Scope.Context(), limiter, partBytes); err != nil {
			return err
		}
		t.pacer.windowBytes.Add(int64(partBytes))
		sentAt := time.Now()
		if err := t.sendChunk(channel, chunk); err != nil {
			return err
		}
		linkChunkBytes = updateLinkChunkBytes(linkChunkBytes, partBytes, time.Since(sentAt))
		sentBytes += uint64(partBytes)
		follower.Progress.observeSentBytes(sentBytes)
		t.config.SentBytes.Add(float64(partBytes))
		chunk.State, chunk.ToReplicaId = nil, 0
	}
	t.config.SentSnapshots.Inc()
	return nil
}

func (t *Transfers) sendChunk(channel *transport.Channel, chunk *wire.SnapshotChunk) error {
	ctx, cancel := context.WithTimeout(t.config.Scope.Context(), chunkTimeout)
	defer cancel()
	response := &wire.AdminResponse{}
	if err := channel.Call(ctx, wire.Method_METHOD_SNAPSHOT, chunk, response); err != nil {
		return err
	}
	if response.Code == wire.CodeOverloaded {
		return errNoFreeSlot
	}
	return response.Err()
}
