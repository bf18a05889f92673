package node

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/httpapi"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/resp"
	"github.com/kiwave/kvgate/internal/redis/sidecar"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// The budgets of a sidecar's Redis connections. Its HTTP API has those of a gateway.
const (
	redisRequestBudgetBytes  = 64 << 20
	redisResponseBudgetBytes = 128 << 20
)

// SidecarConfig configures StartSidecar.
type SidecarConfig struct {
	Security
	// Client configures the connections to the gateways.
	Client client.Config
	// RedisAddress is required. An empty HTTPAddress or AdminAddress means none.
	RedisAddress, HTTPAddress, AdminAddress string
	// Passwords, if not nil, is what clients of the Redis and HTTP ports must present.
	Passwords *sidecar.Passwords
	// Redis tunes the Redis protocol. StartSidecar sets its Logger, Changes, CheckPassword and budgets.
	Redis      resp.Options
	Network    transport.Network
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Sidecar is a running sidecar process.
type Sidecar struct {
	lifecycle
	// passwords may be nil.
	passwords       *sidecar.Passwords
	upstream        *sidecar.Upstream
	seeds           []string
	isClusterSecure bool
	redisServer     *resp.Server
	httpServer      *httpapi.Server
	redisAddress    string
	httpAddress     string
	stopping        atomic.Bool
	closeOnce       sync.Once
}

// StartSidecar starts to serve. The sidecar refuses commands until it has reached a gateway.
func StartSidecar(config SidecarConfig) (*Sidecar, error) {
	s := &Sidecar{seeds: config.Client.Seeds, isClusterSecure: config.Client.CAFile != "" || config.Client.TLS != nil}
	s.initialize(&config.Network, &config.Logger, config.Security)
	config.Client.Network, config.Client.OnRevocation = s.plainNetwork, s.credentials.SetRevocations
	s.upstream = sidecar.StartUpstream(config.Client, s.logger, s.fail)
	if err := s.start(config); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Sidecar) start(config SidecarConfig) error {
	if s.passwords = config.Passwords; s.passwords != nil {
		s.goroutines.Go(func() { config.Passwords.Watch(s.lifetime, s.logger) })
	}
	gatherer := s.prepareMetrics(config.AdminAddress, &config.Registerer)
	if err := s.startRedis(config); err != nil {
		return err
	}
	if config.HTTPAddress != "" {
		if err := s.startHTTP(config); err != nil {
			return err
		}
	}
	if config.Registerer != nil {
		config.Registerer.MustRegister(append(s.redisServer.Collectors(), s.upstream.Collectors()...)...)
	}
	return s.startAdmin(config.AdminAddress, admin.Config{CheckReady: s.checkReady, FetchStatus: s.fetchStatus, Gatherer: gatherer})
}

func (s *Sidecar) startRedis(config SidecarConfig) error {
	listener, address, err := listen(s.plainNetwork, "redis-listen", config.RedisAddress)
	if err != nil {
		return err
	}
	options := config.Redis
	options.Logger = s.logger
	options.Changes = s.upstream
	options.RequestPool, options.ResponsePool = quota.NewPool(redisRequestBudgetBytes), quota.NewPool(redisResponseBudgetBytes)
	if config.Passwords != nil {
		options.CheckPassword = func(password []byte) bool { return config.Passwords.Check(password, time.Now()) }
	}
	s.redisServer, s.redisAddress = resp.NewServer(s.upstream, options), address
	s.startServing(s.redisServer.Serve, addTLS(transport.AddTimestamps(listener), s.credentials.NewServerTLS(), fdlimit.RedisPort, nil))
	return nil
}

func (s *Sidecar) startHTTP(config SidecarConfig) error {
	listener, address, err := listen(s.plainNetwork, "http-listen", config.HTTPAddress)
	if err != nil {
		return err
	}
	// The SDK balances each request, so there is nothing to gain from closing a client's connection.
	options := httpapi.Options{MaxConnectionAge: -1, MaxConnectionRequests: -1, CheckAnonymous: s.credentials.CheckBrowserAccess, Logger: s.logger}
	if config.Passwords != nil {
		options.AuthenticateToken = config.Passwords.AuthenticateToken
	}
	options.Changes = s.upstream
	options.MaxWaitingReads = fdlimit.SidecarWaits.GetCount()
	options.WaitForIdle = transport.FindIdleWaiter(s.plainNetwork)
	s.httpServer, s.httpAddress = httpapi.NewServer(s.upstream, options), address
	listener = addTLS(transport.AddTimestamps(listener), s.credentials.NewServerTLS(), fdlimit.HTTPPort, s.httpServer.GetHandshakeScheduler())
	s.startServing(s.httpServer.Serve, listener)
	return nil
}

// Address returns the bound address of the Redis protocol.
func (s *Sidecar) Address() string {
	return s.redisAddress
}

// HTTPAddress returns the bound address of the HTTP API, or "" if there is none.
func (s *Sidecar) HTTPAddress() string {
	return s.httpAddress
}

// Shutdown answers the commands and requests in progress and closes the sidecar. If ctx ends first,
// it drops them and returns an error.
func (s *Sidecar) Shutdown(ctx context.Context) error {
	s.stopping.Store(true)
	var httpDrain sync.WaitGroup
	var httpErr error
	if s.httpServer != nil {
		httpDrain.Go(func() { httpErr = s.httpServer.Shutdown(ctx) })
	}
	err := s.redisServer.Shutdown(ctx)
	httpDrain.Wait()
	return errors.Join(err, httpErr, s.Close())
}

// Close drops every connection.
func (s *Sidecar) Close() error {
	var err error
	s.closeOnce.Do(func() {
		s.stopping.Store(true)
		s.upstream.Close()
		if s.httpServer != nil {
			err = s.httpServer.Close()
		}
		if s.redisServer != nil {
			s.redisServer.Close()
		}
	})
	s.finish()
	return err
}

func (s *Sidecar) checkReady() error {
	if s.stopping.Load() {
		return errShuttingDown
	}
	if s.passwords != nil {
		if err := s.passwords.CheckReady(); err != nil {
			return err
		}
	}
	return s.upstream.CheckReady()
}

// fetchStatus asks the gateways in use as well as the seeds, which may be gone.
func (s *Sidecar) fetchStatus(ctx context.Context) (*wire.ClusterStatus, error) {
	if s.isClusterSecure {
		return nil, errors.New("a sidecar's token may not read the status of a secure cluster; ask a gateway or a storage node")
	}
	// The seeds may belong to several clusters.
	if err := s.upstream.CheckConnected(); err != nil {
		return nil, err
	}
	addresses := slices.AppendSeq(slices.Clone(s.seeds), maps.Keys(s.upstream.GetStats().Gateways))
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return adminclient.FetchClusterStatus(ctx, s.statusPool, addresses, s.upstream.GetClusterID())
}
