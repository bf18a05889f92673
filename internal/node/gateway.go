package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/httpapi"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/utilization"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	defaultMaxConnectionAge = 60 * time.Second
	// defaultMaxConnectionRequests counts frames, each of which carries many calls.
	defaultMaxConnectionRequests = 1_000_000
	// maxRequestBytes is the largest valid batch plus its field tags, lengths and options.
	maxRequestBytes = wire.MaxBatchBytes + 2<<20

	maxStatusRequestCount = 16
	statusTimeout         = 3 * time.Second
)

// GatewayConfig configures StartGateway.
type GatewayConfig struct {
	gateway.Config
	Security
	// ListenAddress and Config.Address each default to the other.
	ListenAddress string
	// HTTPAddress and AdminAddress are where the HTTP API and the admin server listen. Empty means none.
	HTTPAddress, AdminAddress string
	// MaxConnectionAge and MaxConnectionRequests cap client connections of the binary protocol.
	// 0 selects the default, and a negative value means no cap.
	MaxConnectionAge      time.Duration
	MaxConnectionRequests int
	// HTTP tunes the HTTP API. StartGateway sets its Logger, Fleet and Limiter.
	HTTP httpapi.Options
	// ReadCPUTime returns the CPU time of the process so far. Without it, the gateway exports no utilization.
	ReadCPUTime func() time.Duration
}

// Gateway is a running gateway process.
type Gateway struct {
	lifecycle
	gateway     *gateway.Gateway
	server      *transport.Server
	httpServer  *httpapi.Server
	address     string
	httpAddress string
	stopping    atomic.Bool
	closeOnce   sync.Once
	// statusRequestCount is the number of METHOD_CLUSTER_STATUS calls in progress.
	statusRequestCount atomic.Int32
}

// StartGateway starts to serve. The gateway refuses requests until it has reached the cluster.
func StartGateway(config GatewayConfig) (*Gateway, error) {
	g := &Gateway{}
	g.initialize(&config.Network, &config.Logger, config.Security)
	if err := g.start(config); err != nil {
		return nil, errors.Join(err, g.Close())
	}
	return g, nil
}

func (g *Gateway) start(config GatewayConfig) error {
	gatherer := g.prepareMetrics(config.AdminAddress, &config.Registerer)
	listener, address, err := listen(g.network, "listen", cmp.Or(config.ListenAddress, config.Address))
	if err != nil {
		return err
	}
	config.Address = cmp.Or(config.Address, address)
	g.address = config.Address
	if g.credentials != nil {
		config.OnConfig, config.HTTP.AuthenticateToken = g.credentials.SetPolicy, g.authenticateToken
	}
	config.Loops = eventloop.NewGroup()
	if g.gateway, err = gateway.New(config.Config); err != nil {
		_ = listener.Close()
		return err
	}
	if g.credentials != nil {
		g.credentials.SetPolicyCheck(g.gateway.ConfirmConfig)
	}
	g.server = transport.NewServer(g.handleCall, transport.ServerOptions{
		MaxAge:          max(cmp.Or(config.MaxConnectionAge, defaultMaxConnectionAge), 0),
		MaxRequests:     max(cmp.Or(config.MaxConnectionRequests, defaultMaxConnectionRequests), 0),
		MaxMessageBytes: maxRequestBytes,
		GetMaxAge:       func() time.Duration { return g.gateway.ConnectionCaps().MaxAge() },
		MaxConnections:  fdlimit.GatewayPort.GetCount(),
		RequestPool:     g.gateway.Limiter().Requests,
		ResponsePool:    g.gateway.Limiter().Responses,
		Limiter:         g.gateway.Limiter(),
		Loops:           config.Loops,
		Logger:          g.logger,
	})
	registerFrameMetrics(config.Registerer, g.server)
	g.startServing(g.server.Serve, listener)
	if config.HTTPAddress != "" {
		if listener, g.httpAddress, err = listen(g.plainNetwork, "http-listen", config.HTTPAddress); err != nil {
			return err
		}
		config.HTTP.Logger, config.HTTP.Fleet, config.HTTP.Limiter = g.logger, g.gateway, g.gateway.Limiter()
		config.HTTP.Changes, config.HTTP.WaitForIdle = g.gateway, transport.FindIdleWaiter(g.plainNetwork)
		config.HTTP.CheckAnonymous = g.credentials.CheckBrowserAccess
		g.httpServer = httpapi.NewServer(g.gateway, config.HTTP)
		listener = transport.AddTimestamps(listener)
		listener = addTLS(listener, g.credentials.NewServerTLS(), fdlimit.HTTPPortAndWaits, g.httpServer.GetHandshakeScheduler())
		g.startServing(g.httpServer.Serve, listener)
	}
	err = g.startAdmin(config.AdminAddress, admin.Config{CheckReady: g.checkReady, FetchStatus: g.fetchStatus, Gatherer: gatherer})
	g.startUtilizationMeter(config.Registerer, utilization.Sources{
		ReadCPUTime: config.ReadCPUTime, GetAdmissionUtilization: g.gateway.GetAdmissionUtilization,
	})
	return err
}

