package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// OperatorHost is the host of Call, GetStatus and the other control requests.
	OperatorHost = "operator"
	// ZoneCount is the number of zones. Storage node i and gateway i are in zone i modulo ZoneCount.
	ZoneCount = 3

	port         = "7000"
	startTimeout = 30 * time.Second
)

// Options configures a Cluster. The zero value of each field selects its default.
type Options struct {
	Seed uint64
	// StorageCount nodes are named s0, s1 and so on. The default is 3.
	StorageCount int
	// GatewayCount gateways are named g0, g1 and so on. The default is 2.
	GatewayCount int
	// ShardCount counts the data shards, whose IDs start at 1. The default is 2.
	ShardCount int
	// Namespace, if set, is created beside "default", and the clients of NewClient use it.
	Namespace *wire.Namespace
	// NetworkLatency is one way. The default is 500 µs, with as much NetworkJitter.
	NetworkLatency, NetworkJitter time.Duration
	// SyncLatency defaults to 1 ms.
	SyncLatency time.Duration
	// DelaysPebbleSyncs extends SyncLatency and stalls from the other files to those of the state machine.
	DelaysPebbleSyncs bool
	// OmitsSyncedCopies makes a sync cheap, because it then does not copy the file. Such a disk cannot lose power or be cloned.
	OmitsSyncedCopies bool
	// ConfigureStorage and ConfigureGateway may edit a node's configuration before each start.
	ConfigureStorage func(name string, config *node.StorageConfig)
	ConfigureGateway func(name string, config *node.GatewayConfig)
	// LogOutput receives the logs of all nodes. By default a failed test prints their end.
	LogOutput io.Writer
}

// Cluster is a running cluster. It must be created inside a synctest bubble, and it stops when the
// test ends. Its methods are safe for concurrent use, except that the calls which start or stop one
// node must not overlap. Methods without an error result end the test when they fail, so those that
// wait or send requests belong on the test's goroutine.
type Cluster struct {
	// Network injects network faults by host name.
	Network *simnet.Network
	// Pool has the connections of OperatorHost.
	Pool *transport.Pool

	t       testing.TB
	options Options
	// namespace is options.Namespace with its ID.
	namespace *wire.Namespace
	log       *logSink
	logger    *slog.Logger

	// mutex guards the fields below and those of every machine. It is never held across a wait.
	mutex                      sync.Mutex
	random                     *rand.Rand
	machines                   map[string]*machine
	storageNames, gatewayNames []string
	clients                    []*client.Client
	// routes has the listening address behind each address that MoveStorage has changed.
	routes map[string]string
	// lossRatios has the ratios of the packet losses in force, by sender and receiver.
	lossRatios map[[2]string][]float64
}

// Start creates a cluster and returns once it is healthy.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.StorageCount = cmp.Or(options.StorageCount, 3)
	options.GatewayCount = cmp.Or(options.GatewayCount, 2)
	options.ShardCount = cmp.Or(options.ShardCount, 2)
	options.NetworkLatency = cmp.Or(options.NetworkLatency, 500*time.Microsecond)
	options.NetworkJitter = cmp.Or(options.NetworkJitter, options.NetworkLatency)
	options.SyncLatency = cmp.Or(options.SyncLatency, time.Millisecond)
	c := &Cluster{
		Network:    simnet.New(options.Seed),
		t:          t,
		options:    options,
		log:        &logSink{output: options.LogOutput},
		random:     rand.New(rand.NewPCG(options.Seed, 0)),
		machines:   map[string]*machine{},
		routes:     map[string]string{},
		lossRatios: map[[2]string][]float64{},
	}
	c.logger = c.log.newLogger("harness")
	c.Network.SetLatency(options.NetworkLatency, options.NetworkJitter)
	c.Pool = transport.NewPool(transport.ChannelOptions{Network: c.getNetwork(OperatorHost)})
	t.Cleanup(c.close)
	for range options.StorageCount {
		c.AddStorage()
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := adminclient.Bootstrap(ctx, c.Network.Host(OperatorHost), c.StorageAddresses(), options.ShardCount); err != nil {
		t.Fatalf("bootstrap: %v", err)
	}
	if options.Namespace != nil {
		config := &wire.ClusterConfig{Namespaces: c.listNamespaces()}
		request := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}}
		state, err := adminclient.Administer(ctx, c.Pool, c.StorageAddresses(), request)
		if err != nil {
			t.Fatalf("create namespace=%s: %v", options.Namespace.Name, err)
		}
		c.namespace = state.Config.FindNamespace(options.Namespace.Name)
	}
	for range options.GatewayCount {
		c.AddGateway()
	}
	c.WaitHealthy(startTimeout)
	return c
}

