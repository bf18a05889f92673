package transport

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// prefaceTimeout is how long the server waits for a client's preface.
const prefaceTimeout = 10 * time.Second

var errTooManyConnections = errors.New("the port has reached its limit of connections")

// serverConnection is one accepted connection. A drain ends when the client closes it, because only
// the client knows that no request is in transit and that it has received every response it needs.
type serverConnection struct {
	server *Server
	output *output
	// responses is the peer of the connection's charges to the response pool.
	responses quota.Account
	// tenant is the result of Call.GetTenant.
	tenant atomic.Pointer[quota.Tenant]
	ctx    context.Context
	cancel context.CancelFunc
	// pollCtx ends when long polls should reply; see Call.Draining.
	pollCtx      context.Context
	releasePolls context.CancelFunc

	// Only the reader uses these fields. resumedAt is the end of its latest wait for the client to read.
	resumedAt    time.Time
	receivedAt   time.Time
	readProgress readProgress
	grant        *wire.Grant
	requestCount int
	finished     bool
	isProtected  bool
	// protectedTenant is the tenant within whose share the connection is protected, or nil.
	protectedTenant *quota.Tenant
	decoder         decoder
	joins           joiner
	// payloadArena holds the payload that the decoder is about to deliver, or is nil.
	payloadArena *wire.Arena
	// markedMessageID is the decoder's heldMessageID at the evictor's previous run.
	markedMessageID atomic.Uint64

	mutex      sync.Mutex
	isDraining bool
	// timer is the age cap, and then the drain timeout.
	timer *time.Timer
}

func newServerConnection(server *Server, conn net.Conn) *serverConnection {
	c := &serverConnection{server: server}
	c.output = newOutput(newSocket(conn, true), true, quota.Charge{Pool: server.options.ResponsePool, Peer: &c.responses})
	c.output.loops, c.joins.socket, c.decoder.beforeJoin = server.options.Loops, c.output.socket, c.output.socket.prepareToJoin
	c.decoder.maxMessageBytes = server.options.MaxMessageBytes
	c.decoder.frameCharge = quota.Charge{Pool: server.options.RequestPool}
	c.tenant.Store(&server.unknownTenant)
	c.output.unreserved = server.unreserved
	c.decoder.fragments.charge = c.decoder.frameCharge
	c.decoder.retainPayload = c.copyPayload
	c.decoder.deliver = func(h header, payload []byte) error {
		call := &Call{Payload: payload, Arena: c.payloadArena}
		c.payloadArena = nil
		return c.handleMessage(h, call, nil)
	}
	c.decoder.discard = func(h header) error { return c.handleMessage(h, &Call{IsDiscarded: true}, nil) }
	c.decoder.unorderedKind = kindRequest
	c.decoder.deliverFragments = func(h header, fragments *fragmentBuffer) error { return c.handleMessage(h, &Call{}, fragments) }
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.pollCtx, c.releasePolls = context.WithCancel(c.ctx)
	c.output.enqueuePreface(preface{
		maxMessageBytes: uint32(server.options.MaxMessageBytes),
		maxRequests:     uint32(min(max(server.options.MaxRequests, 0), math.MaxInt32)),
	})
	maxAge := server.options.MaxAge
	if server.options.GetMaxAge != nil {
		maxAge = cmp.Or(server.options.GetMaxAge(), maxAge)
	}
	if maxAge > 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.timer = time.AfterFunc(jitter.Shorten(maxAge), func() { c.startDrain(kindGoAway) })
	}
	return c
}

func (c *serverConnection) copyPayload(h header, data []byte) []byte {
	if h.method == wire.Method_METHOD_EXECUTE {
		c.payloadArena = &wire.Arena{}
	}
	return c.payloadArena.CopyBytes(data)
}

// acceptHandshake exchanges the prefaces. With TLS, the server's preface waits until the client is admitted.
func (c *serverConnection) acceptHandshake() (err error) {
	socket := c.output.socket
	_ = socket.conn.SetReadDeadline(time.Now().Add(prefaceTimeout))
	if socket.tls == nil {
		c.output.resumeWriting()
		_, err = readPreface(socket.conn)
	} else if c.grant, err = socket.tls.acceptHandshake(); err == nil {
		c.output.resumeWriting()
		socket.tls.setRotation(func() { c.startDrain(kindGoAway) })
	}
	_ = socket.conn.SetReadDeadline(time.Time{})
	return err
}

func (c *serverConnection) readRequests() error {
	if err := c.acceptHandshake(); err != nil {
		return err
	}
	c.decoder.grant = c.grant
	if tenants := c.server.options.Limiter; tenants != nil && c.grant != nil && c.grant.Tenant != "" {
		c.tenant.Store(tenants.GetTenant(c.grant.Tenant))
	}
	socket := c.output.socket
	if err := socket.attachToLoop(); err != nil {
		return err
	}
	defer c.joins.waitUntilIdle()
	defer c.decoder.release()
	if socket.tls != nil && socket.tls.records.input != nil {
		input := socket.tls.records.input
		input.tenantCharge.Pool, input.reserveCharge.Pool = c.server.options.RequestPool, c.server.recordReserve
		input.tenantCharge.Tenant = &c.tenant.Load().Requests
		defer input.releaseCharges()
	}
	return socket.readLoop(func(data []byte, receivedAt time.Time) error {
		c.receivedAt = receivedAt
		account := &c.tenant.Load().Requests
		c.decoder.frameCharge.SetTenant(account)
		c.decoder.fragments.charge.SetTenant(account)
		if err := c.decoder.decode(data); err != nil {
			return err
		}
		return c.reportReadProgress()
	})
}

