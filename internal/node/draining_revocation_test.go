package node

import (
	"context"
	"crypto/tls"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/controller"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/simnet"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A revocation waits neither for a draining gateway, nor for one that starts later from an outdated seed.
func TestUnlistedGatewayAcceptsNoRevokedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireNoError := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		network, store := simnet.New(1), security.Store(filepath.Join(t.TempDir(), "secrets"))
		requireNoError(store.Create(nil, time.Now().Add(time.Hour)))
		loadCredentials := func(role security.Role) *security.Credentials {
			credentials, err := security.Load(store.Directory(string(role)), role)
			requireNoError(err)
			return credentials
		}
		hosts := []string{"storage-0", "storage-1", "storage-2"}
		for _, name := range hosts {
			node, err := StartStorage(StorageConfig{Security: Security{Credentials: loadCredentials(security.RoleStorage)}, Config: storage.Config{
				Name: name, Zone: name, Address: name + ":1", DataDir: "/data", Seeds: seeds, CacheBytes: 8 << 20, FS: vfs.NewMem(), Network: network.Host(name),
			}})
			requireNoError(err)
			defer node.Close()
		}
		admin := loadCredentials(security.RoleAdmin)
		adminNetwork := admin.SecureNetwork(network.Host("operator"))
		requireNoError(controller.Bootstrap(t.Context(), adminNetwork, seeds, 1))
		startGateway := func(name string, seeds []string) *Gateway {
			started, err := StartGateway(GatewayConfig{
				Security: Security{Credentials: loadCredentials(security.RoleGateway)}, Config: gateway.Config{Address: name + ":1", Seeds: seeds, Network: network.Host(name)},
			})
			requireNoError(err)
			waitUntil(t, "the gateway has a state", func() bool { return started.gateway.ClusterID() != 0 })
			return started
		}
		draining, other := startGateway("draining", seeds), startGateway("other", seeds)
		defer draining.Close()
		defer other.Close()
		waitUntil(t, "the gateways are ready", func() bool { return draining.Ready() && other.Ready() })
		pool := transport.NewPool(transport.ChannelOptions{Network: adminNetwork})
		defer pool.Close()
		secret, token := security.NewToken("chat", []string{"default"}, time.Now().Add(time.Hour))
		changeAccess := func() {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if unconfirmed, err := controller.ChangeAccess(ctx, pool, seeds, &wire.AccessPolicy{Tokens: []*wire.Token{token}}); err != nil || len(unconfirmed) > 0 {
				t.Fatalf("unconfirmed=%q and error=%v, expected neither", unconfirmed, err)
			}
		}
		changeAccess()
		tenantTLS := admin.NewClientTLS()
		tenantTLS.Certificates, tenantTLS.GetClientCertificate = nil, nil
		tenant := transport.NewChannel("draining:1", transport.ChannelOptions{Network: transport.NewTLSNetwork(network.Host("tenant"), transport.TLSOptions{
			GetClientCredentials: func() (*tls.Config, string, error) { return tenantTLS, secret, nil },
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
