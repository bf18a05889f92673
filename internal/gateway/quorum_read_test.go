package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/testing/readpolicy"
	"github.com/kiwave/kvgate/internal/wire"
)

// The fake nodes ignore a ReadQuery, as those of the first release do.
func TestNodeWithoutEvidenceNeverCountsInQuorumRead(t *testing.T) {
	for pathName, path := range map[string]ReadPath{"parallel": nil, "followers": readpolicy.AddFollowerReads[clusterSample]} {
		runWithCluster(t, Config{Reads: ReadConfig{Path: path, HotPartitions: readpolicy.EagerHotPartitions{}}}, func(t *testing.T, c *fakeCluster) {
			c.update(func() { c.ignoresReadQueries = true })
			c.setIntercept(func(uint64, *wire.Operation) *wire.Result {
				c.values["answer"] = append(c.values["answer"], 0)
				return &wire.Result{Version: uint64(len(c.values["answer"]))}
			})
			request := &wire.Request{Namespace: "default", Operations: []*wire.Operation{{Type: wire.OpGet, PartitionKey: []byte("p")}}}
			result := c.gateway.Execute(t.Context(), request).ResultAt(0)

			queryCount, answerCount := c.countQueriesAndOperations()
			if queryCount < 2 || answerCount < 2 || result.Code != wire.CodeOK || result.Version != uint64(answerCount) {
				t.Errorf("path=%s: result=%v after query_count=%d, expected the last of %d answers, which is the leader's", pathName, result, queryCount, answerCount)
			}
		})
	}
}

func (c *fakeCluster) countQueriesAndOperations() (queryCount, operationCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, frames := range c.frames {
		for _, frame := range frames {
			operationCount += len(frame.Operations)
		}
	}
	return c.queryCount, operationCount
}

func TestQuorumReplicasShareTheFramesOfLeaders(t *testing.T) {
	runWithCluster(t, Config{Reads: ReadConfig{HotPartitions: readpolicy.NoHotPartitions{}}}, func(t *testing.T, c *fakeCluster) {
		const requestCount = 20
		for range requestCount {
			c.callGateway(newGet(1), newGet(2)).requireCodes(t, wire.CodeNotFound, wire.CodeNotFound)
		}
		if queryCount, _ := c.countQueriesAndOperations(); queryCount != 2*requestCount {
			t.Errorf("query_count=%d, expected two for each of %d requests", queryCount, requestCount)
		}
	})
}

func TestLateQuorumReplicaIsReplacedWithoutSecondRead(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.gateway.view.Load().nodes[2].timing.recordLateness(time.Nanosecond)
		c.callGateway()
		c.network.Pause(formatHost(2))
		response := c.callGateway(newGet(1))
		response.requireCodes(t, wire.CodeNotFound)
		response.requireLatency(t, minHedgeDelay+4*millisecond, minHedgeDelay+4*millisecond)
		// Both followers have been late now, and node 3 less recently.
		c.callGateway(newGet(1)).requireLatency(t, 4*millisecond, 4*millisecond)
		if _, operationCount := c.countQueriesAndOperations(); operationCount != 2 {
			t.Errorf("operation_count=%d, expected one for each request", operationCount)
		}
	})
}

func TestReadWithoutQuorumReplicaTakesTheLeadersPath(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.callGateway()
		c.network.Pause(formatHost(2))
		c.network.Pause(formatHost(3))
		response := c.callGateway(newGet(1))
		response.requireCodes(t, wire.CodeNotFound)
		response.requireLatency(t, 2*minHedgeDelay, 2*minHedgeDelay+4*millisecond)
	})
}

func TestHeldReadMovesToTheNewLeader(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.Pause(formatHost(1))
		// A contended tenant sends no hedge, which could reach the new leader too.
		c.gateway.limiter.GetTenant("").MarkContended(time.Now())
		responses := c.startCall(newRequest(newGet(1)))
		advanceTime(50 * millisecond)
		c.electLeader(1, 2, true)
		response := <-responses
		response.requireCodes(t, wire.CodeNotFound)
		response.requireLatency(t, 50*millisecond, 55*millisecond)
	})
}

func TestRefusedReadIsNotSentAgain(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		refusal := wire.NewRefusal(wire.CodeOverloaded, millisecond, "busy")
		c.setIntercept(func(uint64, *wire.Operation) *wire.Result { return refusal })
		c.callGateway(newGet(1)).requireCodes(t, wire.CodeOverloaded)
		c.update(func() { c.failure = refusal })
		c.callGateway(newGet(1)).requireCodes(t, wire.CodeOverloaded)
		if _, operationCount := c.countQueriesAndOperations(); operationCount != 2 {
			t.Errorf("operation_count=%d, expected one for each request", operationCount)
		}
	})
}

