package resp

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/resend"
	"github.com/kiwave/kvgate/internal/redis/scriptrun"
	"github.com/kiwave/kvgate/internal/wire"
)

// Executor runs operations; see the methods of client.Client.
type Executor interface {
	ExecuteIndependent(operations []*wire.Operation, timeout time.Duration, decision admission.Decision, results []*wire.Result) []*wire.Result
	FindShedding(now time.Time, partitionKey []byte) admission.Shedding
	CountRefusedAction()
	StartAction(actionID uint64, priority int32) ActionExecutor
}

// DefaultTimeout is below the read timeouts of common clients, so that a client learns of an unknown
// outcome before it would resend the write by itself.
const DefaultTimeout = 2 * time.Second

// DefaultMaxConnections is the same as Redis's.
const DefaultMaxConnections = 10_000

// drainTimeout is how long a shutdown starts further commands. It refuses the rest, so that every command
// has a reply before the caller's deadline.
const drainTimeout = 2 * time.Second

// Options tunes a Server. A zero field selects its default.
type Options struct {
	// Timeout (default DefaultTimeout) bounds each operation, retries included.
	Timeout time.Duration
	// ClientTimeout is the time after which clients send an unanswered pipeline again, or NoClientTimeout. The default is
	// that of each connection's library. The server refuses the rest of a pipeline before that time.
	ClientTimeout time.Duration
	// CheckPassword is nil if clients need not authenticate.
	CheckPassword func(password []byte) bool
	// CrossPartitionMode other than the default serves applications that write across partitions, such as Keyv and
	// Django's cache, and halves the reads of an MGET. A split command or transaction is not atomic, so select it
	// only for applications that do not rely on that. See journal/redis.md.
	CrossPartitionMode CrossPartitionMode
	// OrdersByPartition runs a connection's pipelined commands on different partitions concurrently, as
	// proxies for Redis do. A pipeline then takes one round trip instead of three and locks nothing, but another
	// client can see a later write without an earlier one, so turn it on only for independent writes.
	// See journal/redis-ordering.md.
	OrdersByPartition bool
	// MaxConnections (default DefaultMaxConnections) is the count at which a new connection replaces
	// the oldest without an authenticated command, or else gets an error. Few file descriptors lower it.
	MaxConnections int
	// StallTimeout (default 30 s) closes a connection that does not authenticate, sends nothing more of
	// an incomplete command, or takes none of its pending output.
	StallTimeout time.Duration
	// RequestPool and ResponsePool bound the input and the output of all connections. nil means no limit.
	RequestPool, ResponsePool *quota.Pool
	// Changes is required for KVGATE.CHANGES.
	Changes ChangeReader
	// Version is kvgate's version, for INFO.
	Version string
	Logger  *slog.Logger
}

// Server serves the Redis protocol.
type Server struct {
	executor     Executor
	options      Options
	limiter      *connlimit.Limiter
	startedAt    time.Time
	stats        stats
	cursors      cursorTable
	fingerprints fingerprintTable
	replies      replySchedule
	resends      *resend.Guard
	scripts      *scriptrun.Cache
	scheduler    *scriptrun.Scheduler
	actions      *actionTable
	// segmentMemory has maxSegmentBytes.
	segmentMemory  *semaphore.Weighted
	segmentWorkers *workerPool
	// splitMemory has maxSplitBytes.
	splitMemory *semaphore.Weighted
	// unresolvedBytes is the sum of the connections' unresolvedMemory.
	unresolvedBytes atomic.Int64
	// admission watches how long clients wait for their replies.
	admission *admission.Controller
	window    *callWindow
	// changeWaiterCount is the number of connections that wait for a change.
	changeWaiterCount atomic.Int64
	// latestRoundCount is the number of rounds of the latest input of any connection.
	latestRoundCount atomic.Int64

	// isDrainOver is set drainTimeout after isStopping.
	isStopping, isDrainOver atomic.Bool
	// stopping ends with isStopping.
	stopping   context.Context
	signalStop context.CancelFunc

	mutex     sync.Mutex
	listeners []net.Listener
	sessions  map[*session]struct{}
	running   sync.WaitGroup
}

