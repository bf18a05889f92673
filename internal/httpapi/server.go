// Package httpapi adapts the HTTP API of docs/api.md to an Executor.
//
// Invariants:
//   - A request reaches the executor only after all of it has been parsed and validated, so a
//     request that this package rejects has changed nothing.
//   - Keys are bytes. Paths are never cleaned, and no key is converted lossily to or from JSON.
//   - Every write has a request ID before it is executed, so an unknown outcome can be looked up.
//   - Memory is bounded: connections by their count, and bodies by a limiter across all connections.
package httpapi

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// Executor runs requests. Execute returns within the request's timeout, with either Failure set or
// one result per operation. It gives a write without a request ID one, in place.
// It gives every write that it sends without a request ID a native one, in place.
type Executor interface {
	Execute(context.Context, *wire.Request) *wire.Response
}

// Fleet is what the server knows of the gateway behind it and of the other gateways.
type Fleet interface {
	// ConnectionCaps returns the configured caps, which take precedence over Options. It may be nil.
	ConnectionCaps() *wire.ConnectionCaps
	// ConcurrencyRatio returns this gateway's concurrency over the fleet's mean, or 0 if it is unknown.
	ConcurrencyRatio(now time.Time) float64
	// GetQueueDelay returns how long the requests of all protocols have recently waited for the CPU.
	GetQueueDelay(now time.Time) time.Duration
	// CheckEarlyAdmission returns the refusal that Execute would give a request with the tenant, priority, action
	// and timeout of header and about callCount calls, or nil.
	CheckEarlyAdmission(receivedAt time.Time, header *wire.Request, callCount int) *wire.Result
}

// Options tunes a Server. A zero field selects its default.
type Options struct {
	// A connection is closed after the response that reaches MaxConnectionAge (default 20 s) or
	// MaxConnectionRequests (default 10,000). Each connection draws its caps from the upper half of
	// these values, so that connections opened together do not close together. A negative value
	// means no cap.
	MaxConnectionAge      time.Duration
	MaxConnectionRequests int
	// DisableRebalancing keeps the caps unchanged on a gateway above the fleet's mean concurrency. It
	// saves a few reconnections where each client is bound to one gateway, but pooled clients then take
	// up to MaxConnectionAge to leave a hot gateway. See journal/http-clients.md.
	DisableRebalancing bool
	// MaxConnections (default 2,048, or less with few file descriptors) is the count at which a new connection
	// replaces the oldest without an authenticated request or beyond its tenant's share, or else gets 429. Above
	// three quarters of it, every response to a tenant with many connections closes its own.
	MaxConnections int
	// MaxWaitingReads (default 12,800, or less with few file descriptors) bounds the further connections that wait for a change.
	// With TLS, half as many may.
	MaxWaitingReads int
	// HeaderTimeout (default 10 s) bounds the receipt of a request's headers.
	HeaderTimeout time.Duration
	// TransferTimeout (default 30 s) bounds the receipt of a whole request, and the sending of a response.
	TransferTimeout time.Duration
	// Limiter bounds the bodies held at once. The default has quota.GatewayLimits.
	Limiter *quota.Limiter
	// AuthenticateToken returns the grant of a bearer token, or else a failure. nil allows every request.
	AuthenticateToken func(token string, now time.Time) (*wire.Grant, *wire.Result)
	// CheckAnonymous returns nil or a failure for each request, if AuthenticateToken is nil. It may be nil.
	CheckAnonymous func(*http.Request) *wire.Result
	// Changes serves /v1/changes. Without it, that path does not exist.
	Changes ChangeReader
	// WaitForIdle paces the work that takes turns. It may be nil.
	WaitForIdle quota.IdleWaiter
	// Fleet may be nil.
	Fleet  Fleet
	Logger *slog.Logger
}

// reservedConnectionDivisor gives the part of MaxConnections in which only requests within their tenant's share execute.
const reservedConnectionDivisor = 8

