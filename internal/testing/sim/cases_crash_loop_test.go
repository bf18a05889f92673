package sim_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// fetchConfigIndexes returns the config_index of each data shard according to the node.
func (s *scenario) fetchConfigIndexes(name string) map[uint64]uint64 {
	indexes := map[uint64]uint64{}
	for _, replica := range s.requireReport(name).Replicas {
		indexes[replica.ShardId] = replica.Shard.GetConfigIndex()
	}
	return indexes
}

func TestCrashLoopingNodeStaysReplaced(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ runTime, restartDelay time.Duration }{{8 * time.Second, time.Second}, {15 * time.Second, 100 * time.Millisecond}} {
		t.Run(test.runTime.String(), func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: 4, ShardCount: 4}, func(t *testing.T, s *scenario) {
				s.putValues(10, 100, 0)
				stop := s.startLoop(test.runTime, func() {
					s.Crash("s0")
					time.Sleep(test.restartDelay)
					s.Restart("s0")
				})
				time.Sleep(70 * time.Second)
				for range 50 {
					time.Sleep(time.Second)
					status, err := s.GetStatus()
					s.requireNoError(err)
					if looping := status.Nodes[0]; looping.ReplicaCount > 0 || len(status.Problems) > 0 {
						t.Fatalf("node=%v, problems=%v, expected no replicas and no problems", looping, status.Problems)
					}
				}
				stop()
				s.WaitUntil(recoveryTimeout, func() error {
					if len(s.requireReport("s0").Replicas) == 0 {
						return errors.New("s0 has no replicas after the end of its crash loop")
					}
					return s.CheckHealthy()
				})
				s.verifyValues()
			})
		})
	}
}

// Without a spare that works, a demotion would let the next failure stop a shard for good.
func TestCrashLoopWithoutBetterNodeMovesNothing(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		storageCount int
		loopingNames []string
	}{{3, []string{"s0"}}, {4, []string{"s0", "s3"}}, {4, []string{"s0", "s1", "s2", "s3"}}} {
		t.Run(fmt.Sprint(test.loopingNames), func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: test.storageCount, ShardCount: 4}, func(t *testing.T, s *scenario) {
				s.putValues(10, 100, 0)
				time.Sleep(25 * time.Second)
				expected := s.fetchConfigIndexes("s1")
				var stops []func()
				for _, name := range test.loopingNames {
					stops = append(stops, s.startCrashLoop(name, 15*time.Second))
					time.Sleep(4 * time.Second)
				}
				time.Sleep(80 * time.Second)
				if len(test.loopingNames) < test.storageCount {
					s.waitForCause(time.Second, "voter on s0 is in a crash loop")
				}
				for _, stop := range stops {
					stop()
				}
				if actual := s.fetchConfigIndexes("s1"); !maps.Equal(actual, expected) {
					t.Errorf("config indexes=%v, expected %v", actual, expected)
				}
			})
		})
	}
}

func TestCrashLoopingNodeIsTheLastResortOfRepair(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4}, func(_ *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		s.startCrashLoop("s0", 8*time.Second)
		time.Sleep(70 * time.Second)
		s.Crash("s3")
		s.WaitUntil(2*recoveryTimeout, func() error {
			if replica := s.GetReplicas(1)["s0"]; replica.GetShard().FindReplica(replica.GetReplicaId()).GetRole() != wire.RoleVoter || replica.GetShard() == nil {
				return fmt.Errorf("s0 is no voter: %v", replica)
			}
			return nil
		})
	})
}

// Each process answers heartbeats, and exits before the controller's next poll.
func TestCrashLoopingNodeWithoutReportsLosesItsReplicas(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4}, func(_ *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		s.setFilter(func(sent frame) frameAction {
			if sent.to == "s0" && sent.getMethod() == wire.Method_METHOD_NODE_REPORT {
				return dropFrame
			}
			return deliverFrame
		})
		s.startCrashLoop("s0", time.Second)
		s.WaitUntil(2*recoveryTimeout, func() error {
			if status, err := s.GetStatus(); err != nil || status.Nodes[0].ReplicaCount > 0 {
				return fmt.Errorf("status=%v, error=%w, expected no replicas on s0", status, err)
			}
			return nil
		})
	})
}
