package sim

import (
	"cmp"
	"context"
	"net"

	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
)

// vacantHost has no power, so an address that is routed to it is silent.
const vacantHost = "vacant"

// routedHost dials through the cluster's routes. A node listens at GetAddress wherever it is advertised, so
// the faults that name its host follow it to a new address.
type routedHost struct {
	*simnet.Host
	cluster *Cluster
}

func (c *Cluster) getNetwork(name string) transport.Network {
	return routedHost{c.Network.Host(name), c}
}

// Dial implements transport.Network. It looks the route up before it connects, as with a host name, so a dial
// that is in progress during a move reaches the address's previous holder.
func (h routedHost) Dial(ctx context.Context, address string) (net.Conn, error) {
	h.cluster.mutex.Lock()
	address = cmp.Or(h.cluster.routes[address], address)
	h.cluster.mutex.Unlock()
	return h.Host.Dial(ctx, address)
}

// GetAdvertisedAddress is GetAddress, unless MoveStorage has given the node another address.
func (c *Cluster) GetAdvertisedAddress(name string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if m := c.machines[name]; m != nil && m.movedAddress != "" {
		return m.movedAddress
	}
	return GetAddress(name)
}

// MisrouteAddress makes new connections to address reach the node with name, as an outdated DNS record does.
func (c *Cluster) MisrouteAddress(address, name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.routes[address] = GetAddress(name)
}

// MoveStorage gives stopped storage nodes the addresses in addressByName. An address that a node leaves and no
// other takes becomes silent.
func (c *Cluster) MoveStorage(addressByName map[string]string) {
	c.logger.Info("move", "addresses", addressByName)
	c.Network.CrashSilently(vacantHost)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name := range addressByName {
		c.routes[cmp.Or(c.machines[name].movedAddress, GetAddress(name))] = GetAddress(vacantHost)
	}
	for name, address := range addressByName {
		c.machines[name].movedAddress, c.routes[address] = address, GetAddress(name)
	}
}
