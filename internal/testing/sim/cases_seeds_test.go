package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func listAddresses(names ...string) (addresses []string) {
	for _, name := range names {
		addresses = append(addresses, sim.GetAddress(name))
	}
	return addresses
}

// runWithForeignCluster has the scenario's cluster on s0 to s2, g0 and g1, and another on s3 to s5 and g2. Hosts reach
// the other one sooner. A node in seedsByName starts with those seeds.
func runWithForeignCluster(t *testing.T, run func(t *testing.T, s *scenario, seedsByName map[string][]string)) {
	foreignSeeds := listAddresses("s3", "s4", "s5")
	seedsByName := map[string][]string{"s3": foreignSeeds, "s4": foreignSeeds, "s5": foreignSeeds, "g2": foreignSeeds}
	replaceSeeds := func(name string, seeds *[]string) {
		if replacement, found := seedsByName[name]; found {
			*seeds = replacement
		}
	}
	options := sim.Options{GatewayCount: 2, ConfigureGateway: func(name string, config *node.GatewayConfig) { replaceSeeds(name, &config.Seeds) }}
	runScenario(t, options, func(t *testing.T, s *scenario) {
		for range foreignSeeds {
			s.AddStorage()
		}
		s.requireNoError(adminclient.Bootstrap(t.Context(), s.Network.Host(sim.OperatorHost), foreignSeeds, 1))
		s.AddGateway()
		time.Sleep(3 * time.Second)
		for _, starter := range []string{"s6", "g3", "c1"} {
			for _, name := range []string{"s0", "s1", "s2", "g0", "g1"} {
				s.Network.SetLinkLatency(name, starter, 20*time.Millisecond, 0)
			}
		}
		run(t, s, seedsByName)
	}, func(name string, config *node.StorageConfig) { replaceSeeds(name, &config.Seeds) })
}

func TestProcessesJoinTheClusterOfMostSeeds(t *testing.T) {
	runWithForeignCluster(t, func(t *testing.T, s *scenario, seedsByName map[string][]string) {
		seedsByName["s6"], seedsByName["g3"] = listAddresses("s3", "s0", "s1"), listAddresses("s3", "s0", "s1")
		expectedID := s.requireReport("s0").ClusterId
		s.AddStorage()
		s.AddGateway()
		time.Sleep(3 * time.Second)
		if clusterID := s.requireReport("s6").ClusterId; clusterID != expectedID {
			t.Errorf("the storage node has cluster_id=%x, expected %x", clusterID, expectedID)
		}
		for range 20 {
			s.Restart("g3")
			kv := s.NewClient("c1", func(config *client.Config) { config.Seeds = listAddresses("g2", "g0", "g1") })
			time.Sleep(300 * time.Millisecond)
			if gatewayID := s.fetchGatewayList("g3").ClusterId; gatewayID != expectedID || kv.ClusterID() != expectedID {
				t.Fatalf("the gateway has cluster_id=%x and the client %x, expected %x", gatewayID, kv.ClusterID(), expectedID)
			}
			s.requireNoError(kv.Close())
		}

		seedsByName["s3"] = listAddresses("s3", "s0", "s1")
		s.Restart("s3")
		time.Sleep(time.Second)
		if count := s.CountLogs("which is not that of most seeds"); count != 1 {
			t.Errorf("a node with the seeds of another cluster logged %d warnings, expected 1", count)
		}
	})
}

func TestProcessesJoinNoClusterWithoutMajority(t *testing.T) {
	runWithForeignCluster(t, func(t *testing.T, s *scenario, seedsByName map[string][]string) {
		seedsByName["s6"], seedsByName["g3"] = listAddresses("s3", "s0"), listAddresses("s3", "s0")
		s.AddStorage()
		s.AddGateway()
		config := client.Config{Seeds: listAddresses("g2", "g0"), Network: s.Network.Host("c1")}
		if kv, err := client.Dial(t.Context(), config); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "different clusters") {
			_ = kv.Close()
			t.Errorf("Dial has error=%v, expected a conflict", err)
		}
		// The other cluster must not win by a fault of this one's seed.
		s.Crash("s0")
		time.Sleep(10 * time.Second)
		if storageID, gatewayID := s.requireReport("s6").ClusterId, s.fetchGatewayList("g3").ClusterId; storageID != 0 || gatewayID != 0 {
			t.Errorf("the storage node has cluster_id=%x and the gateway %x, expected none", storageID, gatewayID)
		}
		if status := (&wire.ClusterStatus{}); s.Call("g3", wire.Method_METHOD_CLUSTER_STATUS, &wire.ClusterStatusRequest{}, status) != nil || status.Error == "" {
			t.Errorf("the gateway has the status of cluster_id=%x, expected an error in it", status.ClusterId)
		}
	})
}

func TestGatewayFollowsSwappedAddressesBesideStaleNode(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 3}, func(_ *testing.T, s *scenario) {
		s.Partition([]string{"s0"}, []string{"s1", "s2"})
		time.Sleep(40 * time.Second)
		s.Crash("s1", "s2")
		time.Sleep(5 * time.Second)
		s.restartAt(map[string]string{"s1": sim.GetAddress("s2"), "s2": sim.GetAddress("s1")})
		time.Sleep(20 * time.Second)
		for _, name := range s.GatewayNames() {
			if result, err := s.Execute(name, &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("key")}); err != nil || result.Code != wire.CodeOK {
				s.t.Errorf("put through gateway=%s: result=%v, error=%v", name, result, err)
			}
		}
	})
}

func TestRemovedNodeLearnsOfItsRemovalAfterAllPeersAreReplaced(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4, GatewayCount: 2}, func(_ *testing.T, s *scenario) {
		others, formerID := []string{"s1", "s2", "s3"}, s.requireReport("s0").Node.Id
		s.Partition([]string{"s0", "g0"}, append([]string{"g1", sim.OperatorHost}, others...))
		waitUntilReplicated := func() {
			time.Sleep(5 * time.Second)
			s.WaitUntil(3*time.Minute, func() error {
				status, err := adminclient.FetchStatus(s.t.Context(), s.Pool, listAddresses(others...))
				if err == nil && status.UnderReplicatedShardCount+status.UnavailableShardCount > 0 {
					return fmt.Errorf("problems=%v", status.Problems)
				}
				return err
			})
		}
		waitUntilReplicated()
		_, err := adminclient.Administer(s.t.Context(), s.Pool, listAddresses(others...), &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: "s0"}})
		s.requireNoError(err)
		for _, name := range others {
			s.RestartWithEmptyDisk(name)
			waitUntilReplicated()
		}
		s.Network.Heal()
		s.waitForRejoin("s0", formerID)
	})
}
