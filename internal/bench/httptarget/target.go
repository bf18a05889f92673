// Package httptarget drives the HTTP API with ordinary HTTP clients, which read no load signal.
//
// Each client has a LIFO pool, that of Go's net/http or of Node's http.Agent. A new connection goes
// to a random gateway, as it would behind a DNS name or a TCP load balancer. A stage is one batch.
package httptarget

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/security"
)

// Spec is the behavior of the clients. builtin/burst.yaml of package scenario explains each parameter.
type Spec struct {
	MaxIdleConnections int           `yaml:"max_idle_connections" range:"0,100000"`
	SendActionHeaders  bool          `yaml:"send_action_headers"`
	SendTimeout        bool          `yaml:"send_timeout"`
	MaxAttempts        int           `yaml:"max_attempts" range:"1,100"`
	ReconnectPeriod    time.Duration `yaml:"reconnect_period" range:"0s,1h"`
	SlowReaders        int           `yaml:"slow_readers" range:"0,10000"`
	NodeProcesses      int           `yaml:"node_processes" range:"0,256"`
}

// Config describes a set of clients. Client i belongs to the tenant named TenantPrefix followed by i
// modulo TenantCount.
type Config struct {
	Spec
	// Gateways maps each gateway's HTTP address to the name under which its load is reported.
	Gateways                 map[string]string
	Access                   security.TenantAccess
	TenantPrefix             string
	ClientCount, TenantCount int
	// Network, unless nil, replaces TCP. It does not apply to TLS or to Node processes.
	Network client.Network
}

// Target implements target.Fleet.
type Target struct {
	config    Config
	addresses []string
	// loads is keyed by HTTP address.
	loads   map[string]*target.LoadMeter
	clients []*httpClient
	relays  []*nodeRelay

	stop       context.CancelFunc
	goroutines sync.WaitGroup
}

type httpClient struct {
	transport *http.Transport
	// id selects the client's agent in a relay.
	id, tenant string
}

// New starts the clients. They connect on first use.
func New(ctx context.Context, config Config) (*Target, error) {
	t := &Target{config: config, loads: map[string]*target.LoadMeter{}}
	for address := range config.Gateways {
		t.addresses, t.loads[address] = append(t.addresses, address), &target.LoadMeter{}
	}
	ctx, t.stop = context.WithCancel(ctx)
	for range config.NodeProcesses {
		relay, err := startNodeRelay(ctx, t.addresses, config.MaxIdleConnections, config.Access.CAFile)
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
		t.relays = append(t.relays, relay)
	}
	for index := range config.ClientCount {
		t.clients = append(t.clients, t.newClient(index))
	}
	if config.ReconnectPeriod > 0 {
		t.goroutines.Go(func() { t.reconnectPeriodically(ctx) })
	}
	if err := t.startSlowReaders(ctx); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

func (t *Target) newClient(index int) *httpClient {
	transport := &http.Transport{
		DialContext:         func(ctx context.Context, _, _ string) (net.Conn, error) { return t.dialGateway(ctx) },
		MaxIdleConnsPerHost: t.config.MaxIdleConnections, DisableKeepAlives: t.config.MaxIdleConnections == 0,
		IdleConnTimeout: 90 * time.Second, DisableCompression: true,
	}
	if len(t.relays) > 0 {
		// The pool under test is in the relay; this one only has to stay out of the way.
		transport = t.relays[index%len(t.relays)].transport
	}
	return &httpClient{transport: transport, id: strconv.Itoa(index), tenant: t.config.TenantPrefix + strconv.Itoa(index%t.config.TenantCount)}
}

func (t *Target) setTenant(header http.Header, tenant string) {
	header.Set("Kvgate-Tenant", tenant)
	t.config.Access.SetAuthorization(header, tenant)
}

func (t *Target) dialGateway(ctx context.Context) (net.Conn, error) {
	address := t.addresses[rand.IntN(len(t.addresses))]
	if config := t.config.Access.TLS; config != nil {
		return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	}
	if t.config.Network != nil {
		return t.config.Network.Dial(ctx, address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// reconnectPeriodically empties every pool at the same instant, as the restart of a load balancer does.
func (t *Target) reconnectPeriodically(ctx context.Context) {
	for contexttime.Sleep(ctx, t.config.ReconnectPeriod) {
		t.closeIdleConnections()
	}
}

func (t *Target) closeIdleConnections() {
	for _, instance := range t.clients {
		instance.transport.CloseIdleConnections()
	}
}

// NewExecutor implements target.Target.
func (t *Target) NewExecutor() target.Executor { return &executor{target: t} }

// FrameCount returns the number of HTTP requests that reached a connection.
func (t *Target) FrameCount() (count uint64) {
	for _, load := range t.loads {
		count += load.UpdateLoad(0, target.GatewayLoad{}).FrameCount
	}
	return count
}

// AddGatewayLoads implements target.Fleet.
func (t *Target) AddGatewayLoads(loads map[string]target.GatewayLoad) {
	for address, load := range t.loads {
		name := t.config.Gateways[address]
		loads[name] = loads[name].Add(load.UpdateLoad(0, target.GatewayLoad{}))
	}
}

// Close stops the clients and their processes.
func (t *Target) Close() error {
	t.stop()
	t.goroutines.Wait()
	t.closeIdleConnections()
	for _, relay := range t.relays {
		relay.waitForExit()
	}
	return nil
}
