package simnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	firstEphemeralPort = 32768
	maxAcceptQueue     = 4096
)

// Host is one incarnation of a machine. It implements transport.Network.
type Host struct {
	network   *Network
	name      string
	crashed   bool
	listeners map[int]*listener
	lastPort  int
}

// Name returns the host part of the host's addresses.
func (h *Host) Name() string { return h.name }

type address struct {
	host string
	port int
}

func (address) Network() string  { return "tcp" }
func (a address) String() string { return net.JoinHostPort(a.host, strconv.Itoa(a.port)) }

func parseAddress(text string) (address, error) {
	host, portText, err := net.SplitHostPort(text)
	if err != nil {
		return address{}, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return address{}, fmt.Errorf("address=%q has an invalid port: %w", text, err)
	}
	return address{host, int(port)}, nil
}

func newOperationError(operation string, target net.Addr, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: target, Err: err}
}

func (h *Host) allocatePortLocked() int {
	h.lastPort++
	for h.listeners[h.lastPort] != nil {
		h.lastPort++
	}
	return h.lastPort
}

// Listen listens on "name:port" or ":port". Port 0 selects a free port.
func (h *Host) Listen(addressText string) (net.Listener, error) {
	local, err := parseAddress(addressText)
	if err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	switch {
	case h.crashed:
		return nil, newOperationError("listen", local, syscall.ENETDOWN)
	case local.host != "" && local.host != h.name:
		return nil, newOperationError("listen", local, syscall.EADDRNOTAVAIL)
	case h.listeners[local.port] != nil:
		return nil, newOperationError("listen", local, syscall.EADDRINUSE)
	case local.port == 0:
		local.port = h.allocatePortLocked()
	}
	l := &listener{host: h, address: address{h.name, local.port}}
	l.changed.L = &h.network.mutex
	h.listeners[local.port] = l
	return l, nil
}

// Dial connects in one round trip. Its error matches syscall.ECONNREFUSED if nothing listens.
func (h *Host) Dial(ctx context.Context, addressText string) (net.Conn, error) {
	remote, err := parseAddress(addressText)
	if err != nil {
		return nil, err
	}
	n := h.network
	defer context.AfterFunc(ctx, func() { wakeWaiters(&n.faultsChanged) })()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := h.waitForHandshakeLocked(ctx, remote.host); err != nil {
		return nil, newOperationError("dial", remote, err)
	}
	var target *listener
	if remoteHost := n.hosts[remote.host]; remoteHost != nil {
		target = remoteHost.listeners[remote.port]
	}
	if target == nil || len(target.queue) >= maxAcceptQueue {
		return nil, newOperationError("dial", remote, syscall.ECONNREFUSED)
	}
	return h.connectLocked(target), nil
}

func (h *Host) waitForHandshakeLocked(ctx context.Context, remoteName string) error {
	n := h.network
	outbound, inbound := link{h.name, remoteName}, link{remoteName, h.name}
	var completesAt time.Time
	for {
		switch {
		case h.crashed:
			return syscall.ENETDOWN
		case ctx.Err() != nil:
			return ctx.Err()
		case n.blockedDials[outbound] || n.isBlockedLocked(outbound) || n.isBlockedLocked(inbound) || n.paused[h.name] || n.poweredOff[remoteName]:
			completesAt = time.Time{}
		case completesAt.IsZero():
			completesAt = time.Now().Add(n.getLatencyLocked(outbound).delay + n.getLatencyLocked(inbound).delay)
			continue
		case !time.Now().Before(completesAt):
			return nil
		}
		waitLocked(&n.faultsChanged, completesAt)
	}
}

func (h *Host) connectLocked(target *listener) *endpoint {
	n := h.network
	outbound := link{h.name, target.host.name}
	n.dialCounts[outbound]++
	stream := xxhash.Sum64String(fmt.Sprint(outbound, n.dialCounts[outbound]))
	client := &endpoint{host: h, address: address{h.name, h.allocatePortLocked()}}
	server := &endpoint{host: target.host, address: target.address}
	client.peer, server.peer = server, client
	for index, e := range []*endpoint{client, server} {
		e.changed.L, e.dialedLink = &n.mutex, outbound
		e.random = rand.New(rand.NewPCG(n.seed, stream+uint64(index)))
		n.endpoints[e] = struct{}{}
	}
	target.queue = append(target.queue, server)
	target.changed.Broadcast()
	return client
}

type listener struct {
	host    *Host
	address address
	changed sync.Cond
	queue   []*endpoint
	closed  bool
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	for !l.closed && len(l.queue) == 0 {
		l.changed.Wait()
	}
	if l.closed {
		return nil, newOperationError("accept", l.address, net.ErrClosed)
	}
	accepted := l.queue[0]
	l.queue[0], l.queue = nil, l.queue[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	if l.closed {
		return newOperationError("close", l.address, net.ErrClosed)
	}
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	l.closed = true
	delete(l.host.listeners, l.address.port)
	for _, e := range l.queue {
		if !e.closed {
			e.markClosedLocked()
			e.sendResetLocked()
		}
	}
	l.queue = nil
	l.changed.Broadcast()
}
