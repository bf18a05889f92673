package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

// trainLatency makes sequential reads, from which the client estimates the queueing in the cluster.
func trainLatency(t *testing.T, cluster *fakeCluster, db *client.Client, serviceTime time.Duration) {
	cluster.setServiceTime(serviceTime)
	for range 50 {
		_, err := db.Get(t.Context(), newKey(0))
		expectError(t, err, client.ErrNotFound)
	}
}

// runStaggeredReads starts the reads of one action 1 ms apart, and returns their latencies and frame count.
func runStaggeredReads(t *testing.T, db *client.Client, readCount int) (latencies []time.Duration, frameCount uint64) {
	ctx, framesBefore := client.WithAction(t.Context()), db.Stats().Frames
	latencies = make([]time.Duration, readCount)
	runConcurrently(readCount, func(index int) {
		time.Sleep(time.Duration(index) * time.Millisecond)
		startedAt := time.Now()
		_, err := db.Get(ctx, newKey(index))
		expectError(t, err, client.ErrNotFound)
		latencies[index] = time.Since(startedAt)
	})
	return latencies, db.Stats().Frames - framesBefore
}

func TestCallsAreNotHeldOnASlowRouteWithoutQueueing(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		trainLatency(t, cluster, db, 6*time.Millisecond)
		latencies, _ := runStaggeredReads(t, db, 6)
		for _, latency := range latencies {
			expectEqual(t, "latency", latency, 7*time.Millisecond)
		}
	})
}

func TestCallsOfAnActionShareTheNextFrameWhileFramesQueue(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		trainLatency(t, cluster, db, 0)
		trainLatency(t, cluster, db, 6*time.Millisecond)
		_, frameCount := runStaggeredReads(t, db, 6)
		expectEqual(t, "frame count", frameCount, 2)
	})
}

func TestSlowFrameHoldsCallsOnlyInProportionToTheQueueing(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		trainLatency(t, cluster, db, 0)
		trainLatency(t, cluster, db, 3*time.Millisecond)
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			if string(received.Operations[0].PartitionKey) == newKey(0).Partition {
				time.Sleep(time.Second)
			}
			return cluster.store.execute(received.Request)
		})
		if latencies, _ := runStaggeredReads(t, db, 2); latencies[1] > 7*time.Millisecond {
			t.Errorf("latency=%s, expected at most a round trip and twice the queueing delay of 3ms", latencies[1])
		}
	})
}

func TestOnlyShortScansAreMerged(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
		for index := range 8 {
			go func() { _, _ = db.Get(t.Context(), newKey(index)) }()
			synctest.Wait()
		}
		limits := []int{20, 20, 100, 101}
		runConcurrently(len(limits), func(index int) {
			_, err := db.ScanPage(t.Context(), "partition", client.ScanOptions{Limit: limits[index]})
			requireNoError(t, err)
		})
		expectEqual(t, "frame count", db.Stats().Frames, 8+2)
	})
}

// The call that opens a group watches the context for the calls that share it.
func TestCancellationReachesCallsWhoseOpenerHasReturned(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			if len(received.Operations) == 1 {
				return cluster.store.execute(received.Request)
			}
			return &wire.Response{Results: []*wire.Result{{}, wire.NewRefusal(wire.CodeUnavailable, time.Second, "no leader")}}
		})
		fillWriteWindow(t, db)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			expectEqual(t, "error of the opener", db.Delete(ctx, newKey(0)), nil)
			time.Sleep(time.Millisecond)
			cancel()
		}()
		synctest.Wait()
		startedAt := time.Now()
		expectError(t, db.Delete(ctx, newKey(1)), client.ErrRefused, context.Canceled)
		expectEqual(t, "latency", time.Since(startedAt), 3*time.Millisecond)
	})
}

func TestCancelledOpenerLeavesOtherContextsRunning(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setServiceTime(10 * time.Millisecond)
		fillWriteWindow(t, db)
		ctx, cancel := context.WithCancel(t.Context())
		for index := range 2 {
			go func() { expectError(t, db.Delete(ctx, newKey(index)), client.ErrRefused, context.Canceled) }()
			synctest.Wait()
		}
		time.AfterFunc(time.Millisecond, cancel)
		requireNoError(t, db.Delete(t.Context(), newKey(2)))
		expectEqual(t, "operations sent", len(cluster.getRequests()[8].Operations), 1)
	})
}
