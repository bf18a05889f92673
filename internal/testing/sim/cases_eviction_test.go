package sim_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// evictionTimeout is the time from a fault until clients no longer notice it.
const evictionTimeout = 2 * time.Second

var evictionOptions = sim.Options{GatewayCount: 3, ShardCount: 3}

// startActions starts an action at each interval, whatever the earlier ones do. An action reads from
// every shard in turn and then writes to one. The result runs for duration, and returns the p99 and the
// maximum of the actions that started in that time. A failed action is infinitely slow.
func (s *scenario) startActions(interval time.Duration, shardCount int) (measure func(duration time.Duration) (p99, maximum time.Duration)) {
	partitions := slices.Collect(maps.Values(findPartitionPerShard(s, shardCount)))
	var mutex sync.Mutex
	var actions sync.WaitGroup
	s.t.Cleanup(actions.Wait)
	type period struct {
		actions   sync.WaitGroup
		latencies []time.Duration
	}
	current, actionCount := &period{}, 0
	s.startLoop(interval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		started, writtenPartition := current, partitions[actionCount%len(partitions)]
		actionCount++
		started.actions.Add(1)
		actions.Go(func() {
			defer started.actions.Done()
			latency := s.runAction(partitions, writtenPartition)
			mutex.Lock()
			defer mutex.Unlock()
			started.latencies = append(started.latencies, latency)
		})
	})
	startPeriod := func() *period {
		mutex.Lock()
		defer mutex.Unlock()
		previous := current
		current = &period{}
		return previous
	}
	return func(duration time.Duration) (p99, maximum time.Duration) {
		startPeriod()
		time.Sleep(duration)
		measured := startPeriod()
		measured.actions.Wait()
		slices.Sort(measured.latencies)
		return measured.latencies[(len(measured.latencies)-1)*99/100], slices.Max(measured.latencies)
	}
}

func (s *scenario) runAction(readPartitions []string, writtenPartition string) time.Duration {
	ctx, cancel := context.WithTimeout(client.WithAction(s.t.Context()), time.Second)
	defer cancel()
	start := time.Now()
	for _, partition := range readPartitions {
		if _, err := s.kv.Get(ctx, client.Key{Partition: partition}); err != nil && !errors.Is(err, client.ErrNotFound) {
			return math.MaxInt64
		}
	}
	if _, err := s.kv.Put(ctx, client.Key{Partition: writtenPartition}, nil); err != nil {
		return math.MaxInt64
	}
	return time.Since(start)
}

func (s *scenario) checkNode(name, expectedCondition string, expectsLeaders bool) error {
	status, err := s.GetStatus()
	for _, entry := range status.GetNodes() {
		if entry.Node.Name == name && entry.Condition.Name() == expectedCondition && (entry.LeaderCount > 0) == expectsLeaders {
			return nil
		}
	}
	return errors.Join(err, fmt.Errorf("nodes=%v, expected node=%s with condition=%s and has_leaders=%t", status.GetNodes(), name, expectedCondition, expectsLeaders))
}

// requireNoEviction runs during, and fails if a leadership moves or a node is evicted meanwhile.
func (s *scenario) requireNoEviction(during func()) {
	s.t.Helper()
	electionCount := s.CountLogs("leadership started")
	during()
	if moveCount, changeCount := s.CountLogs("leadership started")-electionCount, s.CountLogs("node condition changed"); moveCount+changeCount > 0 {
		s.t.Errorf("%d leaderships moved and %d conditions changed, expected none", moveCount, changeCount)
	}
}

func TestSlowNodeLosesItsLeadershipsUntilItRecovers(t *testing.T) {
	t.Parallel()
	for name, injectFault := range sim.SlowNodeFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, evictionOptions, func(t *testing.T, s *scenario) {
				slowName := s.FindLeader(1)
				measure := s.startActions(40*time.Millisecond, evictionOptions.ShardCount)
				baselineP99, _ := measure(4 * time.Second)

				restore := sync.OnceFunc(injectFault(s.Cluster, slowName))
				defer restore()
				time.Sleep(evictionTimeout)
				// The period is longer than the probation, which must not end while the fault lasts.
				if p99, maximum := measure(15 * time.Second); p99 > 2*baselineP99 || maximum == math.MaxInt64 {
					t.Errorf("p99=%v, maximum=%v, expected no failure and at most twice the baseline of %v", p99, maximum, baselineP99)
				}
				expectedCondition := "slow"
				if name == "unreachable_from_gateways" {
					expectedCondition = "unreachable"
				}
				s.WaitUntil(5*time.Second, func() error { return s.checkNode(slowName, expectedCondition, false) })

				restore()
				time.Sleep(9 * time.Second)
				if err := s.checkNode(slowName, "probation", false); err != nil {
					t.Error(err)
				}
				s.WaitUntil(recoveryTimeout, func() error { return s.checkNode(slowName, "healthy", true) })
			})
		})
	}
}