var connectionShareRefusal = wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, "the tenant is beyond its share of the gateway's HTTP connections")

// Server serves the HTTP API.
type Server struct {
	executor Executor
	options  Options
	limiter  *connlimit.Limiter
	// inactiveCount is the part of connectionCount that is suspended, or that has TLS and gives way until its first request.
	inactiveCount      atomic.Int64
	connectionCount    atomic.Int64
	uploads, downloads transferSet
	waiters            quota.WaiterSet
	mutex              sync.Mutex
	connections        map[*connection]struct{}
	// removed wakes Shutdown.
	removed chan struct{}
	// These are nil without overload protection.
	accepts, executions, refusals, refusalRate *quota.Scheduler
	cpuDelay                                   delayMeter
	// patterns maps each *quota.Tenant to its *callPattern.
	patterns sync.Map
	// acceptResumedAt is the end of the accept loop's latest wait for a turn. Only that loop uses it.
	acceptResumedAt time.Time
	// draining ends at Shutdown.
	draining   context.Context
	startDrain context.CancelFunc
}

// NewServer returns a server that passes requests to executor.
func NewServer(executor Executor, options Options) *Server {
	options.MaxConnectionAge = cmp.Or(options.MaxConnectionAge, 20*time.Second)
	options.MaxConnectionRequests = cmp.Or(options.MaxConnectionRequests, 10_000)
	options.MaxConnections = cmp.Or(options.MaxConnections, fdlimit.HTTPPort.GetCount())
	options.MaxWaitingReads = cmp.Or(options.MaxWaitingReads, fdlimit.HTTPPortAndWaits.GetCount()-fdlimit.HTTPPort.GetCount())
	options.HeaderTimeout = cmp.Or(options.HeaderTimeout, 10*time.Second)
	options.TransferTimeout = cmp.Or(options.TransferTimeout, 30*time.Second)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Limiter == nil {
		options.Limiter = quota.New(quota.GatewayLimits)
	}
	s := &Server{executor: executor, options: options, limiter: connlimit.New(options.MaxConnections)}
	s.connections = map[*connection]struct{}{}
	s.removed = make(chan struct{}, 1)
	s.draining, s.startDrain = context.WithCancel(context.Background())
	if !options.Limiter.IsDisabled() {
		s.accepts = quota.NewConnectionScheduler(options.WaitForIdle)
		s.executions = quota.NewExecutionScheduler(options.WaitForIdle)
		s.refusalRate = quota.NewScheduler(quota.NewOverheadResource(refusalWindow, s.getCPUDelay))
		s.refusals = quota.NewRefusalScheduler(options.WaitForIdle)
	}
	options.Limiter.Requests.AddEvictor(s.uploads.evictSlowConnections)
	options.Limiter.Responses.AddEvictor(s.downloads.evictSlowConnections)
	return s
}

// serveRequest reads a request, and answers or suspends it.
func (s *Server) serveRequest(c *connection) *exchange {
	e := &exchange{server: s, connection: c, startedAt: time.Now()}
	if problem := e.readRequest(); e.request == nil {
		e.isLast = true
		if e.isBroken = problem == nil; !e.isBroken {
			e.sendBytes(formatLastResponse(problem))
		}
		return e
	}
	e.fields = e.fieldBuffer[:0]
	s.cpuDelay.addSample(e.startedAt, e.startedAt.Sub(c.getReceivedAt()))
	e.countRequest()
	e.finishRequest(e.dispatch)
	return e
}

