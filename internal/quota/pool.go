package quota

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// shareFactor is how many times the free part of a pool the holders of a charge may hold together. One
	// tenant therefore gets three quarters of a pool. An action in progress has a factor that is higher by 1.
	shareFactor = 3
	// MaxSmallBytes is the largest charge that may use a pool's reserve.
	MaxSmallBytes = 256 << 10
	// reserveDivisor is a pool's limit divided by its reserve.
	reserveDivisor = 4
	// EvictionInterval is the shortest time between two runs of an evictor.
	EvictionInterval = time.Second
	// evictionDivisor is a pool's limit divided by what one run of an evictor frees.
	evictionDivisor = 16
)

// An Account counts what one holder, such as a tenant or a connection, has of one Pool. The zero value
// is empty, and so is a nil Account. It is safe for concurrent use.
type Account struct {
	small, large atomic.Int64
}

// Used returns the sum of the account's charges.
func (a *Account) Used() int64 {
	if a == nil {
		return 0
	}
	return a.small.Load() + a.large.Load()
}

func (a *Account) getSmall() int64 {
	if a == nil {
		return 0
	}
	return a.small.Load()
}

// resize replaces a charge of previousSize with one of size.
func (a *Account) resize(previousSize, size int64) {
	if a == nil {
		return
	}
	if counter, previousCounter := a.selectCounter(size), a.selectCounter(previousSize); counter == previousCounter {
		counter.Add(size - previousSize)
	} else {
		counter.Add(size)
		previousCounter.Add(-previousSize)
	}
}

func (a *Account) selectCounter(size int64) *atomic.Int64 {
	if size > MaxSmallBytes {
		return &a.large
	}
	return &a.small
}

// A Pool is a server's limit on one resource, in bytes or in calls. It holds at most its limit, plus the part of
// one charge that exceeds a tenant's share, plus the reserve, plus what Charge.Add adds. A nil Pool has no limit.
// It is safe for concurrent use.
type Pool struct {
	limit int64
	total Account
	// excess sums computeExcess of the charges. It does not reduce what is free, or a charge that
	// passes as the only one of its size class could leave nothing to the other tenants.
	excess atomic.Int64
	// transient has the charges with IsTransient, which total counts too.
	transient Account

	mutex     sync.Mutex
	evictors  []func()
	evictedAt time.Time
}

// NewPool returns an unused pool.
func NewPool(limit int64) *Pool {
	return &Pool{limit: limit}
}

// Used returns the sum of all charges.
func (p *Pool) Used() int64 {
	if p == nil {
		return 0
	}
	return p.total.Used()
}

// Limit returns the pool's size without its reserve.
func (p *Pool) Limit() int64 { return p.limit }

// computeExcess returns the part of a charge of size that is beyond a tenant's share.
func (p *Pool) computeExcess(size int64) int64 {
	return max(size-max(p.limit/(shareFactor+1)*shareFactor, MaxSmallBytes), 0)
}

// getFree returns the unused part of the limit, which may be negative.
func (p *Pool) getFree() int64 { return p.limit - p.Used() + p.excess.Load() }

// IsExceeded reports whether the charges exceed the limit.
func (p *Pool) IsExceeded() bool {
	return p != nil && p.Used() > p.limit
}

// IsHeavy reports whether tenant and peer together hold more than is free. Every holder that has
// reached its share is heavy, and stays so until it has released a good part of it.
func (p *Pool) IsHeavy(tenant, peer *Account) bool {
	return p != nil && tenant.Used()+peer.Used() > p.getFree()
}

