package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.opentelemetry.io/otel/trace"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/wire"
)

// Config configures a Gateway. Only Seeds is required.
type Config struct {
	// Address is advertised to clients. If it is empty, the gateway is not listed.
	Address string
	// Zone is the failure domain. A storage node is evicted only if gateways of two zones find it slow.
	// Clients in the zone prefer the gateway, and it prefers the zone's replicas to validate reads.
	Zone string
	// Seeds are addresses of storage nodes.
	Seeds []string
	// MinGeneration makes the gateway refuse requests while its cluster state has a lower generation.
	MinGeneration uint64
	// Network defaults to transport.TCP.
	Network    transport.Network
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Tracer records the spans of sampled requests. If it is nil, their trace parent is only passed on.
	Tracer trace.Tracer
	// Admission.Disabled also turns off Limits.
	Admission admission.Config
	// MaxParkTime is how long an operation waits for a usable leader. The default is 1 s.
	MaxParkTime time.Duration
	// Reads has the policies of reads.
	Reads ReadConfig
	// CacheBytes bounds the rows that the gateway caches for declared prefixes. 0 selects DefaultCacheBytes.
	CacheBytes int64
	// OnConfig, if set, receives each cluster configuration before requests use it, one at a time.
	OnConfig func(*wire.ClusterConfig)
	// Limits bounds the calls and bytes of the gateway and of the servers in front of it. A zero field
	// selects that of quota.GatewayLimits.
	Limits quota.Limits
	// Loops is that of the server that calls Handle, or nil.
	Loops *eventloop.Group
}

func (c *Config) validate() error {
	if len(c.Seeds) == 0 {
		return errors.New("gateway: Seeds is empty; it needs the address of at least one storage node")
	}
	for index, seed := range c.Seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return fmt.Errorf("gateway: Seeds[%d]=%q is not host:port: %w", index, seed, err)
		}
	}
	if c.CacheBytes < 0 {
		return fmt.Errorf("gateway: CacheBytes=%d is negative", c.CacheBytes)
	}
	if c.MaxParkTime < 0 {
		return fmt.Errorf("gateway: MaxParkTime=%s is negative", c.MaxParkTime)
	}
	return c.Limits.Validate()
}