// finishRequest runs respond, and answers with its problem if it has one.
func (e *exchange) finishRequest(respond func() *problem) {
	s, c := e.server, e.connection
	defer func() {
		if e.startWait == nil {
			e.upload.release()
			e.download.release()
		}
	}()
	if problem := respond(); problem != nil {
		e.dropHeaders()
		e.writeProblem(problem)
	}
	if e.startWait != nil {
		return
	}
	c.headerCharge = quota.Charge{Pool: s.options.Limiter.Requests}
	if e.tenant != nil {
		c.headerCharge.Tenant = &e.tenant.Requests
		c.isShared = c.isShared || c.latestTenant != nil && c.latestTenant != e.tenant
		c.latestTenant, c.responseBytes = e.tenant, e.responseBytes
	}
	if e.recordStep(); !e.isRefused {
		e.refundOverhead()
	}
}

// exchange is the state of one HTTP request.
type exchange struct {
	server     *Server
	connection *connection
	request    *http.Request
	startedAt  time.Time
	grant      *wire.Grant
	// token outlasts the request's headers.
	token           string
	isAuthenticated bool
	// tenant is set once the headers are accepted, and pattern then too if they name no action.
	tenant  *quota.Tenant
	pattern *callPattern

	query       query
	headers     writeHeaders
	headerBytes int
	isBodyRead  bool
	// awaitsContinue means that the client sends its body only after a 100 response.
	awaitsContinue bool
	// hasActionID means that the client has named an action, and isRefused that the response serves nothing.
	hasActionID, isRefused bool
	// hasExecuted is set by the first of a scan's rounds, the only one that has waited in a queue.
	hasExecuted bool
	wasAdmitted bool
	// hasTurn is set by waitToExecute.
	hasTurn bool
	// startWait is set from trySuspend until suspend.
	startWait func(resume func(respond func() *problem))

	responseHead
	fieldBuffer   [64]byte
	responseBytes int
	// isBroken means that the client is gone.
	isBroken         bool
	upload, download transfer

	// The executor's input is embedded, so that a single-key request allocates it with the exchange.
	call       wire.Request
	operation  wire.Operation
	operations [1]*wire.Operation
}

// executeOperation validates and executes e.operation, and returns its result if that is CODE_OK.
func (e *exchange) executeOperation() (*wire.Result, *problem) {
	if failure := wire.ValidateOperation(&e.operation); failure != nil {
		return nil, newResultProblem(failure, nil)
	}
	e.operations[0] = &e.operation
	e.call.Operations = e.operations[:]
	response, problem := e.executeCall()
	if problem != nil {
		return nil, problem
	}
	result := response.ResultAt(0)
	if result.Code != wire.CodeOK {
		return nil, newResultProblem(result, &e.operation)
	}
	return result, nil
}

// checkCall precedes each execution of e.call.
func (e *exchange) checkCall() *problem {
	if problem := e.checkToken(); problem != nil {
		return problem
	}
	if failure := cmp.Or(wire.ValidateRequest(&e.call), e.grant.AuthorizeRequest(&e.call)); failure != nil {
		return newResultProblem(failure, nil)
	}
	return nil
}

func (e *exchange) executeCall() (*wire.Response, *problem) {
	if problem := e.checkCall(); problem != nil {
		return nil, problem
	}
	if !e.protectConnection() {
		return nil, newResultProblem(connectionShareRefusal, nil)
	}
	defer e.unprotectConnection()
	if problem := e.waitToExecute(1); problem != nil {
		return nil, problem
	}
	ctx := e.grant.GetContext()
	isFirstRound := !e.hasExecuted
	if isFirstRound {
		e.confirmStep()
		e.hasExecuted, ctx = true, wire.WithReceivedAt(ctx, e.connection.getReceivedAt())
	}
	if len(e.call.Operations) > 1 {
		// A batch collects its results from several responses, while it waits for the others.
		results := transfer{charge: e.download.charge}
		defer results.release()
		ctx = wire.WithResultReserver(ctx, results.tryAdd)
	}
	response := e.server.executor.Execute(ctx, &e.call)
	e.wasAdmitted = response.Failure == nil
	if isFirstRound {
		e.announceAction(response.Load)
	}
	return response, nil
}
