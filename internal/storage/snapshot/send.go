package snapshot

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// versionRetryDelay paces the attempts to send to a node of an earlier release.
const versionRetryDelay = 2 * time.Second

// Send waits for a free slot, calls takeSnapshot, and sends the result to the replica followerID on remote. It
// returns nil once that replica has it or no longer needs it.
func (t *Transfers) Send(remote *peer.Peer, followerID uint64, takeSnapshot func() (*kv.Snapshot, error)) error {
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

	chunk := &wire.SnapshotChunk{
		Envelope: t.config.Peers.BuildEnvelope(remote.ID), TransferId: rand.Uint64(), State: snapshot.State(), ToReplicaId: followerID,
	}
	for wasCongested := true; !chunk.Last; chunk.Sequence++ {
		isCongested := t.host.IsCongested() || remote.GetState().Health.IsCongested
		// Only the onset counts, so that one congested follower does not slow the transfers to the others.
		if isCongested && !wasCongested {
			t.pacer.decreaseRate(time.Now())
		}
		wasCongested = isCongested
		limiter := t.pacer.selectLimiter(isCongested)
		data, err := snapshot.NextChunk(computeChunkBytes(limiter))
		if err != nil && !errors.Is(err, io.EOF) {
			t.HandleReadError(err)
			return err
		}
		chunk.Data, chunk.Last = data, err != nil
		if err := t.sendChunk(remote, chunk, limiter); err != nil {
			return err
		}
		t.config.SentBytes.Add(float64(len(data)))
		chunk.State, chunk.ToReplicaId = nil, 0
	}
	t.config.SentSnapshots.Inc()
	return nil
}

func (t *Transfers) sendChunk(remote *peer.Peer, chunk *wire.SnapshotChunk, limiter *rate.Limiter) error {
	channel := remote.GetBulkChannel()
	if channel == nil {
		return errors.New("the follower is unreachable")
	}
	if err := WaitForBytes(t.config.Scope.Context(), limiter, len(chunk.Data)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.config.Scope.Context(), chunkTimeout)
	defer cancel()
	response := &wire.AdminResponse{}
	if err := channel.Call(ctx, wire.Method_METHOD_SNAPSHOT, chunk, response); err != nil {
		return err
	}
	return response.Err()
}
