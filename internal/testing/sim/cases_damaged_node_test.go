package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

func TestTruncatedTableQuarantinesAndRebuildsNode(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(30, 16<<10, 5*time.Millisecond)
		time.Sleep(time.Second)
		nodeID := s.requireReport("s0").Node.Id
		s.Crash("s0")
		for _, path := range slices.DeleteFunc(s.Disk("s0").ListFiles(pebbleDirectory), func(path string) bool { return !strings.HasSuffix(path, ".sst") }) {
			file, err := s.Disk("s0").Create(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := file.Write([]byte{0}); err != nil || file.Close() != nil {
				t.Fatalf("truncate path=%s: %v", path, err)
			}
		}
		s.Restart("s0")
		s.waitForRejoin("s0", nodeID)
		s.forEachLeader(s.verifyValues)
	})
}

// startCrashLoop restarts a node as a supervisor does, with runTime between each start and the next exit.
func (s *scenario) startCrashLoop(name string, runTime time.Duration) (stop func()) {
	return s.startLoop(runTime, func() {
		s.Crash(name)
		time.Sleep(time.Second)
		s.Restart(name)
	})
}

func TestCrashLoopingNodeIsReplaced(t *testing.T) {
	t.Parallel()
	for _, runTime := range []time.Duration{300 * time.Millisecond, 3 * time.Second, 12 * time.Second} {
		t.Run(runTime.String(), func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: 4}, func(_ *testing.T, s *scenario) {
				s.putValues(10, 100, 0)
				name := s.FindLeader(1)
				stop := s.startCrashLoop(name, runTime)
				s.WaitUntil(90*time.Second, func() error {
					for _, other := range s.listOtherNodes(name) {
						if replica := s.GetReplicas(1)[other]; !replica.GetShard().FindReplica(replica.GetReplicaId()).IsVoter() {
							return fmt.Errorf("node=%s is no voter: %v", other, replica)
						}
					}
					return nil
				})
				stop()
				s.WaitHealthy(recoveryTimeout)
				s.verifyValues()
			})
		})
	}
}

func TestNodeRegainsItsVotesAfterCrashLoop(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		nodeID := s.requireReport("s2").Node.Id
		stop := s.startCrashLoop("s2", 3*time.Second)
		time.Sleep(20 * time.Second)
		for range 100 {
			if time.Sleep(100 * time.Millisecond); s.CheckHealthy() == nil {
				t.Fatal("the status shows full replication during a crash loop")
			}
		}
		stop()
		s.WaitHealthy(recoveryTimeout)
		if currentID := s.requireReport("s2").Node.Id; currentID != nodeID {
			t.Errorf("node_id=%016x, expected the node to keep its disk and node_id=%016x", currentID, nodeID)
		}
		s.forEachLeader(s.verifyValues)
	})
}
