package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

const initShardCount = 12

func removeSeeds(_ string, config *node.StorageConfig) { config.Seeds = nil }

// resetCluster leaves empty storage nodes that belong to no cluster.
func (s *scenario) resetCluster() {
	s.Crash(s.NodeNames()...)
	for _, name := range s.StorageNames() {
		s.RestartWithEmptyDisk(name)
	}
}

func (s *scenario) runInit() error {
	return adminclient.Bootstrap(s.t.Context(), s.Network.Host(sim.OperatorHost), s.StorageAddresses(), initShardCount)
}

// interruptInit initializes s0 alone, and restarts every node, so that no request of that call remains valid.
func (s *scenario) interruptInit() {
	s.resetCluster()
	var isInterrupted atomic.Bool
	s.DiskFaults("s0").SetSyncLatency(100 * time.Millisecond)
	stop := s.startLoop(time.Millisecond, func() {
		// The report of s0 precedes its slow bootstrap, which precedes the others.
		if paths := s.Disk("s0").ListFiles(sim.DataDirectory); slices.Contains(paths, sim.DataDirectory+"/node/identity.tmp") && !isInterrupted.Swap(true) {
			s.Network.Isolate(sim.OperatorHost)
		}
	})
	if err := s.runInit(); err == nil {
		s.t.Fatal("the scenario needs the first init to fail")
	}
	stop()
	s.Restart(s.StorageNames()...)
	s.Network.Heal()
}

func (s *scenario) requireWorkingCluster() {
	s.Restart(s.GatewayNames()...)
	s.WaitHealthy(recoveryTimeout)
	s.kv = s.NewClient("c1")
	s.putValues(50, 100, 0)
	s.CompareChecksums()
}

func TestInterruptedInitLeavesNoDeadShard(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]storageOption{"with seeds": nil, "without seeds": {removeSeeds}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: 9, ShardCount: initShardCount}, func(t *testing.T, s *scenario) {
				s.interruptInit()
				time.Sleep(5 * time.Second)
				if err := s.runInit(); err != nil && !errors.Is(err, adminclient.ErrAlreadyInitialized) {
					t.Fatal(err)
				}
				s.requireWorkingCluster()
			}, options...)
		})
	}
}

func TestInitOutlastsRestartsDuringItsWait(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 6, ShardCount: initShardCount}, func(t *testing.T, s *scenario) {
		s.resetCluster()
		s.Crash("s5")
		result := make(chan error, 1)
		go func() { result <- s.runInit() }()
		time.Sleep(2 * time.Second)
		s.RestartWithEmptyDisk("s4")
		s.Restart("s1", "s2", "s3", "s5")
		if err := <-result; err != nil {
			t.Fatal(err)
		}
		s.requireWorkingCluster()
	})
}

// Two voters return with their disks from before init, while the only voter with the writes is down.
func TestDisksFromBeforeInitLoseNoWrite(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: initShardCount}, func(t *testing.T, s *scenario) {
		s.resetCluster()
		s.Crash(s.StorageNames()...)
		emptyDisks := map[string]*sim.DiskImage{"s1": s.CopyDisk("s1"), "s2": s.CopyDisk("s2")}
		s.Restart(s.StorageNames()...)
		if err := s.runInit(); err != nil {
			t.Fatal(err)
		}
		s.requireWorkingCluster()
		state := s.Storage("s0").Node().ClusterState()
		s.Crash(s.StorageNames()...)
		for name, disk := range emptyDisks {
			s.RestartWithDisk(name, disk)
			s.WaitUntil(recoveryTimeout, func() error { return s.Call(name, wire.Method_METHOD_PUSH_CLUSTER_STATE, state, &wire.AdminResponse{}) })
		}
		time.Sleep(20 * time.Second)
		for name, replica := range s.GetReplicas(1) {
			if !replica.Recovering {
				t.Errorf("node=%s has replica={%v}, expected it to await s0", name, replica)
			}
		}
		s.Restart("s0")
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
	})
}

// The process also restarts between its quarantine and its join.
func TestQuarantinedNodeRejoinsWithoutSeeds(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4}, func(_ *testing.T, s *scenario) {
		s.putValues(20, 100, 0)
		retiredID := s.requireReport("s3").Node.Id
		s.Crash("s3")
		s.WaitUntil(recoveryTimeout, func() error {
			return s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: "s3"}})
		})
		s.WaitHealthy(recoveryTimeout)
		s.Restart("s3")
		s.WaitUntil(recoveryTimeout, func() error {
			if s.CountLogs("data quarantined") == 0 {
				return errors.New("s3 has not quarantined its data")
			}
			return nil
		})
		s.Restart("s3")
		s.WaitUntil(recoveryTimeout, func() error {
			if report := s.requireReport("s3"); report.Node.Id == retiredID || report.ClusterId == 0 {
				return fmt.Errorf("s3 has not rejoined: report={%v}", report)
			}
			return s.CheckHealthy()
		})
		s.verifyValues()
	}, removeSeeds)
}

// The first state of v0.3.0 has no InitialEntryVersion, so a node that receives it later creates no first replica.
func TestCompletingInitOfEarlierReleaseIsNoSuccess(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 6, ShardCount: initShardCount}, func(t *testing.T, s *scenario) {
		s.resetCluster()
		s.Crash(s.StorageNames()...)
		emptyDisks := map[string]*sim.DiskImage{}
		for _, name := range s.StorageNames() {
			emptyDisks[name] = s.CopyDisk(name)
		}
		s.Restart(s.StorageNames()...)
		if err := s.runInit(); err != nil {
			t.Fatal(err)
		}
		state := s.Storage("s0").Node().ClusterState().CloneVT()
		state.InitialEntryVersion = nil
		s.Crash(s.StorageNames()...)
		for name, disk := range emptyDisks {
			s.RestartWithDisk(name, disk)
		}
		s.WaitUntil(recoveryTimeout, func() error { return s.Call("s0", wire.Method_METHOD_PUSH_CLUSTER_STATE, state, &wire.AdminResponse{}) })
		if err := s.runInit(); err == nil || !strings.Contains(err.Error(), "earlier release") {
			t.Errorf("error=%v, expected one that names the earlier release", err)
		}
	}, removeSeeds)
}