// NewServer returns a server that passes operations to executor.
func NewServer(executor Executor, options Options) *Server {
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.MaxConnections = fdlimit.RedisPort.Limit(cmp.Or(options.MaxConnections, DefaultMaxConnections))
	options.StallTimeout = cmp.Or(options.StallTimeout, 30*time.Second)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Server{executor: executor, limiter: connlimit.New(options.MaxConnections), options: options, startedAt: time.Now(), sessions: map[*session]struct{}{}}
	s.admission, s.fingerprints = admission.New(admission.Config{}), newFingerprintTable()
	s.actions, s.segmentMemory = newActionTable(), semaphore.NewWeighted(maxSegmentBytes)
	s.window = newCallWindow()
	var err error
	if s.resends, err = resend.NewGuard(); err != nil {
		options.Logger.Warn("cannot monitor the Redis connections for resent pipelines", "error", err)
	}
	s.stopping, s.signalStop = context.WithCancel(context.Background())
	s.splitMemory = semaphore.NewWeighted(maxSplitBytes)
	s.scripts, s.segmentWorkers = scriptrun.NewCache(scriptCacheBytes), newWorkerPool()
	s.scheduler = &scriptrun.Scheduler{
		Cache: s.scripts, Limits: scriptrun.Limits{LuaTime: min(options.Timeout/2, scriptrun.MaxLuaTime)},
		CountConflict: func() { s.stats.scriptConflictCount.Add(1) },
	}
	options.ResponsePool.AddEvictor(s.evictSlowReaders)
	return s
}

// Serve accepts connections until Shutdown or Close, and then returns net.ErrClosed. Any other error of
// listener ends it too.
func (s *Server) Serve(listener net.Listener) error {
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	defer listener.Close()
	for !s.isStopping.Load() {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		s.startSession(connection)
	}
	return net.ErrClosed
}

func (s *Server) startSession(connection net.Conn) {
	isAdmitted := s.limiter.Admit(connection)
	if !isAdmitted {
		s.stats.refusedConnectionCount.Add(1)
	}
	s.mutex.Lock()
	// Sessions that only deliver the refusal have some room above the limit.
	if s.isStopping.Load() || !isAdmitted && len(s.sessions) >= s.options.MaxConnections+fdlimit.RedisRefusals.GetCount() {
		s.limiter.Release(connection)
		s.mutex.Unlock()
		_ = connection.Close()
		return
	}
	defer s.mutex.Unlock()
	started := newSession(s, connection)
	s.sessions[started] = struct{}{}
	s.running.Go(func() {
		if !isAdmitted {
			started.finish(protocolError("ERR max number of clients reached"))
		} else {
			started.finish(started.serve())
		}
		s.limiter.Release(connection)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.sessions, started)
	})
}

// Shutdown stops accepting connections, answers the commands that have been read and closes each
// connection. If ctx ends first, it returns its error and the caller must call Close.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop(func(connection net.Conn) { _ = connection.SetReadDeadline(time.Now()) })
	defer time.AfterFunc(drainTimeout, func() { s.isDrainOver.Store(true) }).Stop()
	finished := make(chan struct{})
	go func() {
		s.running.Wait()
		close(finished)
	}()
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close drops every connection, and waits for the operations in progress.
func (s *Server) Close() {
	s.stop(func(connection net.Conn) { _ = connection.Close() })
	s.running.Wait()
}

func (s *Server) stop(interrupt func(net.Conn)) {
	s.segmentWorkers.stop()
	s.mutex.Lock()
	s.isStopping.Store(true)
	s.signalStop()
	listeners := s.listeners
	connections := make([]net.Conn, 0, len(s.sessions))
	for open := range s.sessions {
		connections = append(connections, open.connection)
	}
	s.mutex.Unlock()
	for _, listener := range listeners {
		_ = listener.Close()
	}
	for _, connection := range connections {
		interrupt(connection)
	}
}

func (s *Server) countConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sessions)
}

func isTimeout(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded)
}