// The gateway has memory for one value and the fragments of another.
func TestReadsPastTheBudgetNeedNoMemory(t *testing.T) {
	const valueBytes = quota.MaxSmallBytes + 1
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		request := newRequest(newGet(1), newGet(2), newGet(3))
		request.MaxResponseBytes = valueBytes
		for nodeID := uint64(1); nodeID <= fakeNodeCount; nodeID++ {
			c.callGateway(newPut(nodeID, strings.Repeat("x", valueBytes))).requireCodes(t, wire.CodeOK)
			c.network.SetLinkLatency(formatHost(nodeID), "gateway", time.Duration(nodeID)*millisecond/2, 0)
		}
		others := quota.Charge{Pool: c.gateway.limiter.Responses}
		others.Add(int(quota.GatewayLimits.ResponseBytes) - valueBytes*5/2)
		defer others.Release()
		(<-c.startCall(request)).requireCodes(t, wire.CodeOK, wire.CodeResponseFull, wire.CodeResponseFull)
	})
}

func TestHedgeOfALeaderOutlastsTheClustersRecentStalls(t *testing.T) {
	const stall = 8 * time.Millisecond
	for _, pause := range []time.Duration{2 * stall, 8 * stall} {
		for _, hasStalled := range []bool{false, true} {
			runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
				c.callGateway(newGet(1), newGet(2))
				for _, node := range c.gateway.view.Load().nodes {
					for index := range 100 {
						latency := time.Millisecond
						if hasStalled && index == 10 {
							latency += stall
						}
						node.timing.recordReadLatency(latency)
					}
				}
				_, previousCount := c.countQueriesAndOperations()
				c.network.Pause(formatHost(1))
				response := c.startCall(newRequest(newGet(1)))
				advanceTime(pause)
				_, operationCount := c.countQueriesAndOperations()
				if isHedged, expected := operationCount > previousCount, !hasStalled || pause > stallFactor*stall; isHedged != expected {
					t.Errorf("pause=%s, has_stalled=%t: is_hedged=%t, expected %t", pause, hasStalled, isHedged, expected)
				}
				c.network.Resume(formatHost(1))
				(<-response).requireCodes(t, wire.CodeNotFound)
			})
		}
	}
}

// countFrames returns how many frames with operationCount operations the nodes have received.
func (c *fakeCluster) countFrames(operationCount int) (frameCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, frames := range c.frames {
		for _, frame := range frames {
			if len(frame.Operations) == operationCount {
				frameCount++
			}
		}
	}
	return frameCount
}

// The second pause checks that a response ends the stall. Each request has its own number of reads, which identifies its hedges.
func TestOnlyTheFirstReadOfAPausedLeaderWaitsForTheStallAllowance(t *testing.T) {
	const networkDelayBound = 5 * time.Millisecond
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		var reads []*wire.Operation
		for pauseIndex := range 2 {
			c.callGateway(newGet(1), newGet(2))
			for _, node := range c.gateway.view.Load().nodes {
				// The previous pause has raised the leader's own hedge delay, which applies once its probe is late.
				node.timing.readLatency.Store(0)
				node.timing.readDeviation.Store(0)
				node.timing.stallAllowance.Store(int64(maxStallAllowance))
			}
			c.network.Pause(formatHost(1))
			var responses []<-chan timedResponse
			for requestIndex, hedgeDelay := range []time.Duration{maxStallAllowance + minHedgeDelay, minHedgeDelay} {
				reads = append(reads, newGet(1), newGet(1))
				responses = append(responses, c.startCall(newRequest(reads...)))
				advanceTime(hedgeDelay)
				earlyCount := c.countFrames(len(reads))
				advanceTime(networkDelayBound)
				if hedgeCount := c.countFrames(len(reads)); earlyCount > 0 || hedgeCount == 0 {
					t.Errorf("pause_index=%d, request_index=%d: early_count=%d, hedge_count=%d, expected the first hedge after %s",
						pauseIndex, requestIndex, earlyCount, hedgeCount, hedgeDelay)
				}
			}
			c.network.Resume(formatHost(1))
			for requestIndex, response := range responses {
				(<-response).requireCodes(t, slices.Repeat([]wire.Code{wire.CodeNotFound}, len(reads)-2+2*requestIndex)...)
			}
			advanceTime(networkDelayBound)
		}
	})
}