// Only one gateway has traffic, so the others probe only because the node's peers ask them to. The slow
// node leads the metadata shard, and no controller runs.
func TestEvictionNeedsNoControllerAndNoTrafficOnMostGateways(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 6}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(0, "s0")
		s.TransferLeadership(1, "s0")
		defer sim.SlowNodeFaults["delayed_node"](s.Cluster, "s0")()
		s.startLoop(20*time.Millisecond, func() { s.checkRead("g0", 0) })
		time.Sleep(evictionTimeout)
		if leaderNames := []string{s.FindLeader(0), s.FindLeader(1)}; slices.Contains(leaderNames, "s0") {
			t.Errorf("leaders=%v, expected none on s0", leaderNames)
		}
	}, disableController)
}

// Two thirds of these gateways are no observers, so the verdicts of all would be no majority.
func TestSampleOfALargeFleetEvictsANode(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 45}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		time.Sleep(time.Second)
		s.Partition([]string{"s0"}, s.GatewayNames())
		for _, name := range s.GatewayNames() {
			s.startLoop(100*time.Millisecond, func() { s.checkRead(name, 0) })
		}
		time.Sleep(evictionTimeout)
		if leaderName := s.FindLeader(1); leaderName == "s0" {
			t.Errorf("leader=%s, expected another node", leaderName)
		}
	}, disableController)
}

func TestGatewayOutsideTheSampleAlertsIdleObservers(t *testing.T) {
	t.Parallel()
	for faultName, injectFault := range map[string]func(s *scenario){
		"unreachable": func(s *scenario) { s.Partition([]string{"s0"}, s.GatewayNames()) },
		"late": func(s *scenario) {
			for _, name := range s.GatewayNames() {
				s.Network.SetLinkLatency("s0", name, 150*time.Millisecond, 0)
			}
		},
	} {
		t.Run(faultName, func(t *testing.T) {
			runScenario(t, sim.Options{GatewayCount: 45}, func(t *testing.T, s *scenario) {
				zoneByAddress, names := map[string]string{}, s.GatewayNames()
				for index, name := range names {
					zoneByAddress[sim.GetAddress(name)] = fmt.Sprint(index % sim.ZoneCount)
				}
				observers := health.SelectObservers(zoneByAddress)
				passiveName := names[slices.IndexFunc(names, func(name string) bool { return observers[sim.GetAddress(name)] == "" })]
				s.TransferLeadership(1, "s0")
				time.Sleep(10 * time.Second)
				injectFault(s)
				s.startLoop(100*time.Millisecond, func() { s.checkRead(passiveName, 0) })
				time.Sleep(2 * evictionTimeout)
				if leaderName := s.FindLeader(1); leaderName == "s0" {
					t.Errorf("leader=%s, expected another node", leaderName)
				}
			}, disableController)
		})
	}
}

// The node still answers heartbeats, but none of its Raft messages arrives, so it cannot transfer a shard.
func TestFollowersTakeOverFromLeaderThatCannotTransfer(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		value := s.incrementOn("g0")
		s.WaitHealthy(recoveryTimeout)
		s.setFilter(func(sent frame) frameAction {
			if sent.from == "s0" && len(sent.listPeerMessages()) > 0 {
				return dropFrame
			}
			return deliverFrame
		})
		s.Partition([]string{"s0"}, s.GatewayNames())
		if start := time.Now(); !s.checkRead("g0", value) || time.Since(start) > evictionTimeout {
			t.Errorf("no read was served %v after the fault", time.Since(start))
		}
	}, disableController)
}