func (g *Gateway) authenticateToken(token string, now time.Time) (*wire.Grant, *wire.Result) {
	if refusal := g.gateway.CheckPolicy(); refusal != nil {
		return nil, refusal
	}
	return g.credentials.AuthenticateToken(token, now)
}

// Address returns the advertised address.
func (g *Gateway) Address() string {
	return g.address
}

// HTTPAddress returns the bound address of the HTTP API, or "" if there is none.
func (g *Gateway) HTTPAddress() string {
	return g.httpAddress
}

// Gateway returns the component that executes requests.
func (g *Gateway) Gateway() *gateway.Gateway {
	return g.gateway
}

// Ready reports whether the gateway knows a leader for every shard and is not shutting down.
func (g *Gateway) Ready() bool {
	return g.checkReady() == nil
}

// Shutdown leaves the gateway list, tells clients to go elsewhere, finishes their requests and
// closes the gateway. If ctx ends first, it drops the remaining requests and returns an error.
func (g *Gateway) Shutdown(ctx context.Context) error {
	g.stopping.Store(true)
	g.gateway.Withdraw()
	var drain sync.WaitGroup
	drain.Go(func() { g.gateway.ConfirmWithdrawal(ctx) })
	var httpErr error
	if g.httpServer != nil {
		drain.Go(func() { httpErr = g.httpServer.Shutdown(ctx) })
	}
	err := g.server.Shutdown(ctx)
	drain.Wait()
	if err == nil && httpErr == nil {
		g.gateway.ReportFinalUsage(ctx)
	}
	return errors.Join(err, httpErr, g.Close())
}

// Close drops every connection and closes the gateway.
func (g *Gateway) Close() error {
	var err error
	g.closeOnce.Do(func() {
		g.stopping.Store(true)
		if g.httpServer != nil {
			err = g.httpServer.Close()
		}
		if g.server != nil {
			g.server.Close()
			g.gateway.Close()
		}
	})
	g.finish()
	return err
}

// handleCall adds the cluster status and state to the gateway's methods, so that one address is enough for
// every command of the CLI.
func (g *Gateway) handleCall(call *transport.Call) {
	if call.Method == wire.Method_METHOD_WATCH_CLUSTER_STATE {
		g.gateway.HandleStateRequest(call)
		return
	}
	if call.Method == wire.Method_METHOD_PUSH_CLUSTER_STATE {
		g.gateway.HandleStatePush(call)
		return
	}
	if call.Method != wire.Method_METHOD_CLUSTER_STATUS {
		g.gateway.Handle(call)
		return
	}
	if g.statusRequestCount.Add(1) > maxStatusRequestCount {
		g.statusRequestCount.Add(-1)
		call.Reply(&wire.ClusterStatus{Error: "the gateway has too many status requests in progress"})
		return
	}
	g.goroutines.Go(func() {
		defer g.statusRequestCount.Add(-1)
		ctx, cancel := context.WithTimeout(call.Context(), statusTimeout)
		defer cancel()
		status, err := g.fetchStatus(ctx)
		if err != nil {
			status = &wire.ClusterStatus{Error: err.Error()}
		}
		call.Reply(status)
	})
}

func (g *Gateway) checkReady() error {
	if g.stopping.Load() {
		return errShuttingDown
	}
	return g.gateway.CheckReady()
}

// fetchStatus shuffles the addresses, so that a fleet's status requests spread over the storage nodes.
func (g *Gateway) fetchStatus(ctx context.Context) (*wire.ClusterStatus, error) {
	addresses := slices.Clone(g.gateway.StorageAddresses())
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return adminclient.FetchClusterStatus(ctx, g.statusPool, addresses, g.gateway.ClusterID())
}

// GetCacheSizeBytes returns the memory that the cached rows take now.
func (g *Gateway) GetCacheSizeBytes() int64 { return g.gateway.GetCacheSizeBytes() }
