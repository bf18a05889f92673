package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const maxErrorBytes = 4 << 10

// Call is a request or a one-way message that a server has received. A request needs exactly one
// Reply or Fail. Its methods never block and are safe on any goroutine, also after a disconnection.
type Call struct {
	Method wire.Method
	// Payload is owned by the handler.
	Payload []byte
	// Arena holds Payload if the call is a METHOD_EXECUTE that arrived in one read, and is nil otherwise.
	// The handler owns it, and need not release it.
	Arena *wire.Arena
	// ReceivedAt is when the end of the message arrived. With TCP on Linux it is the kernel's
	// timestamp, so the time since then includes the wait in the socket buffer. On an event loop
	// that lags, it estimates the mean of the messages that were read together. The time for which the
	// server waited for the client to read its responses is left out.
	ReceivedAt time.Time
	// IsDiscarded means that Payload is missing, because ServerOptions.RequestPool did not cover it.
	IsDiscarded bool
	// Grant is what the caller may do. It is nil without TLS. The server has checked Method against it.
	Grant *wire.Grant

	connection *serverConnection
	callID     uint64
	oneWay     bool
	tenant     *quota.Account
	// reservedBytes is the argument of SetReservedBytes.
	reservedBytes int
}

// Reply sends response, which it marshals before returning. It does nothing for a one-way message.
func (c *Call) Reply(response Marshaler) {
	if c.oneWay {
		return
	}
	output := c.connection.output
	if output.isBacklogFull() {
		_ = output.send(&message{header: header{kind: kindDropped, callID: c.callID}})
		return
	}
	m, err := newMessage(header{kind: kindResponse, callID: c.callID}, response)
	if err == nil {
		m.tenant, m.reservedBytes = c.tenant, c.reservedBytes
		err = output.send(&m)
	}
	if err != nil {
		c.Fail(err)
	}
}

// Fail gives the caller a *RemoteError with the first 4 KiB of the text of err. It does nothing for
// a one-way message.
func (c *Call) Fail(err error) {
	if !c.oneWay {
		c.sendError(header{kind: kindError, callID: c.callID}, err.Error())
	}
}

// deny answers a call that Grant does not allow. Its error closes the connection, which is the only
// way to tell the sender of a one-way message.
func (c *Call) deny() error {
	text := fmt.Sprintf("%s may not call method=%s", c.Grant.Principal, c.Method)
	if c.oneWay {
		return fmt.Errorf("%w: %s", errDeniedOneWay, text)
	}
	c.sendError(header{kind: kindError, method: deniedMarker, callID: c.callID}, text)
	return nil
}

func (c *Call) sendError(h header, text string) {
	encoded := []byte(text[:min(len(text), maxErrorBytes)])
	// This fails only on a closed connection, where the caller gets ErrConnectionLost.
	_ = c.connection.output.send(&message{header: h, size: len(encoded), encoded: encoded})
}

// CloseConnection breaks the call's connection, because the payload is malformed.
func (c *Call) CloseConnection() {
	_ = c.connection.output.close(newMalformedError("the payload of method=%s is invalid", c.Method))
}

// CloseMisroutedConnection breaks the call's connection, because its peer meant to reach another node.
func (c *Call) CloseMisroutedConnection(expectedNodeID uint64) {
	_ = c.connection.output.close(fmt.Errorf("%w: expected_node_id=%016x", errMisrouted, expectedNodeID))
}

// AssignTenant charges the response to tenant until it is written, and returns the account of the call's
// connection. The handler must keep a large response within the share of these two. It must not overlap Reply.
func (c *Call) AssignTenant(tenant *quota.Account) (peer *quota.Account) {
	c.tenant = tenant
	return &c.connection.responses
}

// SetReservedBytes declares how much of the response the handler has reserved in the response pool. It must
// not overlap Reply.
func (c *Call) SetReservedBytes(sizeBytes int) { c.reservedBytes = sizeBytes }

// GetTenant returns the tenant of the call's connection: that of its token, or else the latest argument of
// SetTenant. The connections that have neither share one.
func (c *Call) GetTenant() *quota.Tenant { return c.connection.tenant.Load() }

// SetTenant makes the call's connection count for the tenant that its payload names.
func (c *Call) SetTenant(tenant *quota.Tenant) {
	if c.GetTenant() != tenant {
		c.connection.tenant.Store(tenant)
	}
}

// Context returns the connection's context, which is done once the connection closes.
func (c *Call) Context() context.Context { return c.connection.ctx }

// Draining returns a channel that is closed once the client has stopped using the connection for new
// calls, the server is shutting down, or the connection has closed. A long poll should reply then,
// or it delays the drain.
func (c *Call) Draining() <-chan struct{} { return c.connection.pollCtx.Done() }

// GetDrainContext returns the context whose Done channel is that of Draining.
func (c *Call) GetDrainContext() context.Context { return c.connection.pollCtx }