// isWithinShare is the rule of the package comment, for a charge of size that the pool and tenant already
// count. peerSize is what the charge's other holder has.
func (p *Pool) isWithinShare(size int64, tenant *Account, peerSize int64, isInProgress bool) bool {
	factor := int64(shareFactor)
	if isInProgress {
		factor++
	}
	small, large := p.total.small.Load(), p.total.large.Load()
	switch {
	case tenant.Used()+peerSize <= factor*p.getFree():
		return true
	case size > MaxSmallBytes:
		// The transient charges may be the remaining parts of this transfer.
		return large == size || tenant != nil && large-p.transient.large.Load() == size && p.getFree() >= 0
	default:
		return small == size && peerSize <= size || tenant.getSmall()+peerSize <= factor*(p.limit/reserveDivisor-small)
	}
}

// AddEvictor registers a function that disconnects the heavy peers that make no progress. Refusals run
// it, on a goroutine of its own, so a slow peer is tolerated while it harms no other.
func (p *Pool) AddEvictor(evict func()) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.evictors = append(p.evictors, evict)
}

// GetEvictionSize returns the amount after which an evictor of slow readers stops: all that exceeds the limit, and
// a little more. Waiting clients claim freed memory at once, and reading a whole share again would delay every tenant.
func (p *Pool) GetEvictionSize() int64 { return max(-p.getFree(), 0) + p.limit/evictionDivisor }

// RecordRefusal runs the evictors unless they ran within EvictionInterval.
func (p *Pool) RecordRefusal() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.Sub(p.evictedAt) >= EvictionInterval {
		p.evictedAt = now
		for _, evict := range p.evictors {
			go evict()
		}
	}
}

// A Charge is one transfer's use of Pool. Its exported fields may change only while it is empty. It is
// not safe for concurrent use.
type Charge struct {
	Pool *Pool
	// Tenant and Peer are the holders, and may be nil. Peer is the connection or the storage node that
	// the transfer waits for. A charge without one is its own peer, so a large charge leaves room for
	// smaller ones of the same tenant.
	Tenant, Peer *Account
	// IsInProgress means that the transfer belongs to an action that has been served before.
	IsInProgress bool
	// IsTransient marks a response that is being received. It has no Tenant, and is charged to one once it is complete.
	IsTransient bool
	size        int64
}

// Add changes the charge by delta, whatever the limit. It is for memory that already exists.
func (c *Charge) Add(delta int) {
	if c.Pool == nil || delta == 0 {
		return
	}
	previousSize := c.size
	c.size += int64(delta)
	c.Pool.total.resize(previousSize, c.size)
	if excess := c.Pool.computeExcess(c.size) - c.Pool.computeExcess(previousSize); excess != 0 {
		c.Pool.excess.Add(excess)
	}
	if c.IsTransient {
		c.Pool.transient.resize(previousSize, c.size)
	}
	c.Tenant.resize(previousSize, c.size)
	c.Peer.resize(previousSize, c.size)
}

// TryAdd adds size if the holders stay within their share, and reports whether it did.
func (c *Charge) TryAdd(size int) bool {
	if c.Pool == nil || size == 0 {
		return true
	}
	if c.Add(size); c.IsWithinShare() {
		return true
	}
	c.Add(-size)
	c.Pool.RecordRefusal()
	return false
}

// IsWithinShare reports whether TryAdd would grant the charge's present size.
func (c *Charge) IsWithinShare() bool {
	if c.Pool == nil {
		return true
	}
	peerSize := c.Peer.Used()
	if c.size <= MaxSmallBytes {
		// A connection that is busy with large transfers still carries small ones.
		peerSize = c.Peer.getSmall()
	}
	return c.Pool.isWithinShare(c.size, c.Tenant, max(peerSize, c.size), c.IsInProgress)
}

// SetTenant moves the charge to another tenant.
func (c *Charge) SetTenant(tenant *Account) {
	if tenant != c.Tenant {
		tenant.resize(0, c.size)
		c.Tenant.resize(c.size, 0)
		c.Tenant = tenant
	}
}

// Size returns the charge, which is always 0 without a pool.
func (c *Charge) Size() int { return int(c.size) }

// Release returns the whole charge to the pool.
func (c *Charge) Release() { c.Add(-int(c.size)) }
