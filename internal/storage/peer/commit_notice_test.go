package peer

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestHeartbeatCarriesCommitNoticesOnlyToPeerThatReadsThem(t *testing.T) {
	runWithPeer(t, func(t *testing.T, f *fixture) {
		for _, expectedCount := range []int64{0, maxCommitNotices, 0} {
			f.acceptsCommitNotices.Store(expectedCount > 0)
			f.runTicks(time.Second)
			time.Sleep(10 * time.Millisecond)
			var enqueuedCount int64
			for range 2 * maxCommitNotices {
				if f.remote.EnqueueCommitNotice(&wire.CommitNotice{ShardId: 1}) {
					enqueuedCount++
				}
			}
			f.runTicks(time.Second)
			if receivedCount := f.commitNoticeCount.Swap(0); enqueuedCount != expectedCount || receivedCount != expectedCount {
				t.Errorf("enqueued_count=%d, received_count=%d, expected %d", enqueuedCount, receivedCount, expectedCount)
			}
		}
	})
}