// handleMessage completes call and passes it to the handler. Its payload is in fragments, unless that is nil.
func (c *serverConnection) handleMessage(h header, call *Call, fragments *fragmentBuffer) error {
	isAccepted, err := c.acceptCall(h, call)
	switch {
	case isAccepted && fragments == nil:
		c.server.handler(call)
	case isAccepted:
		c.joins.startJoin(fragments, func(payload []byte) {
			call.Payload = payload
			c.server.handler(call)
		})
	case fragments != nil:
		fragments.releaseChunks()
	}
	return err
}

// acceptCall reports whether the message is a call for the handler.
func (c *serverConnection) acceptCall(h header, call *Call) (bool, error) {
	switch {
	case c.finished:
		return false, newMalformedError("kind=%d follows the client's finish", h.kind)
	case h.kind == kindFinish:
		c.finished = true
		c.joins.waitUntilIdle()
		c.startDrain(kindFinishAck)
		return false, nil
	case h.kind != kindRequest && h.kind != kindOneWay:
		return false, newMalformedError("kind=%d is not valid from a client", h.kind)
	}
	if c.output.backlogBytes.Load() > quota.MaxSmallBytes {
		hasWaited, err := c.output.waitForBacklog()
		if err != nil {
			return false, err
		}
		if hasWaited {
			c.resumedAt = time.Now()
		}
	}
	c.server.frameCounts.countCall(h)
	isPing := h.kind == kindRequest && h.method == pingMethod
	c.readProgress.isReported = c.readProgress.isReported || isPing || h.kind == kindOneWay
	if h.kind == kindOneWay {
		c.output.socket.raw.delayAcks()
	}
	if isPing {
		return false, c.output.send(&message{header: header{kind: kindResponse, callID: h.callID}})
	}
	if c.requestCount++; c.requestCount == c.server.options.MaxRequests {
		c.startDrain(kindGoAway)
	}
	call.Method, call.ReceivedAt, call.Grant = h.method, c.receivedAt, c.grant
	if c.resumedAt.After(c.receivedAt) {
		call.ReceivedAt = c.resumedAt
	}
	call.connection, call.callID, call.oneWay = c, h.callID, h.kind == kindOneWay
	if !c.grant.AllowsMethod(h.method) {
		return false, call.deny()
	}
	err := c.preventEviction(h.method)
	return err == nil, err
}

// preventEviction exempts the connection from eviction at its first call, or once its tenant's share has room.
// A peer with a certificate has no tenant.
func (c *serverConnection) preventEviction(method wire.Method) error {
	if c.server.options.Limiter != nil && (c.grant == nil || c.grant.Tenant != "") {
		if tenant := c.tenant.Load(); tenant != c.protectedTenant {
			if c.protectedTenant = nil; c.server.limiter.ProtectWithinShare(c.output.socket.conn, tenant) {
				c.protectedTenant = tenant
			}
		}
		return nil
	}
	if c.isProtected {
		return nil
	}
	reservedCount := 0
	if method < wire.Method_METHOD_HEARTBEAT {
		reservedCount = c.server.options.ReservedConnections
	}
	if c.isProtected = c.server.limiter.Protect(c.output.socket.conn, reservedCount); !c.isProtected {
		return errTooManyConnections
	}
	return nil
}

// startDrain sends a control frame, and bounds the connection's remaining life the first time.
func (c *serverConnection) startDrain(kind frameKind) {
	_ = c.output.send(&message{header: header{kind: kind}})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isDraining {
		c.isDraining = true
		stopTimer(c.timer)
		c.timer = time.AfterFunc(drainTimeout, func() { _ = c.output.close(errDrainTimeout) })
	}
	// After kindGoAway the client still uses this connection, so a long poll would return to it at once.
	if kind != kindGoAway {
		c.releasePolls()
	}
}

// release closes the connection and frees its resources.
func (c *serverConnection) release(cause error) {
	cause = c.output.close(cause)
	c.output.discardBacklog(nil)
	c.server.limiter.Release(c.output.socket.conn)
	c.cancel()
	c.mutex.Lock()
	c.isDraining = true // No later call of startDrain starts a timer.
	stopTimer(c.timer)
	c.mutex.Unlock()
	if errors.Is(cause, errMalformedFrame) || errors.Is(cause, errWriteStalled) || errors.Is(cause, errEvicted) || errors.Is(cause, errDrainTimeout) ||
		errors.Is(cause, errDeniedOneWay) || errors.Is(cause, errTooManyConnections) || errors.Is(cause, errMisrouted) || errors.Is(cause, errRecordMemory) {
		c.server.options.Logger.Warn("closed a connection", "peer", c.output.socket.conn.RemoteAddr().String(), "error", cause)
	}
}
