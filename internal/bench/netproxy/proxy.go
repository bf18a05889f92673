// Package netproxy impairs the TCP connections between local processes from user space, so it needs no
// privileges and works with any server executable.
//
// The kernel still accepts connections and acknowledges data, so a peer sees a blocked link as a silent
// server and not as a failed TCP connection.
package netproxy

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
)

const (
	chunkBytes = 64 << 10
	// maxDelayedChunks bounds the data in flight in one direction of a delayed connection.
	maxDelayedChunks = 4096
	// minRetransmissionTimeout is that of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	blockedPollInterval      = 10 * time.Millisecond
)

// Impairment applies to the data that one process sends to another.
type Impairment struct {
	Delay time.Duration
	// LossRatio is the probability that a transmission stalls the stream for a retransmission timeout,
	// which doubles with each consecutive loss.
	LossRatio float64
	// IsBlocked holds all data until the rule changes.
	IsBlocked bool
}

// Rule returns the impairment between two named processes. An unidentified one has the name "".
type Rule func(sender, receiver string) Impairment

// Proxy forwards connections to servers. It is safe for concurrent use.
type Proxy struct {
	identifyDialer func(net.Conn) string
	rule           atomic.Pointer[Rule]
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup
}

// New returns a proxy without impairments. identifyDialer names the process behind an accepted connection.
func New(identifyDialer func(net.Conn) string) *Proxy {
	p := &Proxy{identifyDialer: identifyDialer}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// SetRule applies rule to all connections. nil removes every impairment.
func (p *Proxy) SetRule(rule Rule) { p.rule.Store(&rule) }

// Close ends all listeners and connections.
func (p *Proxy) Close() {
	p.cancel()
	p.goroutines.Wait()
}

// ForwardListener forwards the connections of listener to the server with serverName at serverAddress.
func (p *Proxy) ForwardListener(listener net.Listener, serverName, serverAddress string) {
	context.AfterFunc(p.ctx, func() { _ = listener.Close() })
	p.goroutines.Go(func() {
		for {
			dialer, err := listener.Accept()
			if err != nil {
				return
			}
			p.goroutines.Go(func() { p.forwardConnection(dialer, serverName, serverAddress) })
		}
	})
}

func (p *Proxy) forwardConnection(dialer net.Conn, serverName, serverAddress string) {
	defer dialer.Close()
	server, err := new(net.Dialer).DialContext(p.ctx, "tcp", serverAddress)
	if err != nil {
		return
	}
	defer server.Close()
	ctx, cancel := context.WithCancel(p.ctx)
	// The lookup is slow, so it does not delay the first bytes unless a rule needs its result.
	getDialerName := sync.OnceValue(func() string { return p.identifyDialer(dialer) })
	p.goroutines.Go(func() { getDialerName() })
	p.goroutines.Go(func() {
		defer cancel()
		p.copyStream(ctx, server, dialer, func(rule Rule) Impairment { return rule(getDialerName(), serverName) })
	})
	p.goroutines.Go(func() {
		defer cancel()
		p.copyStream(ctx, dialer, server, func(rule Rule) Impairment { return rule(serverName, getDialerName()) })
	})
	<-ctx.Done()
}

type delayedChunk struct {
	data  []byte
	dueAt time.Time
}

// copyStream returns once source has ended and its data is delivered, or destination has failed.
func (p *Proxy) copyStream(ctx context.Context, destination, source net.Conn, applyRule func(Rule) Impairment) {
	getImpairment := func() Impairment {
		if rule := p.rule.Load(); rule != nil && *rule != nil {
			return applyRule(*rule)
		}
		return Impairment{}
	}
	// delayed is nil until the first delay. From then on all data passes through it, to stay in order.
	var delayed chan delayedChunk
	var writer sync.WaitGroup
	defer func() {
		if delayed != nil {
			close(delayed)
			writer.Wait()
		}
	}()
	for buffer := make([]byte, chunkBytes); ; {
		count, err := source.Read(buffer)
		impairment := waitForTransmission(ctx, getImpairment)
		if impairment.Delay > 0 && delayed == nil {
			delayed = make(chan delayedChunk, maxDelayedChunks)
			writer.Go(func() { writeDelayed(ctx, destination, delayed) })
		}
		if err == nil && delayed != nil {
			delayed <- delayedChunk{append([]byte(nil), buffer[:count]...), time.Now().Add(impairment.Delay)}
		} else if err == nil {
			_, err = destination.Write(buffer[:count])
		}
		if err != nil {
			return
		}
	}
}

// waitForTransmission returns the impairment under which a chunk is neither blocked nor lost.
func waitForTransmission(ctx context.Context, getImpairment func() Impairment) Impairment {
	for timeout := minRetransmissionTimeout; ; {
		impairment, wait := getImpairment(), blockedPollInterval
		if !impairment.IsBlocked {
			if impairment.LossRatio == 0 || rand.Float64() >= impairment.LossRatio {
				return impairment
			}
			wait, timeout = timeout, 2*timeout
		}
		if !contexttime.Sleep(ctx, wait) {
			return impairment
		}
	}
}

// writeDelayed drains chunks even after a failure, so that their sender never blocks.
func writeDelayed(ctx context.Context, destination net.Conn, chunks <-chan delayedChunk) {
	for chunk := range chunks {
		if contexttime.Sleep(ctx, time.Until(chunk.dueAt)) {
			_, _ = destination.Write(chunk.data) // The opposite direction detects a failed connection.
		}
	}
}
