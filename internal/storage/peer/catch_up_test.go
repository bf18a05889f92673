package peer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestCatchUpReadsWaitForSlotsAndUnsentMessages(t *testing.T) {
	runWithPeer(t, func(t *testing.T, f *fixture) {
		var startedCount atomic.Int32
		finished := make(chan struct{})
		requireStartedCount := func(expectedCount int32) {
			t.Helper()
			f.runTicks(100 * time.Millisecond)
			if synctest.Wait(); startedCount.Load() != expectedCount {
				t.Errorf("started_count=%d, expected %d", startedCount.Load(), expectedCount)
			}
		}
		// Without Flush, it stays in the outbox.
		f.remote.Enqueue(&wire.PeerMessage{Raft: &wire.RaftMessage{Entries: []*wire.LogEntry{{Data: make([]byte, maxCatchUpUnsentBytes)}}}})
		for range 3 * maxCatchUpReadCount {
			go f.remote.RunCatchUpRead(func() {
				startedCount.Add(1)
				<-finished
			})
		}
		time.Sleep(2 * catchUpPollInterval)
		if startedCount.Load() != 0 {
			t.Errorf("started_count=%d behind a full outbox, expected 0", startedCount.Load())
		}
		f.set.Flush()
		requireStartedCount(maxCatchUpReadCount)
		close(finished)
		requireStartedCount(3 * maxCatchUpReadCount)
	})
}

func TestCatchUpReadWaitsForTheBacklogOfTheConnection(t *testing.T) {
	runWithPeer(t, func(t *testing.T, f *fixture) {
		f.network.Block("local", "remote")
		// The socket's buffer takes a part.
		for range 2 {
			f.remote.Enqueue(&wire.PeerMessage{Raft: &wire.RaftMessage{Entries: []*wire.LogEntry{{Data: make([]byte, maxCatchUpUnsentBytes)}}}})
			f.set.Flush()
			synctest.Wait()
		}
		var isStarted atomic.Bool
		go f.remote.RunCatchUpRead(func() { isStarted.Store(true) })
		if time.Sleep(2 * catchUpPollInterval); isStarted.Load() {
			t.Error("the read started behind a blocked connection")
		}
		f.network.Unblock("local", "remote")
		if f.runTicks(100 * time.Millisecond); !isStarted.Load() {
			t.Error("the read did not start after the connection had drained")
		}
	})
}
