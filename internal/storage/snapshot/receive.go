package snapshot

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

// storeErrorDuration is how long a file system error is reported. The retries of the senders renew it.
const storeErrorDuration = 30 * time.Second

// maxAssembledBytes is the limit of a chunk that is sent in one message.
const maxAssembledBytes = transport.MaxMessageBytes

var errMisaddressed = errors.New("it is addressed to another node")

// HandleChunk passes the chunk to its transfer's goroutine and returns that one's verdict.
func (t *Transfers) HandleChunk(call *transport.Call, chunk *wire.SnapshotChunk) *wire.AdminResponse {
	t.config.Peers.CloseIfMisrouted(call, chunk.Envelope.GetToNodeId())
	incoming := incomingChunk{chunk, make(chan error, 1)}
	err := errMisaddressed
	if t.config.Peers.IsAddressedHere(chunk.Envelope) {
		err = t.routeChunk(incoming, call.Context().Done())
	}
	if err == nil {
		select {
		case err = <-incoming.result:
		case <-call.Context().Done():
			err = call.Context().Err()
		case <-t.config.Scope.Done():
			err = lifecycle.ErrClosed
		}
	}
	if err != nil {
		code := wire.CodeUnavailable
		if errors.Is(err, errNoFreeSlot) {
			code = wire.CodeOverloaded
		}
		return wire.NewAdminFailure(code, "snapshot transfer_id=%016x: %v", chunk.TransferId, err)
	}
	return &wire.AdminResponse{SnapshotWindow: maxWindowCount}
}

// runIncomingTransfer receives the chunks of transfer, and installs them.
func (t *Transfers) runIncomingTransfer(transfer *incomingTransfer) {
	// After the installation err is nil, which also answers a repetition of the last message.
	var err error
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.endIncomingLocked(transfer, err)
	}()
	first := transfer.first
	var receiver *kv.SnapshotReceiver
	err = t.runDiskStep(func() (err error) {
		receiver, err = t.config.Store.NewSnapshotReceiver(first.State)
		return err
	})
	if err != nil {
		if !errors.Is(err, kv.ErrRangeConflict) && t.GetStoreError() == "" {
			t.config.Logger.Warn("cannot receive a snapshot", "error", err)
		}
		t.observeReceiveError(err)
		return
	}
	// Abort closes, and so syncs, the open table.
	defer func() { _ = t.runDiskStep(func() error { receiver.Abort(); return nil }) }()
	writeData := func(data []byte) error {
		if err := WaitForBytes(t.config.Scope.Context(), t.selectIncomingLimiter(transfer), len(data)); err != nil {
			return err
		}
		transfer.writtenBytes += int64(len(data))
		return t.runDiskStep(func() error { return receiver.Write(data) })
	}
	transfer.isNewReplica = !t.host.HasShardData(first.State.Shard.ShardId)
	// parts has the data of the continued messages since the last complete chunk.
	var parts []byte
	for sequence := uint64(0); ; sequence++ {
		var chunk incomingChunk
		if chunk, err = t.waitForChunk(transfer, sequence); err != nil {
			return
		}
		switch err = t.checkSpace(transfer, len(parts)+len(chunk.Data)); {
		case err != nil:
		case chunk.Last:
			if err = t.runDiskStep(receiver.Finish); err == nil {
				err = t.host.InstallSnapshot(first, receiver)
			}
		case len(parts) == 0 && !chunk.Continued:
			err = writeData(chunk.Data)
		case len(parts)+len(chunk.Data) > maxAssembledBytes:
			err = fmt.Errorf("the parts of a chunk exceed max_bytes=%d", maxAssembledBytes)
		case chunk.Continued:
			parts = append(parts, chunk.Data...)
		default:
			err, parts = writeData(append(parts, chunk.Data...)), nil
		}
		// A bad chunk or a full disk ends only the transfer. A failing disk would fail every retry too,
		// and a node without other replicas has no other write that would stop it.
		if errors.Is(err, syscall.EIO) {
			t.config.Scope.Fail(err)
		}
		if err != nil || chunk.Last {
			t.observeReceiveError(err)
		}
		chunk.result <- err
		if err != nil || chunk.Last {
			return
		}
	}
}

// runDiskStep counts step in overdueStepCount from chunkTimeout on, when its sender has given up. The node's stall
// detection does not cover a snapshot's files, and the senders' retries would take every slot and then seem only queued.
func (t *Transfers) runDiskStep(step func() error) error {
	timer := time.AfterFunc(chunkTimeout, func() { t.overdueStepCount.Add(1) })
	err := step()
	if !timer.Stop() {
		t.overdueStepCount.Add(-1)
	}
	return err
}

// observeReceiveError takes the result of an incoming transfer, which is nil for an installed snapshot.
func (t *Transfers) observeReceiveError(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil {
		t.storeError = ""
	} else if errno, found := errors.AsType[syscall.Errno](err); found {
		t.storeError, t.storeErrorAt = errno.Error(), time.Now()
	}
}

// GetStoreError returns the file system error of a recent incoming snapshot, or "" if there is none or a later one was installed.
// A write that hangs counts as an error until it ends.
func (t *Transfers) GetStoreError() string {
	if t.overdueStepCount.Load() > 0 {
		return fmt.Sprintf("a write has not finished within timeout=%s", chunkTimeout)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.storeErrorAt) >= storeErrorDuration {
		return ""
	}
	return t.storeError
}
