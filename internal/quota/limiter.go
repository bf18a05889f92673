// Package quota holds a server's hard limits on calls and bytes, and divides them among tenants,
// connections and storage nodes.
//
// One rule decides every charge, the dynamic threshold of shared switch buffers: afterwards, its tenant
// and its peer may together hold at most shareFactor times what is still free. No holder has a limit of
// its own that could exceed the server's, and each leaves a remainder for those that hold less. Because
// the two holders are added, a tenant that waits for a slow node can still use the other nodes, and other
// tenants can still use that node.
//
// Two exceptions prevent starvation. A small charge may also use a reserve, under the same rule, and a
// charge passes when it is the only one of its size class. Within the limit, transient charges do not
// count against a tenant's only large one. Nothing here blocks.
package quota

import (
	"cmp"
	"fmt"
	"math"
	"sync/atomic"
	"time"
)

// The values of Refusal.Cause. They are fit for metric labels.
const (
	CauseCallLimit   = "call_limit"
	CauseByteLimit   = "byte_limit"
	CauseTenantLimit = "tenant_limit"
	CauseLookupRate  = "lookup_rate"
)

// RetryAfter is the hint of a refusal for a full pool.
const RetryAfter = 100 * time.Millisecond

// Limits are the sizes of a server's pools.
type Limits struct {
	// Calls bounds the calls that are admitted and not answered.
	Calls int64
	// RequestBytes and ResponseBytes are separate, so that slow readers cannot block writes.
	RequestBytes, ResponseBytes int64
	// Disabled removes these limits and keeps the counts. It saves nothing, and lets an overload exhaust
	// the memory, so it is only for the control arm of a benchmark. See journal/admission.md.
	Disabled bool
}

// The limits of each role. With its connection limits, they keep a gateway under 256 MiB; see
// journal/gateway-memory.md.
var (
	GatewayLimits = Limits{Calls: 128 << 10, RequestBytes: 40 << 20, ResponseBytes: 48 << 20}
	StorageLimits = Limits{Calls: 128 << 10, RequestBytes: 64 << 20, ResponseBytes: 128 << 20}
)

// WithDefaults replaces each limit that is 0.
func (l Limits) WithDefaults(defaults Limits) Limits {
	l.Calls = cmp.Or(l.Calls, defaults.Calls)
	l.RequestBytes = cmp.Or(l.RequestBytes, defaults.RequestBytes)
	l.ResponseBytes = cmp.Or(l.ResponseBytes, defaults.ResponseBytes)
	return l
}

// Validate reports limits that cannot work. It needs no relation between a holder and its pool,
// because every share is derived from the pool.
func (l Limits) Validate() error {
	const minBytes = MaxSmallBytes * reserveDivisor
	switch {
	case l.Calls <= 0:
		return fmt.Errorf("quota: Calls=%d must be positive", l.Calls)
	case min(l.RequestBytes, l.ResponseBytes) < minBytes:
		return fmt.Errorf("quota: RequestBytes=%d and ResponseBytes=%d must be at least %d, or their reserves cannot hold a transfer of MaxSmallBytes=%d",
			l.RequestBytes, l.ResponseBytes, minBytes, MaxSmallBytes)
	}
	return nil
}

// A Limiter is the pools and the tenants of one server. It is safe for concurrent use.
type Limiter struct {
	Calls, Requests, Responses *Pool

	configuredTenants atomic.Pointer[map[string]*Tenant]
	hashedTenants     [hashedTenantCount]atomic.Pointer[Tenant]
	lookups           lookupQueue
	isDisabled        bool
}

// New returns a limiter that holds nothing. limits must be valid.
func New(limits Limits) *Limiter {
	isDisabled := limits.Disabled
	if isDisabled {
		const unlimited = math.MaxInt64 / (shareFactor + 1)
		limits = Limits{Calls: unlimited, RequestBytes: unlimited, ResponseBytes: unlimited}
	}
	l := &Limiter{Calls: NewPool(limits.Calls), Requests: NewPool(limits.RequestBytes), Responses: NewPool(limits.ResponseBytes), isDisabled: isDisabled}
	l.configuredTenants.Store(&map[string]*Tenant{})
	return l
}