func TestSecondUnusableVoterKeepsItsLeaderships(t *testing.T) {
	runScenario(t, evictionOptions, func(t *testing.T, s *scenario) {
		measure := s.startActions(200*time.Millisecond, evictionOptions.ShardCount)
		s.Partition([]string{"s0"}, s.GatewayNames())
		measure(evictionTimeout)
		s.TransferLeadership(1, "s1")
		s.Partition([]string{"s1"}, s.GatewayNames())
		electionCount := s.CountLogs("leadership started")
		measure(5 * time.Second)
		if err := errors.Join(s.checkNode("s0", "unreachable", false), s.checkNode("s1", "unreachable", true)); err != nil {
			t.Error(err)
		}
		if moveCount := s.CountLogs("leadership started") - electionCount; moveCount != 0 {
			t.Errorf("%d leaderships moved after the second fault, expected none", moveCount)
		}
	}, disableController)
}

// A slow follower has no traffic from gateways, so only its heartbeats show that it is slow.
func TestReadsAvoidSlowFollower(t *testing.T) {
	t.Parallel()
	for _, followerName := range []string{"s1", "s2"} {
		t.Run(followerName, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				measure := s.startActions(53*time.Millisecond, 1)
				baselineP99, _ := measure(3 * time.Second)
				defer sim.SlowNodeFaults["delayed_node"](s.Cluster, followerName)()
				time.Sleep(evictionTimeout)
				if p99, _ := measure(3 * time.Second); p99 > baselineP99*5/4 {
					t.Errorf("p99=%v, expected the baseline of %v", p99, baselineP99)
				}
			}, disableController)
		})
	}
}

// Zone "large" has most of the gateways.
func TestFaultOfOneGatewayZoneMovesNoLeader(t *testing.T) {
	t.Parallel()
	zoneNames := []string{"g0", "g1", "g2"}
	options := sim.Options{GatewayCount: 5, ShardCount: 3, ConfigureGateway: func(name string, config *node.GatewayConfig) {
		if slices.Contains(zoneNames, name) {
			config.Zone = "large"
		}
	}}
	for _, storageNames := range [][]string{{"s1"}, {"s1", "s2"}} {
		t.Run(fmt.Sprint("unreachable=", storageNames), func(t *testing.T) {
			runScenario(t, options, func(_ *testing.T, s *scenario) {
				for _, partition := range findPartitionPerShard(s, options.ShardCount) {
					for _, name := range s.GatewayNames() {
						// Any outcome is valid.
						s.startLoop(500*time.Millisecond, func() { _, _ = s.Execute(name, &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(partition)}) })
					}
				}
				s.requireNoEviction(func() {
					s.Partition(zoneNames, storageNames)
					time.Sleep(25 * time.Second)
					s.Network.Heal()
					time.Sleep(3 * time.Second)
				})
			}, disableController)
		})
	}
}

func TestUniformlySlowResponsesMoveNoLeader(t *testing.T) {
	runScenario(t, evictionOptions, func(_ *testing.T, s *scenario) {
		s.startActions(100*time.Millisecond, evictionOptions.ShardCount)
		s.requireNoEviction(func() {
			for _, storageName := range s.StorageNames() {
				for _, gatewayName := range s.GatewayNames() {
					s.Network.SetLinkLatency(storageName, gatewayName, time.Millisecond, 200*time.Millisecond)
				}
			}
			time.Sleep(time.Minute)
		})
	}, disableController)
}

// Requests wait in one leader for far longer than in the others, but it answers probes at once.
func TestHotShardMovesNoLeader(t *testing.T) {
	options := evictionOptions
	options.SyncLatency = 60 * time.Millisecond
	runScenario(t, options, func(_ *testing.T, s *scenario) {
		s.requireNoEviction(func() {
			for shardID, partition := range findPartitionPerShard(s, options.ShardCount) {
				operation := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(partition)}
				if shardID == 1 {
					operation.Type = wire.OpPut
				}
				for _, name := range s.GatewayNames() {
					s.startLoop(50*time.Millisecond, func() { _, _ = s.Execute(name, operation) }) // Any outcome is valid.
				}
			}
			time.Sleep(20 * time.Second)
		})
	}, disableController)
}

