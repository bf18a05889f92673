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
