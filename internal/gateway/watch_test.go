package gateway

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestGatewayRefusesUntilASeedAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.network.Pause(formatHost(1))
		c.network.Pause(formatHost(2))
		c.startGateway(Config{})
		c.callGateway(newPut(2, "a")).requireCodes(t, wire.CodeUnavailable)
		c.network.Resume(formatHost(2))
		advanceTime(3 * time.Second)
		c.callGateway(newPut(2, "a")).requireCodes(t, wire.CodeOK)
		if c.gateway.Ready() {
			t.Error("ready without the leaders of node 1")
		}
		c.network.Resume(formatHost(1))
		advanceTime(time.Second)
		if !c.gateway.Ready() {
			t.Error("not ready with every leader")
		}
	})
}

func TestStateChangesArriveDespiteSilentNode(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.Pause(formatHost(1))
		replacement := c.startNode(4)
		c.update(func() {
			c.state.Version++
			c.state.Nodes[0].State = wire.NodeState_NODE_STATE_RETIRED
			c.state.Nodes = append(c.state.Nodes, replacement)
			c.state.Config.Namespaces = append(c.state.Config.Namespaces, &wire.Namespace{Name: "added", Id: 2})
		})
		c.electLeader(1, 4, true)
		advanceTime(6 * time.Second)
		request := newRequest(newPut(1, "a"))
		request.Namespace = "added"
		(<-c.startCall(request)).requireCodes(t, wire.CodeOK)
		if addresses := c.gateway.StorageAddresses(); !slices.Equal(addresses, []string{"storage-2:1", "storage-3:1", "storage-4:1"}) {
			t.Errorf("StorageAddresses=%v", addresses)
		}
	})
}

func TestStateOfAnotherClusterIsIgnored(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.update(func() { c.state = &wire.ClusterState{ClusterId: 2, EntryVersion: wire.MaxEntryVersion, Version: 9} })
		advanceTime(time.Minute)
		c.callGateway(newPut(1, "a")).requireCodes(t, wire.CodeOK)
	})
}

func TestGatewayReconnectsAfterSilentRestart(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.CrashSilently(formatHost(1))
		c.startNode(1)
		c.electLeader(2, 1, true)
		advanceTime(leadershipWait*5/4 + leadershipGrace + time.Second)
		c.callGateway(newPut(2, "a")).requireCodes(t, wire.CodeOK)
		if frames := c.getFrames(2); len(frames) > 0 {
			t.Errorf("the former leader received %v", frames)
		}
	})
}

func TestGatewayListFollowsStorageAndWithdrawal(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		var digest uint64
		requireList := func(expected ...string) {
			t.Helper()
			list := &wire.GatewayList{}
			err := c.client.Call(t.Context(), wire.Method_METHOD_WATCH_GATEWAYS, &wire.WatchGatewaysRequest{KnownDigest: digest, MaxWaitMs: 30_000}, list)
			if err != nil || !slices.Equal(list.Addresses, expected) || (list.Digest == digest) != (expected == nil) {
				t.Fatalf("list=%v error=%v, expected %v", list, err, expected)
			}
			digest = list.Digest
		}
		requireAnnouncement := func(expected string) {
			t.Helper()
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for nodeID := uint64(1); nodeID <= fakeNodeCount; nodeID++ {
				if address := c.gatewayAddresses[nodeID]; address != expected {
					t.Errorf("node %d has gateway_address=%q, expected %q", nodeID, address, expected)
				}
			}
		}
		requireList(gatewayAddress)
		requireList()
		requireAnnouncement(gatewayAddress)
		time.AfterFunc(time.Second, func() { c.update(func() { c.gatewayList = []string{"a:1", gatewayAddress, "z:1"} }) })
		requireList("a:1", gatewayAddress, "z:1")
		time.AfterFunc(time.Second, c.gateway.Withdraw)
		requireList("a:1", "z:1")
		advanceTime(5 * time.Millisecond)
		requireAnnouncement("")
		c.callGateway(newPut(1, "a")).requireCodes(t, wire.CodeOK)
	})
}