func TestPauseAndRestartEvictNothing(t *testing.T) {
	runScenario(t, evictionOptions, func(t *testing.T, s *scenario) {
		s.startActions(100*time.Millisecond, evictionOptions.ShardCount)
		time.Sleep(time.Second)
		s.Network.Pause("s0")
		time.Sleep(1500 * time.Millisecond)
		s.Network.Resume("s0")
		time.Sleep(3 * time.Second)
		s.CutPower("s1")
		time.Sleep(1500 * time.Millisecond)
		s.Restart("s1")
		time.Sleep(5 * time.Second)
		if count := s.CountLogs("judgement of a peer changed"); count != 0 {
			t.Errorf("%d judgements changed, expected none", count)
		}
	})
}

func TestProbesEndWithTheFault(t *testing.T) {
	options, filter := evictionOptions, &frameFilter{}
	options.ConfigureGateway = func(_ string, config *node.GatewayConfig) { config.Network = filteredNetwork{config.Network, filter} }
	runScenario(t, options, func(t *testing.T, s *scenario) {
		countProbes := func(duration time.Duration) (probeCount int) {
			filter.setFilter(func(sent frame) frameAction {
				if sent.getMethod() == wire.Method_METHOD_PROBE_STORAGE {
					probeCount++
				}
				return deliverFrame
			})
			time.Sleep(duration)
			filter.setFilter(nil)
			return probeCount
		}
		s.startActions(500*time.Millisecond, options.ShardCount)
		before := countProbes(3 * time.Second)
		restore := sim.SlowNodeFaults["delayed_node"](s.Cluster, s.FindLeader(1))
		during := countProbes(3 * time.Second)
		restore()
		// The probation, the last probes, and one poll of the gateways.
		time.Sleep(35 * time.Second)
		if after := countProbes(3 * time.Second); before != 0 || during == 0 || after != 0 {
			t.Errorf("%d probes before the fault, %d during it and %d afterwards, expected them only during it", before, during, after)
		}
	})
}

func TestShardWithoutQuorumRefusesAtOnce(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scenario){
		"leader and follower lose power": func(s *scenario) { s.CutPower("s0", "s1") },
		"followers lose power":           func(s *scenario) { s.CutPower("s1", "s2") },
		"followers crash":                func(s *scenario) { s.Crash("s1", "s2") },
		"all are paused":                 func(s *scenario) { s.Network.Pause("s0"); s.Network.Pause("s1"); s.Network.Pause("s2") },
		"voters are partitioned":         func(s *scenario) { s.Partition(s.StorageNames(), s.StorageNames()) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				s.incrementOn("g0")
				injectFault(s)
				var calls sync.WaitGroup
				for faultAt := time.Now(); time.Since(faultAt) < 20*time.Second; time.Sleep(150 * time.Millisecond) {
					for _, operationType := range []wire.OperationType{wire.OpPut, wire.OpGet} {
						calls.Go(func() {
							start := time.Now()
							result, err := s.Execute("g0", &wire.Operation{Type: operationType, PartitionKey: []byte("key")})
							isRefused := err == nil && result.Code.IsRefusal() && result.RetryAfter() > 0
							if start.Sub(faultAt) >= evictionTimeout && (!isRefused || time.Since(start) > 10*time.Millisecond) {
								t.Errorf("%v after the fault, %v returned result=%v, error=%v in %v", start.Sub(faultAt), operationType, result, err, time.Since(start))
							}
						})
					}
				}
				calls.Wait()
				s.Network.Heal()
				for _, name := range s.StorageNames() {
					if s.Storage(name) == nil {
						s.Restart(name)
					}
				}
				s.WaitUntil(3*time.Second, func() error { _, err := s.tryIncrement("g0"); return err })
			}, disableController)
		})
	}
}

func TestOrdinaryFailoverFailsNoAction(t *testing.T) {
	runScenario(t, evictionOptions, func(t *testing.T, s *scenario) {
		measure := s.startActions(20*time.Millisecond, evictionOptions.ShardCount)
		for _, stopNode := range []func(...string){s.Crash, s.CutPower} {
			leaderName := s.FindLeader(1)
			stopNode(leaderName)
			if _, maximum := measure(3 * time.Second); maximum > 500*time.Millisecond {
				t.Errorf("an action took %v after the failure of node=%s", maximum, leaderName)
			}
			s.Restart(leaderName)
			s.WaitHealthy(recoveryTimeout)
		}
	})
}
