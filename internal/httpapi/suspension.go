package httpapi

import (
	"time"

	"github.com/kiwave/kvgate/internal/quota"
)

// A request that waits for seconds is suspended. Its connection then has no goroutine and no read buffer, and counts toward
// Options.MaxWaitingReads instead of Options.MaxConnections.

// unchargedSuspendedBytes of what a suspended request has received are free.
const unchargedSuspendedBytes = 1 << 10

// trySuspend reports whether the request may wait. If so, its handler must return nil, and startWait runs afterwards. That must
// call resume once, with the rest of the handler.
func (e *exchange) trySuspend(startWait func(resume func(respond func() *problem))) bool {
	s, heldBytes, slotCount := e.server, e.headerBytes, e.server.options.MaxWaitingReads
	if !e.isInputConsumed() {
		heldBytes += 2 * e.connection.reader.Size()
	}
	if stream, isSecure := e.connection.stream.(interface{ ShrinkInput() int }); isSecure {
		// The state of TLS doubles the memory of a suspended request.
		heldBytes += stream.ShrinkInput()
		slotCount /= 2
	}
	if !e.upload.charge.TryAdd(max(heldBytes-unchargedSuspendedBytes, 0)) || !s.waiters.TryAdd(e.tenant, slotCount) {
		return false
	}
	e.startWait = startWait
	return true
}

func (e *exchange) isInputConsumed() bool { return e.isBodyRead && e.connection.reader.Buffered() == 0 }

// suspend is the last call of the connection's goroutine.
func (e *exchange) suspend() {
	s, c, startWait := e.server, e.connection, e.startWait
	e.startWait = nil
	if e.isInputConsumed() {
		c.releaseReader()
	}
	c.protectedTenant = nil
	s.limiter.Release(c.stream)
	s.inactiveCount.Add(1)
	startWait(func(respond func() *problem) {
		go s.serveConnection(c, func() *exchange {
			e.resume(respond)
			return e
		})
	})
}

func (e *exchange) resume(respond func() *problem) {
	s, c := e.server, e.connection
	s.inactiveCount.Add(-1)
	defer s.waiters.Remove(e.tenant)
	// The wait has added no concurrency, so it must not count toward the connection's rebalancing.
	c.lastRequestAt = time.Now()
	if s.limiter.TryAdmit(c.stream) {
		e.protectWithinShare()
		e.finishRequest(respond)
		return
	}
	// Without a slot, the connection ends with this response, and the tenant pays for what a slot would have covered.
	e.isLast = true
	charge := quota.Charge{Pool: s.options.Limiter.Responses, Tenant: &e.tenant.Responses}
	defer charge.Release()
	if charge.TryAdd(2 * unchargedBytes) {
		e.finishRequest(respond)
	} else {
		e.upload.release()
		_ = c.SetWriteDeadline(time.Now().Add(refusalTimeout))
		e.sendBytes(formatLastResponse(newBufferRefusal("response")))
	}
	e.isBroken = true
}
