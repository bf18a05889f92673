package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
)

// fixedOrderNetwork has the name "gateways:1", whose first address gets every dial of the name.
type fixedOrderNetwork struct {
	client.Network
	addresses []string
}

func (n fixedOrderNetwork) ResolveAddress(_ context.Context, address string) []string {
	if address == "gateways:1" {
		return n.addresses
	}
	return nil
}

func (n fixedOrderNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == "gateways:1" {
		address = n.addresses[0]
	}
	return n.Network.Dial(ctx, address)
}

func TestDialAsksEveryAddressOfAName(t *testing.T) {
	runWithCluster(t, 3, client.Config{}, func(t *testing.T, cluster *fakeCluster, _ *client.Client) {
		cluster.network.Pause("gateway-0")
		network := fixedOrderNetwork{cluster.network.Host("new"), []string{"gateway-0:1", "gateway-1:1", "gateway-2:1"}}
		db, err := client.Dial(newTimeoutContext(t, 200*time.Millisecond), client.Config{Seeds: []string{"gateways:1"}, Network: network})
		requireNoError(t, err)
		defer db.Close()
		requireNoError(t, db.Delete(t.Context(), newKey(0)))
	})
}

// A dial and a call take three round trips here.
func TestClientWorksOverSlowLink(t *testing.T) {
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 1200 * time.Millisecond} {
		runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, _ *client.Client) {
			cluster.network.SetLatency(roundTrip/2, 0)
			db, err := client.Dial(newTimeoutContext(t, 15*time.Second), client.Config{Seeds: []string{"gateway-0:1"}, Network: cluster.network.Host("distant")})
			requireNoError(t, err)
			defer db.Close()
			cluster.setList(cluster.startGateway(t, "gateway-new"))
			time.Sleep(30 * time.Second)
			requireNoError(t, db.CheckReady())
			requireNoError(t, db.Delete(t.Context(), newKey(0)))
			expectEqual(t, "gateway of the call", cluster.getRequests()[0].gateway, "gateway-new")
		})
	}
}

func TestReadinessFollowsSilentGateways(t *testing.T) {
	runWithCluster(t, 4, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		countFramesByGateway(t, cluster, db, 20)
		for _, name := range []string{"gateway-0", "gateway-1", "gateway-2", "gateway-3"} {
			cluster.network.Pause(name)
		}
		_, err := db.Get(newTimeoutContext(t, 4*time.Second), newKey(0))
		expectError(t, err, context.DeadlineExceeded)
		expectError(t, db.CheckReady(), client.ErrUnavailable)
		// A process that is not ready gets no calls, so it must recover without one.
		time.Sleep(time.Minute)
		cluster.network.Resume("gateway-0")
		time.Sleep(3 * time.Second)
		requireNoError(t, db.CheckReady())
	})
}
