package sim_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

const (
	// moveServiceTimeout is the time from a restart at new addresses until every shard serves through a gateway.
	moveServiceTimeout = 30 * time.Second
	// movedSeed stands for a DNS name that follows s0, or for a list of seeds that has been brought up to date.
	movedSeed = "new0:7000"
)

func (s *scenario) restartAt(addressByName map[string]string) {
	names := slices.Sorted(maps.Keys(addressByName))
	s.CutPower(names...)
	s.MoveStorage(addressByName)
	s.Restart(names...)
}

// requireRecordedAddresses waits until every node's cluster state has each node's identity and current address.
func (s *scenario) requireRecordedAddresses(nodeIDs map[string]uint64) {
	s.t.Helper()
	s.WaitHealthy(recoveryTimeout)
	s.WaitUntil(recoveryTimeout, func() error {
		for _, observer := range s.StorageNames() {
			for name, nodeID := range nodeIDs {
				if member := s.Storage(observer).Node().ClusterState().FindNode(nodeID); member.IsRetired() || member.Address != s.GetAdvertisedAddress(name) {
					return fmt.Errorf("node=%s has member=%v, expected address=%s", observer, member, s.GetAdvertisedAddress(name))
				}
			}
		}
		return nil
	})
}

func (s *scenario) listNodeIDs() map[string]uint64 {
	nodeIDs := map[string]uint64{}
	for _, name := range s.StorageNames() {
		nodeIDs[name] = s.requireReport(name).Node.Id
	}
	return nodeIDs
}

func TestNodesRestartAtOtherAddresses(t *testing.T) {
	manyAddresses := map[string]string{}
	for index := range 6 {
		manyAddresses[fmt.Sprint("s", index)] = fmt.Sprintf("new%d:7000", index)
	}
	for name, test := range map[string]struct {
		storageCount  int
		addressByName map[string]string
	}{
		"two move":            {3, map[string]string{"s1": "new1:7000", "s2": "new2:7000"}},
		"two swap":            {3, map[string]string{"s1": "s2:7000", "s2": "s1:7000"}},
		"all move":            {3, map[string]string{"s0": movedSeed, "s1": "new1:7000", "s2": "new2:7000"}},
		"all rotate":          {3, map[string]string{"s0": "s1:7000", "s1": "s2:7000", "s2": "s0:7000"}},
		"one takes a vacancy": {3, map[string]string{"s0": "new3:7000", "s1": "s0:7000", "s2": "new2:7000"}},
		"all the seeds move":  {4, map[string]string{"s0": "new3:7000", "s1": "new1:7000", "s2": "new2:7000"}},
		"all of many move":    {len(manyAddresses), manyAddresses},
	} {
		t.Run(name, func(t *testing.T) {
			options := sim.Options{StorageCount: test.storageCount, ShardCount: 4, ConfigureGateway: func(_ string, config *node.GatewayConfig) {
				config.Seeds = append(config.Seeds, movedSeed)
			}}
			runScenario(t, options, func(_ *testing.T, s *scenario) {
				s.putValues(20, 100, 0)
				nodeIDs := s.listNodeIDs()
				s.restartAt(test.addressByName)
				s.requireService(moveServiceTimeout)
				s.requireRecordedAddresses(nodeIDs)

				originalAddresses := map[string]string{}
				for name := range test.addressByName {
					originalAddresses[name] = sim.GetAddress(name)
				}
				s.restartAt(originalAddresses)
				s.requireService(moveServiceTimeout)
				s.requireRecordedAddresses(nodeIDs)
				s.CompareChecksums()
			}, func(_ string, config *node.StorageConfig) { config.Seeds = append(config.Seeds, movedSeed) })
		})
	}
}

func TestEmptyNodeAtVacatedAddressRetiresNoOtherNode(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		nodeIDs, added := s.listNodeIDs(), s.AddStorage()
		s.Crash("s1", added)
		s.MoveStorage(map[string]string{"s1": "new1:7000", added: sim.GetAddress("s1")})
		s.Restart(added)
		s.WaitUntil(recoveryTimeout, func() error {
			if !s.Storage(added).Ready() {
				return fmt.Errorf("node=%s has not joined", added)
			}
			return nil
		})
		s.Restart("s1")
		s.requireRecordedAddresses(nodeIDs)
		s.verifyValues()
	})
}

// The metadata shard waits for s0, so it cannot record the address of s1.
func TestTrustSurvivorsReachesMovedNode(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		value := s.incrementOn(s.StorageNames()...)
		s.Crash("s0")
		s.restartAt(map[string]string{"s1": "new1:7000"})
		s.requireWaitFor("s0", value)
		s.requireTrust(2, "s0")
		s.requireService(moveServiceTimeout)
	})
}

func TestConnectionsDoNotOutlastOutdatedHostName(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		s.Crash("s1")
		s.MisrouteAddress(sim.GetAddress("s1"), "s2")
		for range 10 {
			time.Sleep(300 * time.Millisecond)
			_, _ = s.GetStatus() // It only makes s0 connect.
		}
		if s.CountLogs("peer expects another node") == 0 || s.CountLogs("malformed frame") > 0 {
			t.Error("the log does not name the cause of the closed connections")
		}
		s.MoveStorage(map[string]string{"s1": sim.GetAddress("s1")})
		s.Restart("s1")
		s.Pool.Get(sim.GetAddress("s1")).Reset()
		s.WaitHealthy(recoveryTimeout)
		s.TransferLeadership(1, "s1")
		s.requireService(restartServiceTimeout)
	}, disableController)
}
