package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestCallerThatBlocksDoesNotDelayTheOthersOfItsFrame(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
		ctx := client.WithAction(t.Context())
		runConcurrently(6, func(index int) {
			for range 3 {
				startedAt := time.Now()
				_, err := db.Get(ctx, newKey(index))
				expectError(t, err, client.ErrNotFound)
				expectEqual(t, "latency", time.Since(startedAt), time.Millisecond)
				time.Sleep(time.Duration(index%2) * time.Second)
			}
		})
	})
}

func TestLoneCallAfterAWideStageWaitsOnlyWhileFramesQueue(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		measureLoneCall := func() time.Duration {
			ctx := client.WithAction(t.Context())
			runConcurrently(200, func(index int) { _, _ = db.Get(ctx, newKey(index)) })
			startedAt := time.Now()
			_, err := db.Get(ctx, newKey(0))
			expectError(t, err, client.ErrNotFound)
			return time.Since(startedAt)
		}
		trainLatency(t, cluster, db, 0)
		expectEqual(t, "latency without queueing", measureLoneCall(), time.Millisecond)
		trainLatency(t, cluster, db, 8*time.Millisecond)
		if latency := measureLoneCall(); latency > 11*time.Millisecond {
			t.Errorf("latency=%s, expected at most the 9ms of a frame and a quarter of the queueing delay of 8ms", latency)
		}
	})
}

// Responses race with hedges, partial refusals and cancellation, while other actions reuse the pooled calls.
func TestPooledCallsGetTheirOwnResults(t *testing.T) {
	runWithCluster(t, 3, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		const actionCount, goroutineCount, callCount = 100, 8, 10
		for index := range goroutineCount * callCount {
			_, err := db.Put(t.Context(), newKey(index), []byte(newKey(index).Partition))
			requireNoError(t, err)
		}
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			response := cluster.store.execute(received.Request)
			if received.index%11 == 0 {
				time.Sleep(time.Duration(received.index%80) * time.Millisecond)
			} else if received.index%7 == 0 {
				response.Results[received.index%len(response.Results)] = wire.NewRefusal(wire.CodeUnavailable, time.Millisecond, "no leader")
			}
			return response
		})
		var servedCount, cancelledCount atomic.Int32
		runConcurrently(actionCount, func(actionIndex int) {
			time.Sleep(time.Duration(actionIndex) * time.Millisecond)
			cancelLater := func(parent context.Context, seed int) context.Context {
				ctx, cancel := context.WithCancel(parent)
				time.AfterFunc(time.Duration(rand.New(rand.NewPCG(uint64(actionIndex), uint64(seed))).IntN(80))*time.Millisecond, cancel)
				return ctx
			}
			shared := cancelLater(client.WithAction(t.Context()), goroutineCount)
			runConcurrently(goroutineCount, func(goroutineIndex int) {
				ctx := shared
				if goroutineIndex%3 == 0 {
					ctx = cancelLater(shared, goroutineIndex)
				}
				for index := range callCount {
					key := newKey(goroutineIndex*callCount + index)
					switch item, err := db.Get(ctx, key); {
					case err == nil:
						servedCount.Add(1)
						expectEqual(t, "value", string(item.Value), key.Partition)
					case errors.Is(err, context.Canceled):
						cancelledCount.Add(1)
						expectError(t, ctx.Err(), context.Canceled)
					default:
						expectError(t, err, client.ErrUnavailable)
					}
				}
			})
		})
		if servedCount.Load() == 0 || cancelledCount.Load() == 0 || db.Stats().Hedges == 0 {
			t.Errorf("served_count=%d, cancelled_count=%d, hedges=%d, expected all above 0", servedCount.Load(), cancelledCount.Load(), db.Stats().Hedges)
		}
	})
}

// Without latency, a group that fills up can be answered while its opener is still gathering calls. The opener
// is then part of the action's latest wake group.
func TestOpenerOfAnAnsweredGroupDoesNotWaitForItself(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.network.SetLatency(0, 0)
		ctx, finished := client.WithAction(t.Context()), make(chan struct{})
		go func() {
			defer close(finished)
			runConcurrently(100, func(int) {
				for range 300 {
					_, err := db.ScanPage(ctx, "partition", client.ScanOptions{})
					expectEqual(t, "error", err, nil)
				}
			})
		}()
		select {
		case <-finished:
		case <-time.After(time.Minute):
			t.Fatal("some calls have not returned after their deadline")
		}
	})
}
