// Package clienttest gives a unit test a real client.Client without a running cluster. Three storage nodes and a gateway run in the
// test's process, on an in-memory network and file system, so calls have the results, errors and limits that they have in production.
//
//	kv := clienttest.New(t)
//
// A Cluster also advances the clock of TTLs, injects faults and takes a configuration. Each one is independent, so tests can run in
// parallel. It works inside a testing/synctest bubble, where AdvanceClock is far cheaper than a long sleep.
package clienttest

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/configfile"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
)

const (
	hostName       = "clienttest"
	gatewayAddress = hostName + ":7100"
	proxyAddress   = hostName + ":7101"

	// controlTimeout bounds each method of a Cluster. It is also the silence after which a node would count as failed,
	// so that a busy test machine causes no election.
	controlTimeout = time.Minute
	// heartbeatInterval bounds the duration of AdvanceClock, because the nodes learn each other's clocks from heartbeats.
	heartbeatInterval = 10 * time.Millisecond
	pollInterval      = time.Millisecond
)

var storageAddresses = []string{hostName + ":7000", hostName + ":7001", hostName + ":7002"}

// New starts an empty cluster and returns a client of its namespace "default". Both stop when the test ends.
func New(t testing.TB) *client.Client {
	t.Helper()
	return NewCluster(t).NewClient()
}

// Cluster is a cluster that stops when its test ends. Its methods are safe for concurrent use,
// but end the test if they fail, so they belong on the test's goroutine.
type Cluster struct {
	t           testing.TB
	network     *simnet.Host
	pool        *transport.Pool
	proxy       *faultProxy
	clockOffset atomic.Int64

	mutex   sync.Mutex
	clients []*client.Client
}

// NewCluster starts an empty cluster that has the namespace "default".
func NewCluster(t testing.TB) *Cluster {
	t.Helper()
	c := &Cluster{t: t, network: simnet.New(0).Host(hostName)}
	c.pool = transport.NewPool(transport.ChannelOptions{Network: c.network})
	t.Cleanup(c.pool.Close)
	c.runStep("start the storage nodes", c.startStorage)
	c.runStep("start the gateway", c.startGateway)
	c.runStep("start the proxy", c.startProxy)
	return c
}

func (c *Cluster) startStorage(ctx context.Context) error {
	for index, address := range storageAddresses {
		name := fmt.Sprintf("storage-%d", index)
		process, err := node.StartStorage(node.StorageConfig{Config: storage.Config{
			Name: name, Zone: name, Address: address, Seeds: storageAddresses, Network: c.network,
			DataDir: "/data", FS: vfs.NewMem(), CacheBytes: 128 << 20, LogSegmentBytes: 1 << 20, LogRetainBytes: 8 << 20, WorkerCount: 2,
			HeartbeatInterval: heartbeatInterval, PeerTimeout: controlTimeout, DiskStallTimeout: controlTimeout,
			Admission: admission.Config{Disabled: true}, WallClock: c.GetTime,
		}})
		if err != nil {
			return err
		}
		c.t.Cleanup(func() { c.reportCloseError(name, process.Close()) })
	}
	return adminclient.Bootstrap(ctx, c.network, storageAddresses, 1)
}

func (c *Cluster) startGateway(ctx context.Context) error {
	process, err := node.StartGateway(node.GatewayConfig{Config: gateway.Config{
		Address: gatewayAddress, Seeds: storageAddresses, Network: c.network, Admission: admission.Config{Disabled: true},
	}})
	if err != nil {
		return err
	}
	c.t.Cleanup(func() { c.reportCloseError("the gateway", process.Close()) })
	for !process.Ready() {
		if !contexttime.Sleep(ctx, pollInterval) {
			return process.Gateway().CheckReady()
		}
	}
	return nil
}

func (c *Cluster) startProxy(ctx context.Context) error {
	listener, err := c.network.Listen(proxyAddress)
	if err != nil {
		return err
	}
	upstream, err := client.Dial(ctx, client.Config{Seeds: []string{gatewayAddress}, Network: c.network, MaxAttempts: math.MaxInt})
	if err != nil {
		return err
	}
	c.proxy = startFaultProxy(listener, upstream, c.pool.Get(gatewayAddress))
	c.t.Cleanup(func() { c.reportCloseError("the proxy", c.proxy.close()) })
	return nil
}

// NewClient returns a client of the namespace "default"; Client.WithNamespace selects another.
// It makes one attempt per call, so that its caller sees each injected fault.
func (c *Cluster) NewClient() *client.Client {
	c.t.Helper()
	var kv *client.Client
	c.runStep("connect", func(ctx context.Context) (err error) {
		kv, err = client.Dial(ctx, client.Config{Seeds: []string{proxyAddress}, Network: c.network, DisableDiscovery: true, MaxAttempts: 1})
		if err != nil {
			return err
		}
		c.t.Cleanup(func() { _ = kv.Close() }) // The test may have closed it.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.clients = append(c.clients, kv)
		if c.clockOffset.Load() == 0 {
			return nil
		}
		return c.waitForClock(ctx, kv)
	})
	return kv
}

// ApplyConfig replaces the configuration, as "kvgate config apply" does, with the content of a YAML file.
// It creates namespaces and declares their settings. The cluster enforces no tenant's limit.
func (c *Cluster) ApplyConfig(content string) {
	c.t.Helper()
	c.runStep("apply the configuration", func(ctx context.Context) error {
		file, err := configfile.Parse([]byte(content))
		if err != nil {
			return err
		}
		revision, err := adminclient.ApplyConfig(ctx, c.pool, storageAddresses, 0, file.Config, 0)
		if err != nil {
			return err
		}
		return c.waitForRevision(ctx, revision)
	})
}

// EnableFeed starts the change feed of a namespace, as "kvgate namespace enable-feed" does.
func (c *Cluster) EnableFeed(namespace string) {
	c.t.Helper()
	c.runStep("enable the change feed", func(ctx context.Context) error {
		cluster, err := backup.Connect(ctx, c.pool, storageAddresses, backup.Options{})
		if err != nil {
			return err
		}
		if err := cluster.SetFeed(ctx, namespace, true); err != nil {
			return err
		}
		config, err := cluster.FetchConfig(ctx)
		if err != nil {
			return err
		}
		return c.waitForRevision(ctx, config.Revision)
	})
}

func (c *Cluster) waitForRevision(ctx context.Context, revision uint64) error {
	if len(adminclient.WaitForRevision(ctx, c.pool, []string{gatewayAddress}, revision)) > 0 {
		return fmt.Errorf("the gateway has not confirmed revision=%d", revision)
	}
	return nil
}

// runStep ends the test if step fails or takes longer than controlTimeout.
func (c *Cluster) runStep(description string, step func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), controlTimeout)
	defer cancel()
	if err := step(ctx); err != nil {
		c.t.Fatalf("clienttest: %s: %v", description, err)
	}
}

func (c *Cluster) reportCloseError(name string, err error) {
	if err != nil {
		c.t.Errorf("clienttest: stop %s: %v", name, err)
	}
}
