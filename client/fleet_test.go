package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

// More frames are caught by the fault than the retry and hedge budgets could re-send.
func TestGatewayFaultFailsNoAction(t *testing.T) {
	for name, inject := range map[string]func(*fakeCluster){
		"kill":       func(cluster *fakeCluster) { cluster.network.Crash("gateway-0") },
		"power loss": func(cluster *fakeCluster) { cluster.network.CrashSilently("gateway-0") },
		"pause":      func(cluster *fakeCluster) { cluster.network.Pause("gateway-0") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 4, client.Config{MaxAttempts: 1}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
				cluster.setServiceTime(4 * time.Millisecond)
				time.AfterFunc(7*time.Millisecond, func() { inject(cluster) })
				runConcurrently(200, func(index int) {
					var batch client.Batch
					batch.Increment(newKey(index), 1)
					for expected := range int64(10) {
						results, err := db.Do(newTimeoutContext(t, 150*time.Millisecond), &batch)
						value, parseErr := results[0].ParseInt()
						expectEqual(t, "error", errors.Join(err, parseErr), nil)
						expectEqual(t, "counter", value, expected+1)
					}
				})
				if stats := db.Stats(); stats.Hedges+stats.Failovers < 30 {
					t.Errorf("hedges=%d failovers=%d, expected the fault to affect at least 30 frames", stats.Hedges, stats.Failovers)
				}
			})
		})
	}
}

// countFramesByGateway makes sequential reads, 5 ms apart, and returns the frames of each gateway.
func countFramesByGateway(t *testing.T, cluster *fakeCluster, db *client.Client, callCount int) map[string]int {
	t.Helper()
	firstIndex := len(cluster.getRequests())
	for index := range callCount {
		_, err := db.Get(t.Context(), newKey(index))
		expectError(t, err, client.ErrNotFound)
		time.Sleep(5 * time.Millisecond)
	}
	frameCounts := map[string]int{}
	for _, request := range cluster.getRequests()[firstIndex:] {
		frameCounts[request.gateway]++
	}
	return frameCounts
}

func TestPausedGatewayIsAvoidedThenUsedAgain(t *testing.T) {
	runWithCluster(t, 3, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.network.Pause("gateway-1")
		countFramesByGateway(t, cluster, db, 100)
		framesBefore := db.Stats().Gateways["gateway-1:1"].Frames
		countFramesByGateway(t, cluster, db, 1000)
		expectEqual(t, "frames to the paused gateway", db.Stats().Gateways["gateway-1:1"].Frames, framesBefore)
		cluster.network.Resume("gateway-1")
		if frameCounts := countFramesByGateway(t, cluster, db, 300); frameCounts["gateway-1"] < 50 {
			t.Errorf("frames after the resume=%v, expected about 100 each", frameCounts)
		}
	})
}

func TestSlowStorageCausesFewHedges(t *testing.T) {
	runWithCluster(t, 4, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		countFramesByGateway(t, cluster, db, 10)
		cluster.setServiceTime(2 * time.Second)
		runConcurrently(400, func(index int) {
			_, err := db.Get(client.WithAction(t.Context()), newKey(index))
			expectError(t, err, client.ErrNotFound)
		})
		if hedgeCount := db.Stats().Hedges; hedgeCount == 0 || hedgeCount > 32 {
			t.Errorf("410 calls caused %d hedges, expected 5%% plus the floor", hedgeCount)
		}
	})
}

// The first two gateways answer probes, but cannot reach storage.
func TestFrameIsHedgedAgainIfBothCopiesAreUnanswered(t *testing.T) {
	runWithCluster(t, 4, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		var requestCount atomic.Int64
		cluster.setResponder(func(request receivedRequest) *wire.Response {
			if requestCount.Add(1) <= 2 {
				return nil
			}
			return cluster.store.execute(request.Request)
		})
		_, err := db.Get(newTimeoutContext(t, time.Second), newKey(0))
		expectError(t, err, client.ErrNotFound)
		requests := cluster.getRequests()
		if len(requests) != 3 || requests[2].receivedAt.Sub(requests[1].receivedAt) < 500*time.Millisecond {
			t.Errorf("requests=%v, expected a third one, at least 500ms after the second", requests)
		}
	})
}

// Behind a saturated link every gateway looks stalled, and hedges would keep the link saturated.
func TestSlowLinkCausesFewHedges(t *testing.T) {
	runWithCluster(t, 20, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		countFramesByGateway(t, cluster, db, 10)
		cluster.network.SetLatency(1500*time.Millisecond, 0)
		time.Sleep(time.Second)
		runConcurrently(200, func(index int) {
			time.Sleep(time.Duration(index) * 50 * time.Millisecond)
			_, err := db.Get(client.WithAction(newTimeoutContext(t, 10*time.Second)), newKey(index))
			expectError(t, err, client.ErrNotFound)
		})
		if hedgeCount := db.Stats().Hedges; hedgeCount > 30 {
			t.Errorf("200 calls caused %d hedges, expected 5%% plus the floor", hedgeCount)
		}
	})
}

