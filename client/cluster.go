package client

import (
	"fmt"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// clusterIdentity is the ID of the cluster that Dial has selected, or else of the first that a gateway has named.
// Every later request carries it, so a gateway of another cluster that takes over an address executes nothing.
type clusterIdentity struct {
	id atomic.Uint64
	// generation is the highest that a gateway of the cluster has reported. Every request carries it too, so a gateway
	// that still uses the nodes that trust-survivors has retired executes nothing.
	generation atomic.Uint64
}

// observe records a gateway's cluster and generation. It returns an error if reportedID, unless 0, is not the client's cluster.
func (c *clusterIdentity) observe(reportedID, generation uint64) error {
	if reportedID == 0 {
		return nil
	}
	if c.id.Load() == 0 {
		c.id.CompareAndSwap(0, reportedID)
	}
	if c.id.Load() != reportedID {
		return fmt.Errorf("it belongs to cluster_id=%016x, but this client to cluster_id=%016x; restart the client to move it", reportedID, c.id.Load())
	}
	for known := c.generation.Load(); known < generation; known = c.generation.Load() {
		c.generation.CompareAndSwap(known, generation)
	}
	return nil
}

// checkResponse turns the answer of another cluster's gateway into a transport error, so that the frame
// fails over. The gateway has executed it only if it was sent before the client knew its cluster.
func (c *clusterIdentity) checkResponse(response *wire.Response) error {
	err := c.observe(response.Load.GetClusterId(), response.Load.GetGeneration())
	if err != nil && response.Failure != nil {
		return fmt.Errorf("%w: %w", transport.ErrNotSent, err)
	}
	return err
}

// ClusterID returns the ID of the client's cluster, or 0 until a gateway has named it. A client stays
// with that cluster for life, also if another one takes over its gateways' addresses.
func (c *Client) ClusterID() uint64 {
	return c.core.fleet.cluster.id.Load()
}

// CheckReady returns nil if a gateway of the client's cluster answers and reaches the storage nodes.
// Otherwise its error matches ErrUnavailable. It does no I/O, so it suits a readiness probe.
func (c *Client) CheckReady() error {
	if c.core.lifetime.Err() != nil {
		return newError(newUnavailableResult("the client is closed"), nil, ErrClosed)
	}
	if failure := c.core.discovery.failure.Load(); failure != nil {
		return newError(newUnavailableResult("%v", *failure), nil, nil)
	}
	return nil
}
