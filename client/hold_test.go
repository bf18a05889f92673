package client_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

// A round trip takes 1 ms more than the service time.
const (
	readServiceTime = 3 * time.Millisecond
	readLatency     = readServiceTime + time.Millisecond
	// writeServiceTime ends a write while the third frame of reads is unanswered.
	writeServiceTime = 9 * time.Millisecond
)

// useOneProcessor makes a yield run every runnable goroutine, so that concurrent calls always share a frame.
func useOneProcessor(t *testing.T) {
	runtime.GOMAXPROCS(1)
	t.Cleanup(runtime.SetDefaultGOMAXPROCS)
}

// runReadsBesideWrite runs an action of readerCount goroutines that make 10 reads, and one that makes a write and 5 reads.
// It returns the number of frames, and the latency of the read after the write.
func runReadsBesideWrite(t *testing.T, readerCount int, thirdReadDelay time.Duration) (frameCount uint64, latency time.Duration) {
	useOneProcessor(t)
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		trainLatency(t, cluster, db, readServiceTime)
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			switch {
			case received.Operations[0].IsWrite():
				time.Sleep(writeServiceTime)
			case string(received.Operations[0].PartitionKey) == newKey(2).Partition:
				time.Sleep(readServiceTime + thirdReadDelay)
			default:
				time.Sleep(readServiceTime)
			}
			return cluster.store.execute(received.Request)
		})
		// The first call of an action leaves alone, until the action has shown that it makes concurrent calls.
		ctx := client.WithAction(t.Context())
		runConcurrently(2, func(index int) { _, _ = db.Get(ctx, newKey(index)) })
		framesBefore := db.Stats().Frames
		readKeys := func(indexes ...int) {
			for _, index := range indexes {
				_, err := db.Get(ctx, newKey(index))
				expectError(t, err, client.ErrNotFound)
			}
		}
		runConcurrently(readerCount+1, func(index int) {
			if index < readerCount {
				readKeys(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
				return
			}
			_, err := db.Put(ctx, newKey(100), nil)
			requireNoError(t, err)
			startedAt := time.Now()
			readKeys(10)
			latency = time.Since(startedAt)
			readKeys(11, 12, 13, 14)
		})
		frameCount = db.Stats().Frames - framesBefore
	})
	return frameCount, latency
}

func TestReadsAfterAWriteRejoinTheLargerFrames(t *testing.T) {
	frameCount, _ := runReadsBesideWrite(t, 20, 0)
	// The reads after the write would add 5 frames.
	if maxCount := uint64(10 + 1); frameCount > maxCount {
		t.Errorf("frame_count=%d, expected at most %d", frameCount, maxCount)
	}
}

func TestReadAfterAWriteWaitsOnlyForALargerFrame(t *testing.T) {
	_, latency := runReadsBesideWrite(t, 1, 0)
	expectEqual(t, "latency", latency, readLatency)
}

func TestReadAfterAWriteWaitsAtMostOneMeanRoundTrip(t *testing.T) {
	if _, latency := runReadsBesideWrite(t, 20, 100*time.Millisecond); latency <= readLatency || latency > 2*readLatency {
		t.Errorf("latency=%s beside a slow frame, expected over one round trip of %s and at most two", latency, readLatency)
	}
}

func TestLateCallOfAStageIsNotHeld(t *testing.T) {
	useOneProcessor(t)
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		trainLatency(t, cluster, db, readServiceTime)
		ctx := client.WithAction(t.Context())
		for range 3 {
			runConcurrently(20, func(index int) {
				if index == 0 {
					time.Sleep(time.Millisecond)
				}
				startedAt := time.Now()
				_, err := db.Get(ctx, newKey(index))
				if expectError(t, err, client.ErrNotFound); index == 0 {
					expectEqual(t, "latency", time.Since(startedAt), readLatency)
				}
			})
		}
	})
}