func TestLargeFrameIsHedgedOnlyFromStalledGateway(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		value := make([]byte, 1<<20)
		countFramesByGateway(t, cluster, db, 10)
		cluster.setServiceTime(500 * time.Millisecond)
		_, err := db.Put(t.Context(), newKey(0), value)
		requireNoError(t, err)
		expectEqual(t, "hedges with slow storage", db.Stats().Hedges, 0)

		time.AfterFunc(100*time.Millisecond, func() {
			requests := cluster.getRequests()
			cluster.network.Pause(requests[len(requests)-1].gateway)
		})
		_, err = db.Put(t.Context(), newKey(0), value)
		requireNoError(t, err)
		expectEqual(t, "hedges with a paused gateway", db.Stats().Hedges, 1)
	})
}

func TestOverloadSuppressesHedges(t *testing.T) {
	runWithCluster(t, 4, client.Config{MaxAttempts: 1}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(receivedRequest) *wire.Response { return newOverloadedResponse(0) })
		expectError(t, db.Delete(t.Context(), newKey(0)), client.ErrOverloaded)
		cluster.setServiceTime(900 * time.Millisecond)
		requireNoError(t, db.Delete(t.Context(), newKey(0)))
		expectEqual(t, "hedges", db.Stats().Hedges, 0)
	})
}

func TestDiscoveryFollowsListAfterSeedDies(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		expectEqual(t, "gateways in use", len(countFramesByGateway(t, cluster, db, 100)), 2)
		cluster.network.Crash("gateway-0")
		cluster.setList(cluster.startGateway(t, "gateway-new"))
		time.Sleep(2 * time.Second)
		expectEqual(t, "frames to the listed gateway", countFramesByGateway(t, cluster, db, 100)["gateway-new"], 100)
	})
}

func TestSeedsServeWhenListIsUnusable(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setList()
		time.Sleep(time.Second)
		countFramesByGateway(t, cluster, db, 10)
		cluster.setList("gateway-1:1")
		time.Sleep(time.Second)
		expectEqual(t, "frames to the unlisted seed", countFramesByGateway(t, cluster, db, 20)["gateway-0"], 0)
		cluster.network.CrashSilently("gateway-1")
		expectEqual(t, "frames to the seed", countFramesByGateway(t, cluster, db, 20)["gateway-0"], 20)
	})
}

func TestDisableDiscoveryUsesOnlySeeds(t *testing.T) {
	runWithCluster(t, 3, client.Config{DisableDiscovery: true}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		expectEqual(t, "frames to the seed", countFramesByGateway(t, cluster, db, 30)["gateway-0"], 30)
	})
}

func TestIdleClientSendsNoProbes(t *testing.T) {
	runWithCluster(t, 8, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		countFramesByGateway(t, cluster, db, 10)
		probeCount := cluster.getProbeCount()
		expectEqual(t, "probed while active", probeCount > 0, true)
		time.Sleep(5 * time.Minute)
		expectEqual(t, "probe count", cluster.getProbeCount(), probeCount)
	})
}

func TestRotationLosesNoCall(t *testing.T) {
	config := client.Config{SubsetSize: 2, MaxConnectionAge: 200 * time.Millisecond, MaxConnectionRequests: 50}
	runWithCluster(t, 10, config, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setServiceTime(20 * time.Millisecond)
		if frameCounts := countFramesByGateway(t, cluster, db, 2000); len(frameCounts) < 4 {
			t.Errorf("frames=%v, expected the subset of 2 to rotate", frameCounts)
		}
		stats := db.Stats()
		expectEqual(t, "re-sent calls", stats.Retries+stats.Hedges+stats.Failovers, 0)
	})
}

type dialCountingNetwork struct {
	client.Network
	dialCount atomic.Int64
}

func (n *dialCountingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.Network.Dial(ctx, address)
}

func TestTimeoutsOpenNoConnections(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, _ *client.Client) {
		network := &dialCountingNetwork{Network: cluster.network.Host("counted")}
		db, err := client.Dial(t.Context(), client.Config{Seeds: []string{"gateway-0:1"}, Network: network})
		requireNoError(t, err)
		defer db.Close()
		countFramesByGateway(t, cluster, db, 30)
		dialCount := network.dialCount.Load()
		cluster.network.Pause("gateway-0")
		cluster.network.Pause("gateway-1")
		for range 100 {
			_, err := db.Get(newTimeoutContext(t, 20*time.Millisecond), newKey(0))
			expectError(t, err, context.DeadlineExceeded)
		}
		cluster.network.Heal()
		countFramesByGateway(t, cluster, db, 30)
		expectEqual(t, "dial count", network.dialCount.Load(), dialCount)
	})
}
