package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A secureCluster has three storage nodes with TLS on a simulated network.
type secureCluster struct {
	t       *testing.T
	network *simnet.Network
	store   security.Store
	hosts   []string
	admin   *security.Credentials
	pool    *transport.Pool
}

func startSecureCluster(t *testing.T) *secureCluster {
	c := &secureCluster{t: t, network: simnet.New(1), store: security.Store(filepath.Join(t.TempDir(), "secrets")), hosts: []string{"storage-0", "storage-1", "storage-2"}}
	c.requireNoError(c.store.Create(nil, time.Now().Add(time.Hour)))
	for _, name := range c.hosts {
		node, err := StartStorage(StorageConfig{Security: Security{Credentials: c.loadCredentials(security.RoleStorage)}, Config: storage.Config{
			Name: name, Zone: name, Address: name + ":1", DataDir: "/data", Seeds: seeds, CacheBytes: 8 << 20, FS: vfs.NewMem(), Network: c.network.Host(name),
		}})
		c.requireNoError(err)
		t.Cleanup(func() { _ = node.Close() })
	}
	c.admin = c.loadCredentials(security.RoleAdmin)
	adminNetwork := c.admin.SecureNetwork(c.network.Host("operator"))
	c.requireNoError(adminclient.Bootstrap(t.Context(), adminNetwork, seeds, 1))
	c.pool = transport.NewPool(transport.ChannelOptions{Network: adminNetwork})
	t.Cleanup(c.pool.Close)
	return c
}

func (c *secureCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *secureCluster) loadCredentials(role security.Role) *security.Credentials {
	credentials, err := security.Load(c.store.Directory(string(role)), role)
	c.requireNoError(err)
	return credentials
}

func (c *secureCluster) startGateway(name string, seeds []string) *Gateway {
	started, err := StartGateway(GatewayConfig{
		Security: Security{Credentials: c.loadCredentials(security.RoleGateway)}, Config: gateway.Config{Address: name + ":1", Seeds: seeds, Network: c.network.Host(name)},
	})
	c.requireNoError(err)
	waitUntil(c.t, "the gateway has a state", func() bool { return started.gateway.ClusterID() != 0 })
	return started
}

func (c *secureCluster) commitToken(token *wire.Token) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	if unconfirmed, err := adminclient.ChangeAccess(ctx, c.pool, seeds, &wire.AccessPolicy{Tokens: []*wire.Token{token}}); err != nil || len(unconfirmed) > 0 {
		c.t.Fatalf("unconfirmed=%q and error=%v, expected neither", unconfirmed, err)
	}
}

func TestGatewayThatStartsCutOffAcceptsNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSecureCluster(t)
		secret, token := security.NewToken("chat", []string{"default"}, time.Now().Add(time.Hour))
		c.commitToken(token)
		time.Sleep(time.Second)
		for _, isolated := range []string{"storage-0", "started"} {
			for _, name := range []string{"storage-1", "storage-2", "operator"} {
				c.network.Block(name, isolated)
				c.network.Block(isolated, name)
			}
		}
		time.Sleep(30 * time.Second)
		token.Revoked = true
		c.commitToken(token)
		started := c.startGateway("started", seeds[:1])
		defer started.Close()
		for range 10 {
			if _, failure := started.authenticateToken(secret, time.Now()); failure.GetCode() != wire.CodeUnavailable {
				t.Fatalf("failure=%v, expected a refusal", failure)
			}
			if err := started.checkReady(); err == nil || !strings.Contains(err.Error(), "metadata shard") {
				t.Fatalf("checkReady returned error=%v, expected one that names the metadata shard", err)
			}
			time.Sleep(time.Second)
		}
		c.network.Heal()
		waitUntil(t, "the gateway is ready", started.Ready)
		if _, failure := started.authenticateToken(secret, time.Now()); failure.GetCode() != wire.CodeUnauthenticated {
			t.Errorf("failure=%v, expected the rejection of the revoked token", failure)
		}
	})
}

