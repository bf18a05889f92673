package simnet

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// Costs are the CPU times of a host's network calls. They stand for all the work that a message causes.
type Costs struct {
	// Call is the mean cost of one read or write, whatever its size, so messages that share one are cheaper.
	Call time.Duration
	// Kilobyte is the cost of 1,000 bytes, read or written.
	Kilobyte time.Duration
}

// Stack is the interface of a Host.
type Stack interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Processor is a host with one CPU in virtual time, so that load causes queueing. A read returns once the
// CPU has done the work that arrived before it, and its own.
type Processor struct {
	host Stack

	mutex  sync.Mutex
	costs  Costs
	random *rand.Rand
	// idleAt is when the CPU has finished the work so far.
	idleAt time.Time
}

// NewProcessor returns an idle CPU for host.
func NewProcessor(host Stack, costs Costs, seed uint64) *Processor {
	return &Processor{host: host, costs: costs, random: rand.New(rand.NewPCG(seed, 0))}
}

// Stall adds work of the given duration, as a garbage collection or another process does.
func (p *Processor) Stall(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addWorkLocked(duration)
}

func (p *Processor) addWorkLocked(duration time.Duration) (remaining time.Duration) {
	remaining = max(time.Until(p.idleAt), 0) + duration
	p.idleAt = time.Now().Add(remaining)
	return remaining
}

// chargeCall returns the time until the CPU has finished a call that moved sizeBytes.
func (p *Processor) chargeCall(sizeBytes int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.addWorkLocked(time.Duration(p.random.ExpFloat64()*float64(p.costs.Call)) + p.costs.Kilobyte*time.Duration(sizeBytes)/1000)
}

// Dial implements transport.Network.
func (p *Processor) Dial(ctx context.Context, address string) (net.Conn, error) {
	return p.wrapConn(p.host.Dial(ctx, address))
}

// Listen implements transport.Network.
func (p *Processor) Listen(address string) (net.Listener, error) {
	inner, err := p.host.Listen(address)
	if err != nil {
		return nil, err
	}
	return processorListener{inner, p}, nil
}

func (p *Processor) wrapConn(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &processorConn{Conn: conn, processor: p, closed: make(chan struct{})}, nil
}

type processorListener struct {
	net.Listener
	processor *Processor
}

func (l processorListener) Accept() (net.Conn, error) {
	return l.processor.wrapConn(l.Listener.Accept())
}

// processorConn allows one Read at a time.
type processorConn struct {
	net.Conn
	processor *Processor
	// closed ends the wait of a Read, which would otherwise outlast its connection's owner.
	closed    chan struct{}
	closeOnce sync.Once
	// receivedAt estimates the arrival of the last Read's data. waitedFrom and waitedUntil span its wait for the CPU.
	receivedAt, waitedFrom, waitedUntil time.Time
}

func (c *processorConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size == 0 {
		return 0, err
	}
	now := time.Now()
	if c.receivedAt = now; now.Equal(c.waitedUntil) {
		// The data arrived while the previous Read waited.
		c.receivedAt = now.Add(-now.Sub(c.waitedFrom) / 2)
	}
	timer := time.NewTimer(c.processor.chargeCall(size))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-c.closed:
		return 0, net.ErrClosed
	}
	c.waitedFrom, c.waitedUntil = now, time.Now()
	return size, err
}

func (c *processorConn) Write(data []byte) (int, error) {
	c.processor.chargeCall(len(data))
	return c.Conn.Write(data)
}

func (c *processorConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// ReceivedAt returns when the data of the last Read arrived, as a kernel's timestamp does.
func (c *processorConn) ReceivedAt() time.Time { return c.receivedAt }