// IsDisabled returns Limits.Disabled.
func (l *Limiter) IsDisabled() bool { return l.isDisabled }

// OutstandingCalls returns the calls that are reserved and not released.
func (l *Limiter) OutstandingCalls() int { return int(l.Calls.Used()) }

// A Refusal says which limit a request has met.
type Refusal struct {
	Cause      string
	RetryAfter time.Duration
	Message    string
}

var (
	callRefusal = &Refusal{CauseCallLimit, RetryAfter, "the tenant has its share of the server's outstanding calls"}
	byteRefusal = &Refusal{CauseByteLimit, RetryAfter, "the tenant has its share of the server's memory for requests"}
)

// A Request is what one request needs until it is answered.
type Request struct {
	Tenant       *Tenant
	Calls, Bytes int
	IsInProgress bool
	ActionID     uint64
	// IsResumed means that another tenant has started the action.
	IsResumed bool
	// IsCharged means that the caller already holds a charge for Bytes.
	IsCharged bool
}

// A Reservation is a Request that the limiter counts. The zero value holds nothing. It is not safe for
// concurrent use.
type Reservation struct {
	request      Request
	calls, bytes Charge
	// turn is set by TakeTurn.
	turn *turn
}

// Reserve fills the empty reservation, which the caller must release, or returns a refusal.
func (l *Limiter) Reserve(now time.Time, request Request, reservation *Reservation) *Refusal {
	tenant, r := request.Tenant, reservation
	r.calls = Charge{Pool: l.Calls, Tenant: &tenant.Calls, IsInProgress: request.IsInProgress}
	r.bytes = Charge{Pool: l.Requests, Tenant: &tenant.Requests, IsInProgress: request.IsInProgress}
	var refusal *Refusal
	switch {
	case !r.calls.TryAdd(request.Calls):
		refusal = callRefusal
	case !request.IsCharged && !r.bytes.TryAdd(request.Bytes):
		refusal = byteRefusal
	default:
		refusal = tenant.spendQuota(now, &request)
	}
	if refusal != nil {
		r.Release()
		return refusal
	}
	r.request = request
	return nil
}

// GetBytes returns the size of the request.
func (r *Reservation) GetBytes() int { return r.request.Bytes }

// Release ends the reservation of a request that was served.
func (r *Reservation) Release() {
	r.calls.Release()
	r.bytes.Release()
	if r.turn != nil {
		r.request.Tenant.endTurn(r.turn)
		r.turn = nil
	}
}

// Cancel ends the reservation of a request that was refused after all. It does not count toward the
// tenant's rate.
func (r *Reservation) Cancel() {
	if r.request.Tenant != nil {
		r.request.Tenant.refundQuota(r.request.Calls)
	}
	r.Release()
}

// A Destination counts the requests that wait for one cause, such as a storage node. It counts whole
// requests, because a request keeps its reservation until its last operation ends. The zero value is empty.
type Destination struct {
	Calls Account
	// Requests is also the peer of the unwritten data to the node, which outlives its requests.
	Requests Account
}

// TryWaitFor counts the reservation at destination, unless the two holders are above their share. After
// true, the caller must call StopWaitingFor.
func (r *Reservation) TryWaitFor(destination *Destination) bool {
	if !r.calls.mayWaitFor(&destination.Calls, r.request.Calls) || !r.bytes.mayWaitFor(&destination.Requests, r.request.Bytes) {
		return false
	}
	destination.Calls.resize(0, int64(r.request.Calls))
	destination.Requests.resize(0, int64(r.request.Bytes))
	return true
}

// StopWaitingFor undoes one TryWaitFor.
func (r *Reservation) StopWaitingFor(destination *Destination) {
	destination.Calls.resize(int64(r.request.Calls), 0)
	destination.Requests.resize(int64(r.request.Bytes), 0)
}

// mayWaitFor never refuses a peer that holds less than the request's size, since Reserve has granted that.
func (c *Charge) mayWaitFor(peer *Account, size int) bool {
	peerSize := peer.Used()
	return peerSize <= int64(size) || c.Pool.isWithinShare(int64(size), c.Tenant, peerSize+int64(size), c.IsInProgress)
}