func TestRunningGatewayAcceptsTokenWithoutMetadataShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSecureCluster(t)
		secret, token := security.NewToken("chat", []string{"default"}, time.Now().Add(time.Hour))
		c.commitToken(token)
		running := c.startGateway("running", seeds)
		defer running.Close()
		waitUntil(t, "the gateway is ready", running.Ready)
		for _, name := range c.hosts {
			c.network.Block("running", name)
		}
		time.Sleep(time.Minute)
		if _, failure := running.authenticateToken(secret, time.Now()); failure != nil {
			t.Errorf("failure=%v, expected none", failure)
		}
	})
}

// The gateway receives no cluster state after the revocation, but its requests reach the storage nodes.
func TestStorageRefusesRevokedTokenOfDismissedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSecureCluster(t)
		secret, token := security.NewToken("chat", []string{"default"}, time.Now().Add(time.Hour))
		c.commitToken(token)
		credentials := c.loadCredentials(security.RoleGateway)
		// The first state can come from a seed that lacks the token, so the policy follows every state until the revocation.
		var isPolicyFrozen atomic.Bool
		dismissed, err := gateway.New(gateway.Config{
			Seeds: seeds, Network: credentials.SecureNetwork(c.network.Host("dismissed")),
			OnConfig: func(config *wire.ClusterConfig) {
				if !isPolicyFrozen.Load() {
					credentials.SetPolicy(config)
				}
			},
		})
		c.requireNoError(err)
		defer dismissed.Close()
		waitUntil(t, "the gateway is ready", dismissed.Ready)
		requireCodes := func(expected wire.Code) {
			t.Helper()
			grant, failure := credentials.AuthenticateToken(secret, time.Now())
			put := &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("key")}
			get := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte("key")}
			cachedGet := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte("cached")}
			for _, operations := range [][]*wire.Operation{{put}, {get}, {get, put, get}, {cachedGet}} {
				request := &wire.Request{Namespace: "default", Operations: operations}
				if failure = cmp.Or(failure, grant.AuthorizeRequest(request)); failure != nil {
					t.Fatalf("the gateway itself rejects the token: %v", failure)
				}
				response := dismissed.Execute(t.Context(), request)
				for index := range operations {
					if result := response.ResultAt(index); result.Code != expected {
						t.Errorf("operations=%v have result=%v, expected code=%s", operations, result, expected)
					}
				}
			}
		}
		// The last get of each round is a hit in the gateway's cache.
		config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default", CachedPrefixes: []string{"cached"}}}}
		_, err = adminclient.ApplyConfig(t.Context(), c.pool, seeds, 0, config, 0)
		c.requireNoError(err)
		cachedPut := &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("cached")}
		dismissed.Execute(t.Context(), &wire.Request{Namespace: "default", Operations: []*wire.Operation{cachedPut}})
		waitUntil(t, "the gateway caches the row", func() bool {
			requireCodes(wire.CodeOK)
			return dismissed.GetCacheSizeBytes() > 0
		})
		isPolicyFrozen.Store(true)
		token.Revoked = true
		c.commitToken(token)
		requireCodes(wire.CodeUnavailable)
	})
}

