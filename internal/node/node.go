// Package node wires the components of one storage, gateway or sidecar process.
//
// Without HTTP or admin addresses a node does I/O only through the configured transport.Network and
// vfs.FS, so it runs inside a testing/synctest bubble. Close and Shutdown stop every goroutine that
// the node started.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/dashboard"
	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
)

var errShuttingDown = errors.New("the node is shutting down")

// Security is the part of a node's configuration that secures its ports.
type Security struct {
	// Credentials enables TLS and authentication on every port. nil means neither.
	Credentials *security.Credentials
	// WrapNetwork, if set, wraps the network of the binary protocol, above TLS. It is for fault injection.
	WrapNetwork func(transport.Network) transport.Network
}

// lifecycle is the state that both kinds of node share.
type lifecycle struct {
	// network carries the binary protocol, and plainNetwork is what lies under its TLS.
	network, plainNetwork transport.Network
	credentials           *security.Credentials
	lifetime              context.Context
	endLifetime           context.CancelFunc
	logger                *slog.Logger
	// statusPool carries the admin server's status requests.
	statusPool   *transport.Pool
	dashboard    *dashboard.Dashboard
	adminServer  *http.Server
	adminAddress string
	goroutines   sync.WaitGroup

	failOnce sync.Once
	failed   chan struct{}
	err      error
}

// initialize fills in the defaults of *network and *logger, and secures *network.
func (l *lifecycle) initialize(network *transport.Network, logger **slog.Logger, secured Security) {
	if *network == nil {
		*network = transport.TCP
	}
	if *logger == nil {
		*logger = slog.New(slog.DiscardHandler)
	}
	l.credentials, l.plainNetwork = secured.Credentials, *network
	if *network = l.credentials.SecureNetwork(*network); secured.WrapNetwork != nil {
		*network = secured.WrapNetwork(*network)
	}
	l.network, l.logger, l.failed = *network, *logger, make(chan struct{})
	if limit := fdlimit.GetLimit(); limit < fdlimit.FullLimit {
		l.logger.Warn("the limit on open files may lower the connection limits", "limit", limit, "recommended", fdlimit.FullLimit)
	}
	l.statusPool = transport.NewPool(transport.ChannelOptions{Network: l.network})
	l.lifetime, l.endLifetime = context.WithCancel(context.Background())
	l.goroutines.Go(func() { l.credentials.Watch(l.lifetime, l.logger) })
}

// Done is closed when the node has failed by itself. The caller must then call Close.
func (l *lifecycle) Done() <-chan struct{} {
	return l.failed
}

// Err returns the failure that closed Done, or nil.
func (l *lifecycle) Err() error {
	select {
	case <-l.failed:
		return l.err
	default:
		return nil
	}
}

// AdminAddress returns the bound address of the admin server, or "" if there is none.
func (l *lifecycle) AdminAddress() string {
	return l.adminAddress
}

func (l *lifecycle) fail(err error) {
	l.failOnce.Do(func() {
		l.err = err
		close(l.failed)
	})
}

// listen returns a listener and its address, which differs from address only for port 0.
func listen(network transport.Network, parameter, address string) (net.Listener, string, error) {
	if address == "" {
		return nil, "", fmt.Errorf("%s is empty, expected host:port", parameter)
	}
	if err := fdlimit.CheckLimit(); err != nil {
		return nil, "", err
	}
	listener, err := network.Listen(address)
	if err != nil {
		return nil, "", fmt.Errorf("%s=%s: %w", parameter, address, err)
	}
	if strings.HasSuffix(address, ":0") {
		address = listener.Addr().String()
	}
	return listener, address, nil
}

// addTLS is transport.NewTLSListener, or returns listener itself if config is nil.
func addTLS(listener net.Listener, config *tls.Config, share fdlimit.Share, scheduler *quota.Scheduler) net.Listener {
	if config == nil {
		return listener
	}
	return transport.NewTLSListener(listener, config, share, scheduler)
}

// startServing runs serve in the background, and fails the node if it ends with an error.
func (l *lifecycle) startServing(serve func(net.Listener) error, listener net.Listener) {
	l.goroutines.Go(func() {
		if err := serve(transport.RetryAccepts(listener, l.logger)); err != nil && !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
			l.fail(fmt.Errorf("serve %s: %w", listener.Addr(), err))
		}
	})
}

// startAdmin starts the admin server, unless address is empty.
func (l *lifecycle) startAdmin(address string, config admin.Config) error {
	if address == "" {
		return nil
	}
	listener, address, err := listen(l.plainNetwork, "admin-listen", address)
	if err != nil {
		return err
	}
	config.Logger = l.logger
	l.dashboard = dashboard.New(dashboard.Config{FetchStatus: config.FetchStatus, Network: l.statusPool.Network()})
	config.Dashboard, config.IsAuthenticated = l.dashboard, l.credentials != nil
	if config.IsAuthenticated {
		// A node's certificate may not read the telemetry of other nodes.
		config.Dashboard = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "In a secure cluster, 'kvgate dashboard' serves the dashboard.", http.StatusNotFound)
		})
	}
	l.adminServer, l.adminAddress = admin.NewServer(config, listener.Addr()), address
	l.adminServer.Handler = l.credentials.ProtectAdminHandler(l.adminServer.Handler)
	l.startServing(l.adminServer.Serve, admin.LimitServer(l.adminServer, addTLS(listener, l.credentials.NewAdminServerTLS(), fdlimit.AdminPort, nil)))
	return nil
}

// finish closes the admin server and waits for the background goroutines.
func (l *lifecycle) finish() {
	if l.adminServer != nil {
		_ = l.adminServer.Close()
		l.dashboard.Close()
	}
	l.endLifetime()
	l.statusPool.Close()
	l.goroutines.Wait()
}

// prepareMetrics returns the source of /metrics. If there is an admin server and *registerer is nil,
// it sets *registerer to a new registry with the process and runtime collectors.
func (l *lifecycle) prepareMetrics(adminAddress string, registerer *prometheus.Registerer) prometheus.Gatherer {
	if adminAddress != "" && *registerer == nil {
		*registerer = admin.NewRegistry()
	}
	if adminAddress != "" {
		l.credentials.RegisterMetrics(*registerer)
	}
	if gatherer, ok := (*registerer).(prometheus.Gatherer); ok {
		return gatherer
	}
	return prometheus.Gatherers{}
}
