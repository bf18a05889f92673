package sim_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/seeds"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func (s *scenario) requireStatusFrom(names ...string) admin.Status {
	s.t.Helper()
	var addresses []string
	for _, name := range names {
		addresses = append(addresses, sim.GetAddress(name))
	}
	status, err := adminclient.FetchStatus(s.t.Context(), s.Pool, addresses)
	if err != nil {
		s.t.Fatal(err)
	}
	return admin.NewStatus(status)
}

// No write follows the fault, so s0 lacks no entry.
func TestStatusNamesAnIdleNodeWithoutInodes(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.DiskFaults("s0").FailCreates(syscall.ENOSPC)
		s.waitForCause(2*time.Second, "voter on s0 has an exhausted disk")
		if status := s.requireStatusFrom("s1"); !slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool {
			return node.Name == "s0" && node.Condition == "disk_exhausted"
		}) {
			t.Errorf("nodes=%+v, expected s0 to be disk_exhausted", status.Nodes)
		}
		s.RestartWithEmptyDisk("s1")
		s.waitForCause(5*time.Second, "has not joined yet")
		s.DiskFaults("s0").FailCreates(nil)
		s.WaitHealthy(recoveryTimeout)
	})
}

// The last inodes of a disk suffice for a probe file, and not for the tables of a flush.
func TestStatusNamesANodeThatCannotFlush(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.TransferLeadership(1, "s1")
		s.DiskFaults("s0").FailCreatesWithSuffix(".sst", syscall.ENOSPC)
		s.putValues(20, 16<<10, 0)
		s.waitForCause(10*time.Second, "voter on s0 has an exhausted disk")
		s.DiskFaults("s0").FailCreates(nil)
		s.WaitHealthy(recoveryTimeout)
	})
}

// s0 cannot save the state that adds s3.
func TestStatusUsesTheNewestClusterState(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(wire.MetadataShardID, "s1")
		s.DiskFaults("s0").FailCreates(syscall.EMFILE)
		s.addReadyStorage()
		if nodeCount := len(s.Storage("s0").Node().ClusterState().Nodes); nodeCount != 3 {
			t.Fatalf("s0 has node_count=%d, and the scenario needs 3", nodeCount)
		}
		if status := s.requireStatusFrom("s0"); len(status.Nodes) != 4 || status.MayBeOutdated {
			t.Errorf("status=%+v, expected a current one with 4 nodes", status)
		}
		s.Crash("s3", "s2")
		s.waitForCause(5*time.Second, "voter on s0 has cluster_state_version=")
	}, disableController)
}

func TestStatusOfACutOffNodeIsMarkedAndAvoided(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.Partition([]string{"s0"}, []string{"s1", "s2"})
		time.Sleep(5 * time.Second)
		if status := s.requireStatusFrom("s0"); !status.MayBeOutdated || status.Reporter != "s0" {
			t.Errorf("status=%+v, expected s0 to mark its own", status)
		}
		if status := s.requireStatusFrom("s0", "s1", "s2"); status.MayBeOutdated || status.UnavailableShardCount > 0 {
			t.Errorf("status=%+v, expected that of the majority", status)
		}
		s.Network.SetLinkLatency(sim.OperatorHost, "s1", 20*time.Millisecond, 0)
		s.Network.SetLinkLatency(sim.OperatorHost, "s2", 20*time.Millisecond, 0)
		_, status, err := adminclient.SelectCluster(t.Context(), s.Pool, s.StorageAddresses(), &seeds.Selector[*wire.ClusterStatus]{})
		if err != nil || status.MayBeOutdated || status.UnavailableShardCount > 0 {
			t.Errorf("error=%v, status=%v, expected that of the majority", err, status)
		}
	})
}
