package gateway

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/wire"
)

const millisecond = time.Millisecond

func TestRedirectIsFollowedAndRemembered(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.callGateway(newGet(2))
		c.electLeader(1, 2, false)
		response := c.callGateway(newPut(1, "a"), newGet(1))
		response.requireCodes(t, wire.CodeOK, wire.CodeOK)
		response.requireLatency(t, 6*millisecond, 6*millisecond)
		c.callGateway(newGet(1)).requireLatency(t, 4*millisecond, 4*millisecond)
	})
}

func TestParkedWriteContinuesAfterElection(t *testing.T) {
	for _, announce := range []bool{true, false} {
		runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
			c.network.Crash(formatHost(1))
			advanceTime(10 * millisecond)
			responses := c.startCall(newRequest(newPut(1, "a"), newGet(2)))
			advanceTime(400 * millisecond)
			c.electLeader(1, 3, announce)
			response := <-responses
			response.requireCodes(t, wire.CodeOK, wire.CodeNotFound)
			if announce {
				response.requireLatency(t, 400*millisecond, 405*millisecond)
			}
		})
	}
}

func TestShardWithoutLeaderIsRefused(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.electLeader(1, 0, false)
		response := c.callGateway(newPut(1, "a"), newGet(1), newPut(4, "b"))
		response.requireCodes(t, wire.CodeUnavailable, wire.CodeUnavailable, wire.CodeOK)
		response.requireLatency(t, time.Second, 1100*millisecond)
		if count := len(c.getFrames(1)) + len(c.getFrames(2)) + len(c.getFrames(3)); count > 30 {
			t.Errorf("%d attempts in one second", count)
		}
		if ratio := response.Load.UnavailableRatio; ratio <= 0 {
			t.Errorf("unavailable_ratio=%g, expected the refusals in the load report", ratio)
		}
	})
}

func TestPausedLeaderIsBypassedShardByShard(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.Pause(formatHost(1))
		responses := c.startCall(newRequest(newPut(1, "a"), newPut(4, "b"), newGet(1)))
		advanceTime(1500 * millisecond)
		c.electLeader(1, 2, true)
		advanceTime(5 * millisecond)
		if frames := c.getFrames(2); len(frames) != 1 || len(frames[0].Operations) != 2 {
			t.Fatalf("node 2 received %v, expected the two operations of shard 1", frames)
		}
		// The old frame now arrives: its result for shard 4 counts, and those for shard 1 do not.
		c.network.Resume(formatHost(1))
		response := <-responses
		response.requireCodes(t, wire.CodeOK, wire.CodeOK, wire.CodeOK)
		response.requireLatency(t, 1505*millisecond, 1510*millisecond)
	})
}

func TestLostResponseIsResentWithSameRequestID(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.Block(formatHost(1), "gateway")
		responses := c.startCall(newRequest(newPut(1, "a")))
		advanceTime(50 * millisecond)
		c.network.ResetConnections(formatHost(1), "gateway")
		c.network.Heal()
		response := <-responses
		response.requireCodes(t, wire.CodeOK)
		if frameCount, version := len(c.getFrames(1)), response.Results[0].Version; frameCount != 2 || version != 1 {
			t.Errorf("%d sends and version=%d, expected 2 and 1", frameCount, version)
		}
	})
}

func TestResultAfterUnknownOutcome(t *testing.T) {
	for second, expected := range map[wire.Code]wire.Code{
		wire.CodeOK:               wire.CodeOK,
		wire.CodeConditionFailed:  wire.CodeConditionFailed,
		wire.CodeRequestFenced:    wire.CodeRequestFenced,
		wire.CodeOverloaded:       wire.CodeOutcomeUnknown,
		wire.CodeUnavailable:      wire.CodeOutcomeUnknown,
		wire.CodeNotLeader:        wire.CodeOutcomeUnknown,
		wire.CodeRequestIDExpired: wire.CodeOutcomeUnknown,
	} {
		runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
			next := wire.CodeOutcomeUnknown
			c.setIntercept(func(uint64, *wire.Operation) *wire.Result {
				defer func() { next = second }()
				return &wire.Result{Code: next}
			})
			c.callGateway(newPut(1, "a")).requireCodes(t, expected)
		})
	}
}

// The paused node still holds the first send, so the new leader's refusal must not reach the client.
func TestRefusalAfterBypassedSendIsUnknownOutcome(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.Pause(formatHost(1))
		responses := c.startCall(newRequest(newPut(1, "a"), newGet(1)))
		advanceTime(100 * millisecond)
		c.setIntercept(func(uint64, *wire.Operation) *wire.Result {
			return wire.NewRefusal(wire.CodeOverloaded, millisecond, "busy")
		})
		c.electLeader(1, 2, true)
		(<-responses).requireCodes(t, wire.CodeOutcomeUnknown, wire.CodeOverloaded)
	})
}