// listNamespaces returns those that Start creates.
func (c *Cluster) listNamespaces() []*wire.Namespace {
	namespaces := []*wire.Namespace{{Name: "default"}}
	if c.options.Namespace != nil {
		namespaces = append(namespaces, c.options.Namespace)
	}
	return namespaces
}

func (c *Cluster) close() {
	if c.t.Failed() && c.options.LogOutput == nil {
		c.t.Logf("the end of the node logs:\n%s", c.log.getTail())
	}
	for _, kv := range c.clients {
		_ = kv.Close()
	}
	c.Pool.Close()
	c.Crash(c.NodeNames()...)
}

// AddStorage starts a storage node with an empty disk, which joins by itself, and returns its name.
func (c *Cluster) AddStorage() string {
	c.mutex.Lock()
	index := len(c.storageNames)
	name := formatStorageName(index)
	c.storageNames = append(c.storageNames, name)
	c.machines[name] = &machine{name: name, zone: fmt.Sprintf("zone%d", index%ZoneCount), disk: c.newEmptyDisk()}
	c.mutex.Unlock()
	c.Restart(name)
	return name
}

func formatStorageName(index int) string {
	return fmt.Sprintf("s%d", index)
}

// AddGateway starts a gateway and returns its name.
func (c *Cluster) AddGateway() string {
	c.mutex.Lock()
	name := fmt.Sprintf("g%d", len(c.gatewayNames))
	c.machines[name] = &machine{name: name, zone: fmt.Sprintf("zone%d", len(c.gatewayNames)%ZoneCount)}
	c.gatewayNames = append(c.gatewayNames, name)
	c.mutex.Unlock()
	c.Restart(name)
	return name
}

// NewClient connects an SDK client from hostName to all gateways. The cluster closes it.
func (c *Cluster) NewClient(hostName string, configure ...func(*client.Config)) *client.Client {
	c.t.Helper()
	config := client.Config{Seeds: getAddresses(c.GatewayNames()), Network: c.Network.Host(hostName)}
	config.Namespace = c.options.Namespace.GetName()
	for _, edit := range configure {
		edit(&config)
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), startTimeout)
	defer cancel()
	kv, err := client.Dial(ctx, config)
	if err != nil {
		c.t.Fatalf("dial from host=%s: %v", hostName, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clients = append(c.clients, kv)
	return kv
}

// StorageNames returns the names of the storage nodes, running or not.
func (c *Cluster) StorageNames() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.storageNames)
}

// GatewayNames returns the names of the gateways, running or not.
func (c *Cluster) GatewayNames() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.gatewayNames)
}

// NodeNames returns StorageNames and GatewayNames.
func (c *Cluster) NodeNames() []string {
	return append(c.StorageNames(), c.GatewayNames()...)
}

// StorageAddresses returns the advertised addresses of StorageNames.
func (c *Cluster) StorageAddresses() (addresses []string) {
	for _, name := range c.StorageNames() {
		addresses = append(addresses, c.GetAdvertisedAddress(name))
	}
	return addresses
}

// GetAddress returns the address of a node.
func GetAddress(name string) string {
	return net.JoinHostPort(name, port)
}

func getAddresses(names []string) []string {
	addresses := make([]string, len(names))
	for index, name := range names {
		addresses[index] = GetAddress(name)
	}
	return addresses
}

// Partition blocks both directions between each host of left and each of right, until Network.Heal.
func (c *Cluster) Partition(left, right []string) {
	c.logger.Info("partition", "left", left, "right", right)
	c.Network.Partition(left, right)
}

// CountLogs returns how many log records of all nodes, at any level, contain text.
func (c *Cluster) CountLogs(text string) int {
	return c.log.countRecords(text)
}