// A revocation waits neither for a draining gateway, nor for one that starts later from an outdated seed.
func TestUnlistedGatewayAcceptsNoRevokedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSecureCluster(t)
		network, hosts, admin, pool, requireNoError, startGateway := c.network, c.hosts, c.admin, c.pool, c.requireNoError, c.startGateway
		draining, other := startGateway("draining", seeds), startGateway("other", seeds)
		defer draining.Close()
		defer other.Close()
		waitUntil(t, "the gateways are ready", func() bool { return draining.Ready() && other.Ready() })
		secret, token := security.NewToken("chat", []string{"default"}, time.Now().Add(time.Hour))
		changeAccess := func() { c.commitToken(token) }
		changeAccess()
		tenantTLS, tenantSecret := admin.NewClientTLS(), secret
		tenantTLS.Certificates, tenantTLS.GetClientCertificate = nil, nil
		tenant := transport.NewChannel("draining:1", transport.ChannelOptions{Network: transport.NewTLSNetwork(network.Host("tenant"), transport.TLSOptions{
			GetClientCredentials: func() (*tls.Config, string, error) { return tenantTLS, tenantSecret, nil },
		})})
		defer tenant.Close()
		execute := func(channel *transport.Channel, operation *wire.Operation) (*wire.Response, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			response := &wire.Response{}
			operation.PartitionKey = []byte("key")
			return response, channel.Call(ctx, wire.Method_METHOD_EXECUTE, &wire.Request{Namespace: "default", Operations: []*wire.Operation{operation}}, response)
		}
		putAndRequire := func(value, expected string) {
			t.Helper()
			_, _ = execute(tenant, &wire.Operation{Type: wire.OpPut, Value: []byte(value)})
			response, err := execute(pool.Get("other:1"), &wire.Operation{Type: wire.OpGet})
			if requireNoError(err); string(response.ResultAt(0).Value) != expected {
				t.Fatalf("result=%v, expected value=%q", response.ResultAt(0), expected)
			}
		}
		putAndRequire("listed", "listed")
		// The tenant does not learn of the shutdown, and keeps sending.
		network.SetLinkLatency("draining", "tenant", time.Minute, 0)
		go func() { _ = draining.Shutdown(t.Context()) }()
		time.Sleep(3 * time.Second)
		putAndRequire("draining", "draining")
		for _, name := range hosts {
			network.SetLinkLatency(name, "draining", 300*time.Millisecond, 0)
		}
		token.Revoked = true
		changeAccess()
		go func() {
			if _, failure := draining.authenticateToken(secret, time.Now()); failure == nil {
				t.Error("the HTTP port accepts the revoked token")
			}
		}()
		putAndRequire("revoked", "draining")

		requireNoError(draining.Close())
		// A gateway starts at each moment before the commit, and the command's requests are fast or slow.
		setLatency := func(from string, latency time.Duration) {
			for _, name := range hosts {
				network.SetLinkLatency(from, name, latency, 0)
			}
		}
		for _, name := range hosts {
			network.SetLinkLatency(name, "starting", 30*time.Millisecond, 0)
		}
		setLatency("starting", 30*time.Millisecond)
		for index := range 40 {
			delay, operatorLatency := time.Duration(16+index/2)*25*time.Millisecond, time.Duration(index%2)*400*time.Millisecond
			secret, token = security.NewToken("chat", []string{"default"}, time.Now().Add(time.Hour))
			changeAccess()
			setLatency("operator", operatorLatency)
			gateways := make(chan *Gateway, 1)
			time.AfterFunc(delay, func() { gateways <- startGateway("starting", seeds) })
			time.Sleep(3 * (400*time.Millisecond - operatorLatency)) // The command's third request commits.
			token.Revoked = true
			changeAccess()
			starting := <-gateways
			if _, failure := starting.authenticateToken(secret, time.Now()); failure == nil {
				t.Errorf("the gateway accepts the revoked token with delay=%s and operator_latency=%s", delay, operatorLatency)
			}
			setLatency("operator", 0)
			requireNoError(starting.Shutdown(t.Context()))
			time.Sleep(2 * time.Second)
		}

		secret, token = security.NewToken("chat", []string{"default"}, time.Now().Add(time.Hour))
		changeAccess()
		time.Sleep(time.Second)
		for _, name := range []string{"storage-1", "storage-2", "operator", "other"} {
			network.Block(name, "storage-0")
			network.Block("storage-0", name)
			network.SetLinkLatency(name, "started", 50*time.Millisecond, 0)
		}
		time.Sleep(30 * time.Second)
		token.Revoked = true
		changeAccess()
		started := startGateway("started", seeds[:1])
		defer started.Close()
		if _, failure := started.authenticateToken(secret, time.Now()); failure == nil {
			t.Error("a gateway with an outdated seed accepts the revoked token")
		}
		waitUntil(t, "the gateway knows the revocation", func() bool {
			_, failure := started.authenticateToken(secret, time.Now())
			return failure.GetCode() == wire.CodeUnauthenticated
		})
	})
}
