package transport

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
)

// Handler receives each call on its connection's event loop or reader goroutine, and must not block. It may reply
// later, from any goroutine. A request of several frames arrives on another goroutine, so later calls
// may overtake it.
type Handler func(call *Call)

// ServerOptions configures a Server. The zero value is valid.
type ServerOptions struct {
	// MaxAge makes the server send GOAWAY at a random connection age from MaxAge/2 to MaxAge.
	// 0 means no cap.
	MaxAge time.Duration
	// GetMaxAge, if set, is called for each new connection. A result other than 0 replaces MaxAge.
	GetMaxAge func() time.Duration
	// MaxRequests caps the calls and one-way messages of one connection. 0 means no cap.
	MaxRequests int
	// MaxMessageBytes limits a request. The default and the maximum are the constant MaxMessageBytes.
	MaxMessageBytes int
	// MaxConnections is the count at which a new connection replaces the oldest that has made no call. If
	// there is none, it is closed before the preface, so that its calls fail with ErrNotSent. 0 means no limit.
	MaxConnections int
	// ReservedConnections of MaxConnections are for storage nodes and operators: a connection that would take
	// one is closed if its first call is a method of the data path.
	ReservedConnections int
	// RequestPool is charged for incomplete requests (see Call.IsDiscarded); nil means no limit.
	// ResponsePool is charged for unwritten responses, and defaults to one of a storage node's size. The
	// server stops reading a connection whose backlog makes it heavy, and drops further responses once that
	// backlog is the size of the pool.
	RequestPool, ResponsePool *quota.Pool
	// While a pool refuses transfers, the heavy peers that hold it for more than quota.EvictionInterval are
	// disconnected, unless KeepsSlowPeers is set because many tenants share each connection.
	KeepsSlowPeers bool
	// Limiter, if set, has the tenants of a port for clients. Each connection then counts for one (see Call.GetTenant),
	// which has a share of MaxConnections and is charged for the connection's incomplete requests and small responses.
	// The unwritten responses that no handler has reserved (see Call.SetReservedBytes) get an eighth of ResponsePool.
	Limiter *quota.Limiter
	// Loops, if set, reads the connections. It should also read the channels on which the handler sends, and
	// whose callbacks reply.
	Loops *eventloop.Group
	// Logger receives the reasons of abnormal disconnections. nil discards them.
	Logger *slog.Logger
}

// Server accepts connections and passes their calls to a Handler.
type Server struct {
	handler Handler
	options ServerOptions
	limiter *connlimit.Limiter
	// stopping is closed when the server stops accepting, and stopped once it also has no connection.
	stopping chan struct{}
	stopped  chan struct{}
	// unknownTenant stands for the tenants that are not known.
	unknownTenant quota.Tenant
	// unreserved is nil without options.Limiter.
	unreserved *unreservedBacklog
	// recordReserve has recordReserveBytes.
	recordReserve *quota.Pool
	frameCounts   frameCounts

	mutex       sync.Mutex
	isStopping  bool
	listeners   []net.Listener
	connections map[*serverConnection]struct{}
}

// NewServer returns a server that has no listener yet.
func NewServer(handler Handler, options ServerOptions) *Server {
	options.MaxMessageBytes = min(cmp.Or(options.MaxMessageBytes, MaxMessageBytes), MaxMessageBytes)
	options.ResponsePool = cmp.Or(options.ResponsePool, quota.NewPool(quota.StorageLimits.ResponseBytes))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Server{
		handler:     handler,
		options:     options,
		limiter:     connlimit.New(cmp.Or(options.MaxConnections, math.MaxInt32)),
		stopping:    make(chan struct{}),
		stopped:     make(chan struct{}),
		connections: map[*serverConnection]struct{}{},

		recordReserve: quota.NewPool(recordReserveBytes),
	}
	if options.Limiter != nil && !options.Limiter.IsDisabled() {
		s.unreserved = &unreservedBacklog{limitBytes: options.ResponsePool.Limit() / unreservedDivisor, evict: s.evictUnreserved}
	}
	if !options.KeepsSlowPeers {
		options.RequestPool.AddEvictor(s.evictSlowSenders)
		options.ResponsePool.AddEvictor(s.evictSlowReaders)
	}
	return s
}

// Serve accepts connections until Shutdown or Close, which close listener, and then returns nil. It
// retries every accept error, such as EMFILE, except that of a closed listener.
func (s *Server) Serve(listener net.Listener) error {
	if listener = RetryAccepts(listener, s.options.Logger); !s.addListener(listener) {
		_ = listener.Close()
		return nil
	}
	for {
		conn, err := listener.Accept()
		if err == nil {
			s.addConnection(wrapForLoops(conn, s.options.Loops))
			continue
		}
		select {
		case <-s.stopping:
			return nil
		default:
			return fmt.Errorf("accept on address=%s: %w", listener.Addr(), err)
		}
	}
}

// Shutdown stops accepting, asks every client to finish, and waits until they have received their
// responses. If ctx ends first, it calls Close and returns ctx.Err().
func (s *Server) Shutdown(ctx context.Context) error {
	for _, connection := range s.stopAccepting() {
		connection.startDrain(kindShutdown)
	}
	select {
	case <-s.stopped:
		return nil
	case <-ctx.Done():
		s.Close()
		return ctx.Err()
	}
}

// Close breaks every connection. No handler runs after it returns, so a handler must not call it.
func (s *Server) Close() {
	for _, connection := range s.stopAccepting() {
		_ = connection.output.close(errClosed)
	}
	<-s.stopped
}

// ConnectionCount returns the number of open connections, including those that are draining.
func (s *Server) ConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// stopAccepting closes the listeners and returns the connections. None is added afterwards.
func (s *Server) stopAccepting() []*serverConnection {
	s.mutex.Lock()
	if !s.isStopping {
		s.isStopping = true
		close(s.stopping)
		if len(s.connections) == 0 {
			close(s.stopped)
		}
	}
	listeners, connections := s.listeners, slices.Collect(maps.Keys(s.connections))
	s.listeners = nil
	s.mutex.Unlock()
	for _, listener := range listeners {
		_ = listener.Close()
	}
	return connections
}

func (s *Server) addListener(listener net.Listener) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopping {
		s.listeners = append(s.listeners, listener)
	}
	return !s.isStopping
}

func (s *Server) addConnection(conn net.Conn) {
	if !s.limiter.Admit(conn) {
		_ = conn.Close()
		return
	}
	connection := newServerConnection(s, conn)
	s.mutex.Lock()
	isStopping := s.isStopping
	if !isStopping {
		s.connections[connection] = struct{}{}
	}
	s.mutex.Unlock()
	if isStopping {
		// No preface was sent, so the client has sent no request.
		connection.release(errClosed)
		return
	}
	go func() {
		connection.release(connection.readRequests())
		s.removeConnection(connection)
	}()
}

func (s *Server) removeConnection(connection *serverConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, connection)
	if s.isStopping && len(s.connections) == 0 {
		close(s.stopped)
	}
}
