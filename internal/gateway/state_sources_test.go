package gateway

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestClusterStatePollsSkipSilentNodes(t *testing.T) {
	pool := transport.NewPool(transport.ChannelOptions{})
	defer pool.Close()
	members := &membership{}
	for _, address := range []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"} {
		members.nodes = append(members.nodes, &storageNode{address: address, channel: pool.Get(address)})
	}
	g := &Gateway{config: Config{Seeds: []string{members.nodes[0].address}}}
	g.view.Store(&view{membership: members})
	requireSources := func(expected ...*storageNode) {
		t.Helper()
		for index := range 6 {
			if channel := g.selectSource(index).Channel; channel != expected[index%len(expected)].channel {
				t.Fatalf("index=%d selected address=%s, expected %s", index, channel.Address(), expected[index%len(expected)].address)
			}
		}
	}
	for _, node := range members.nodes[:2] {
		node.failingSince.Store(1)
	}
	requireSources(members.nodes[2])
	members.nodes[2].failingSince.Store(1)
	requireSources(members.nodes...)
}

// recordNewAddress serves nodeID on a new host, and adds a version of the cluster state with that address.
func (c *fakeCluster) recordNewAddress(nodeID uint64, host string) (address string) {
	c.serve(host, func(call *transport.Call) { c.handleCall(nodeID, call) })
	c.update(func() {
		c.state.Version++
		c.state.Nodes[nodeID-1].Address = host + ":1"
	})
	return host + ":1"
}

func (c *fakeCluster) requireKnownAddress(address string, timeout time.Duration) {
	c.t.Helper()
	advanceTime(timeout)
	if known := c.gateway.StorageAddresses(); !slices.Contains(known, address) {
		c.t.Fatalf("StorageAddresses=%v after timeout=%v, expected address=%s", known, timeout, address)
	}
}

// The first poll's source is random, so the versions outnumber the sources and each source has a turn.
func TestEachNewAddressArrivesPromptlyDespiteDeadSeeds(t *testing.T) {
	const deadSeedCount = 8
	for name, isSilent := range map[string]bool{"silent": true, "refusing": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newFakeCluster(t)
				var config Config
				for index := range deadSeedCount {
					host := fmt.Sprint("dead-", index)
					config.Seeds = append(config.Seeds, host+":1")
					if c.network.Host(host); isSilent {
						c.network.CrashSilently(host)
					}
				}
				c.startGateway(config)
				c.requireKnownAddress("storage-3:1", 100*time.Millisecond)
				for index := range 2 * (deadSeedCount + fakeNodeCount) {
					c.requireKnownAddress(c.recordNewAddress(3, fmt.Sprint("moved-", index)), 50*time.Millisecond)
				}
			})
		})
	}
}

// The metadata shard records one address per version. The connections to the old addresses get no reset.
func TestGatewayFollowsMoveOfAllNodesThroughOneSeed(t *testing.T) {
	runWithCluster(t, Config{Seeds: []string{"moved-1:1"}}, func(t *testing.T, c *fakeCluster) {
		for nodeID := uint64(1); nodeID <= fakeNodeCount; nodeID++ {
			c.network.CrashSilently(formatHost(nodeID))
		}
		address := c.recordNewAddress(1, "moved-1")
		// A request makes the gateway check its connections, which takes about 2.5 s.
		responses := c.startCall(newRequest(newGet(1)))
		c.requireKnownAddress(address, 3*time.Second)
		<-responses
		for nodeID := uint64(2); nodeID <= fakeNodeCount; nodeID++ {
			c.requireKnownAddress(c.recordNewAddress(nodeID, fmt.Sprint("moved-", nodeID)), 50*time.Millisecond)
		}
		c.callGateway(newPut(1, "a"), newPut(2, "b"), newPut(3, "c")).requireCodes(t, wire.CodeOK, wire.CodeOK, wire.CodeOK)
	})
}
