package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

const quarantineLogText = `msg="data quarantined"`

// waitForRetirement requires s0 to run.
func (s *scenario) waitForRetirement(nodeID uint64) {
	s.t.Helper()
	s.WaitUntil(2*time.Second, func() error {
		if member := s.Storage("s0").Node().ClusterState().FindNode(nodeID); !member.IsRetired() {
			return fmt.Errorf("member=%v is not retired", member)
		}
		return nil
	})
}

// swapDisks crashes the nodes at one instant, starts each on its disk in next or else on an empty one, and returns their previous disks.
func (s *scenario) swapDisks(next map[string]*sim.DiskImage, names ...string) map[string]*sim.DiskImage {
	previous := map[string]*sim.DiskImage{}
	s.CutPower(names...)
	for _, name := range names {
		previous[name] = s.Disk(name)
		if image := next[name]; image != nil {
			s.RestartWithDisk(name, image)
		} else {
			s.RestartWithEmptyDisk(name)
		}
	}
	return previous
}

func (s *scenario) requireIntactCluster() {
	s.t.Helper()
	s.WaitHealthy(recoveryTimeout)
	s.verifyValues()
	s.CompareChecksums()
	if count := s.CountLogs(quarantineLogText); count > 0 {
		s.t.Errorf("quarantine_count=%d, expected 0", count)
	}
}

// The metadata shard is on s0, s1 and s2, and admits the empty nodes.
func TestStartOnEmptyDirectoriesDiscardsNoDisk(t *testing.T) {
	for _, names := range [][]string{{"s3", "s4", "s5"}, {"s4", "s5"}} {
		t.Run(strings.Join(names, ","), func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: 6, ShardCount: 6}, func(t *testing.T, s *scenario) {
				s.putValues(40, 100, 0)
				intactDisks := s.swapDisks(nil, names...)
				time.Sleep(40 * time.Second)
				if status, err := s.GetStatus(); !strings.Contains(status.String(), "check their --data-dir") {
					t.Errorf("status=%v, error=%v, expected advice about the data directories", status, err)
				}
				for _, name := range names {
					if replicas := s.requireReport(name).Replicas; len(replicas) > 0 {
						t.Errorf("node=%s got replicas=%v while a shard needs its previous disk", name, replicas)
					}
				}
				s.swapDisks(intactDisks, names...)
				s.requireIntactCluster()
			})
		})
	}
}

// s2 and s1 have the only copies of the last writes. The shard is available when s2's successor joins, and loses
// s1 before the controller can demote s2.
func TestDiskIsKeptUntilItsDemotionCommits(t *testing.T) {
	for name, giveUpNode := range map[string]func(*scenario){
		"empty start": func(s *scenario) { s.RestartWithEmptyDisk("s2"); time.Sleep(2 * time.Second) },
		"node remove": func(s *scenario) { s.WaitUntil(recoveryTimeout, func() error { return s.removeNode("s2") }) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
				s.putValues(10, 100, 0)
				s.Crash("s2")
				intactDisk := s.Disk("s2")
				giveUpNode(s)
				s.Crash("s2")
				s.RestartWithDisk("s2", intactDisk)
				time.Sleep(3 * time.Second)
				s.Crash("s1")
				s.WaitUntil(5*time.Second, func() error { return s.putValue(s.getUnusedKey(), 100) })
				s.Restart("s1")
				s.requireIntactCluster()
			}, disableController)
		})
	}
}

// Each directory of s2 has acknowledged writes, so neither is retired while a shard lists it as a voter.
func TestNodeAlternatesBetweenTwoDirectories(t *testing.T) {
	for _, interval := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second} {
		t.Run(interval.String(), func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: 3}, func(_ *testing.T, s *scenario) {
				verify := s.startWorkload(20 * time.Millisecond)
				var disks map[string]*sim.DiskImage
				for range 6 {
					disks = s.swapDisks(disks, "s2")
					time.Sleep(interval)
				}
				verify()
			})
		})
	}
}