func TestStorageRefusalIsNotRetried(t *testing.T) {
	for _, code := range []wire.Code{wire.CodeOverloaded, wire.CodeUnavailable} {
		runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
			c.setIntercept(func(uint64, *wire.Operation) *wire.Result {
				return wire.NewRefusal(code, 77*millisecond, "busy")
			})
			response := c.callGateway(newPut(1, "a"))
			response.requireCodes(t, code)
			if hint, frameCount := response.Results[0].RetryAfter(), len(c.getFrames(1)); hint != 77*millisecond || frameCount != 1 {
				t.Errorf("hint=%s after %d sends, expected 77ms after 1", hint, frameCount)
			}
		})
	}
}

func TestDeadlineKeepsArrivedResults(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.Pause(formatHost(1))
		request := newRequest(newPut(1, "a"), newGet(1), newPut(2, "b"))
		request.SetTimeout(200 * millisecond)
		response := <-c.startCall(request)
		response.requireCodes(t, wire.CodeOutcomeUnknown, wire.CodeDeadlineExceeded, wire.CodeOK)
		response.requireLatency(t, 200*millisecond, 210*millisecond)
	})
}

func TestPausedFallbackReplicaDoesNotHoldOperation(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.Pause(formatHost(2))
		start := time.Now()
		c.setIntercept(func(uint64, *wire.Operation) *wire.Result {
			if time.Since(start) < 100*millisecond {
				return &wire.Result{Code: wire.CodeNotLeader}
			}
			return nil
		})
		response := c.callGateway(newPut(1, "a"))
		response.requireCodes(t, wire.CodeOK)
		response.requireLatency(t, readplan.FallbackTimeout, 2*readplan.FallbackTimeout)
	})
}

// Under random elections and network faults, an acknowledged write is applied and a refused one
// never is, even after the delayed frames arrive.
func TestRefusedWritesNeverApplyUnderFaults(t *testing.T) {
	runWithCluster(t, Config{MaxParkTime: 150 * millisecond}, func(t *testing.T, c *fakeCluster) {
		random := rand.New(rand.NewPCG(1, 1))
		var results sync.Map
		var calls sync.WaitGroup
		for step := range 1500 {
			request := newRequest()
			request.SetTimeout(400 * millisecond)
			for index := range 3 {
				put := newPut(1+random.Uint64N(fakeShardCount), "")
				put.RequestId = fmt.Appendf(nil, "%d-%d", step, index)
				request.Operations = append(request.Operations, put)
			}
			calls.Go(func() {
				response := <-c.startCall(request)
				for index, put := range request.Operations {
					results.Store(fmt.Sprintf("%s/%s", put.PartitionKey, put.RequestId), response.ResultAt(index).Code)
				}
			})
			c.injectRandomFault(random)
			time.Sleep(10 * millisecond)
		}
		c.network.Heal()
		calls.Wait()
		advanceTime(time.Second)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		counts := map[wire.Code]int{}
		for key, value := range results.Range {
			code, isApplied := value.(wire.Code), c.records[key.(string)] != nil
			counts[code]++
			if code != wire.CodeOutcomeUnknown && isApplied != (code == wire.CodeOK) {
				t.Errorf("write %s has code=%s, applied=%t", key, code, isApplied)
			}
		}
		if len(counts) != 3 || counts[wire.CodeUnavailable] == 0 || counts[wire.CodeOutcomeUnknown] == 0 {
			t.Errorf("codes=%v, expected ok, unavailable and outcome_unknown", counts)
		}
	})
}

func (c *fakeCluster) injectRandomFault(random *rand.Rand) {
	host := formatHost(1 + random.Uint64N(fakeNodeCount))
	switch random.IntN(40) {
	case 0:
		c.network.Pause(host)
	case 1:
		c.network.Block(host, "gateway")
	case 2:
		c.network.ResetConnections(host, "gateway")
	case 3, 4:
		c.network.Heal()
	case 5, 6, 7, 8:
		c.electLeader(1+random.Uint64N(fakeShardCount), random.Uint64N(fakeNodeCount+1), random.IntN(2) == 0)
	}
}

func TestLeaderThatOnlyThisGatewayCannotReachIsRefusedAtOnce(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.Block("gateway", formatHost(1))
		// The poll in progress is still answered. The next one times out, and then a dial.
		advanceTime(2*leadershipWait*5/4 + leadershipGrace + 2*unreachableDelay)
		response := c.callGateway(newPut(1, "a"), newGet(2))
		response.requireCodes(t, wire.CodeUnavailable, wire.CodeNotFound)
		response.requireLatency(t, 0, 10*millisecond)

		// A new term shows that the node may have returned, so the operation waits for the dial.
		c.electLeader(1, 1, false)
		responses := c.startCall(newRequest(newPut(1, "a")))
		advanceTime(100 * millisecond)
		c.network.Heal()
		(<-responses).requireCodes(t, wire.CodeOK)
	})
}
