// Package simnet is an in-memory transport.Network with injectable faults, for tests.
//
// Connections behave like TCP: bytes arrive once and in order, buffers are bounded, and a blocked
// link delays bytes instead of losing them. The package starts no goroutine and waits only on
// sync.Cond and timers, so blocking is durable inside a testing/synctest bubble. Each connection draws
// its jitter from its own generator, derived from the seed, its hosts and their dial count.
//
// Faults name hosts, and may precede their creation. Blocks and latencies outlive a crash.
package simnet

import (
	"sync"
	"syscall"
	"time"
)

// DeadPeerTimeout is how long a connection outlives a peer that crashed silently, as with TCP keepalive.
const DeadPeerTimeout = 30 * time.Second

// RetransmissionTimeout is the minimum of Linux.
const RetransmissionTimeout = 200 * time.Millisecond

// Network is a set of hosts and the links between them. It is safe for concurrent use.
type Network struct {
	seed uint64

	// mutex guards all state in the package.
	mutex sync.Mutex
	// faultsChanged wakes the dials that wait for a link.
	faultsChanged  sync.Cond
	hosts          map[string]*Host
	endpoints      map[*endpoint]struct{}
	blocked        map[link]bool
	blockedDials   map[link]bool
	isolated       map[string]bool
	paused         map[string]bool
	poweredOff     map[string]bool
	defaultLatency latency
	latencies      map[link]latency
	lossRatios     map[link]float64
	dialCounts     map[link]uint64
}

// link is one direction between two hosts.
type link struct{ from, to string }

type latency struct{ delay, jitter time.Duration }

// New returns a network with no latency and no faults.
func New(seed uint64) *Network {
	n := &Network{
		seed:         seed,
		hosts:        map[string]*Host{},
		endpoints:    map[*endpoint]struct{}{},
		blocked:      map[link]bool{},
		blockedDials: map[link]bool{},
		isolated:     map[string]bool{},
		paused:       map[string]bool{},
		poweredOff:   map[string]bool{},
		latencies:    map[link]latency{},
		lossRatios:   map[link]float64{},
		dialCounts:   map[link]uint64{},
	}
	n.faultsChanged.L = &n.mutex
	return n
}

// Host returns the handle of the running host with this name. The first call, and the first after a
// crash, starts the host with a new handle.
func (n *Network) Host(name string) *Host {
	var host *Host
	n.applyChange(func() {
		if host = n.hosts[name]; host != nil {
			return
		}
		host = &Host{network: n, name: name, listeners: map[int]*listener{}, lastPort: firstEphemeralPort - 1}
		n.hosts[name] = host
		delete(n.poweredOff, name)
		for e := range n.endpoints {
			// The peer's retransmission reaches a kernel that does not know the connection.
			if e.peer.host.name == name && e.peer.closed && e.peer.bufferedBytes > 0 {
				e.peer.sendResetLocked()
			}
		}
	})
	return host
}

// SetLatency sets the one-way latency of links that have none of their own: delay, plus a uniformly
// random extra of up to jitter for each write.
func (n *Network) SetLatency(delay, jitter time.Duration) {
	n.applyChange(func() { n.defaultLatency = latency{delay, jitter} })
}

// SetLinkLatency is SetLatency for one direction between two hosts.
func (n *Network) SetLinkLatency(from, to string, delay, jitter time.Duration) {
	n.applyChange(func() { n.latencies[link{from, to}] = latency{delay, jitter} })
}

// SetLinkLoss loses each transmission of a write in one direction with probability lossRatio, which must be
// below 1. The write is sent again after RetransmissionTimeout, which doubles each time, and delays later ones.
func (n *Network) SetLinkLoss(from, to string, lossRatio float64) {
	n.applyChange(func() { n.lossRatios[link{from, to}] = lossRatio })
}

// Block holds all bytes in one direction until Unblock or Heal. Dials in either direction hang.
func (n *Network) Block(from, to string) { n.applyChange(func() { n.blocked[link{from, to}] = true }) }

// Partition blocks both directions between each host of left and each other host of right. It visits the
// connections once, whereas Block visits them for each link.
func (n *Network) Partition(left, right []string) {
	n.applyChange(func() {
		for _, first := range left {
			for _, second := range right {
				if first != second {
					n.blocked[link{first, second}], n.blocked[link{second, first}] = true, true
				}
			}
		}
	})
}

// Unblock reverts Block and delivers the held bytes.
func (n *Network) Unblock(from, to string) {
	n.applyChange(func() { delete(n.blocked, link{from, to}) })
}

// BlockDials makes the dials of one host to another hang until UnblockDials or Heal, as a stateful firewall does.
// Established connections, and dials in the other direction, keep working.
func (n *Network) BlockDials(from, to string) {
	n.applyChange(func() { n.blockedDials[link{from, to}] = true })
}

// UnblockDials reverts BlockDials.
func (n *Network) UnblockDials(from, to string) {
	n.applyChange(func() { delete(n.blockedDials, link{from, to}) })
}

// Isolate blocks both directions between a host and every other host, until Reconnect or Heal.
func (n *Network) Isolate(name string) { n.applyChange(func() { n.isolated[name] = true }) }

// Reconnect reverts Isolate.
func (n *Network) Reconnect(name string) { n.applyChange(func() { delete(n.isolated, name) }) }

// Pause holds all bytes to and from a host, and its dials, until Resume, Heal or a crash. Dials to it
// succeed, as they do to a stopped process. Its goroutines and timers keep running.
func (n *Network) Pause(name string) { n.applyChange(func() { n.paused[name] = true }) }

// Resume reverts Pause.
func (n *Network) Resume(name string) { n.applyChange(func() { delete(n.paused, name) }) }

// Heal reverts every Block, BlockDials, Isolate and Pause.
func (n *Network) Heal() {
	n.applyChange(func() {
		clear(n.blocked)
		clear(n.blockedDials)
		clear(n.isolated)
		clear(n.paused)
	})
}

// ResetConnections breaks every connection between two hosts at both ends, and loses the bytes in transit.
func (n *Network) ResetConnections(first, second string) {
	n.applyChange(func() {
		for e := range n.endpoints {
			if outbound := e.getOutboundLink(); outbound == (link{first, second}) || outbound == (link{second, first}) {
				e.breakLocked(syscall.ECONNRESET)
			}
		}
	})
}

// DropFlows loses all further bytes of the connections that exist between two hosts, as when a NAT loses
// its state. New connections work. Each end breaks after DeadPeerTimeout.
func (n *Network) DropFlows(first, second string) {
	n.DropDialedFlows(first, second)
	n.DropDialedFlows(second, first)
}

// DropDialedFlows is DropFlows for only the connections that from has opened.
func (n *Network) DropDialedFlows(from, to string) {
	n.applyChange(func() {
		for e := range n.endpoints {
			if !e.isDropped && e.dialedLink == (link{from, to}) {
				e.isDropped, e.timeoutAt = true, time.Now().Add(DeadPeerTimeout)
			}
		}
	})
}

// Crash kills a host's process: peers get a reset after the bytes in transit, dials are refused, and
// every operation on the old handle, its listeners and its connections fails.
func (n *Network) Crash(name string) { n.crash(name, false) }

// CrashSilently is Crash for a power loss: peers get no reset, and dials hang until Host restarts the
// host. A peer's connection breaks when it has sent to the restarted host, or after DeadPeerTimeout.
func (n *Network) CrashSilently(name string) { n.crash(name, true) }

func (n *Network) crash(name string, silent bool) {
	n.applyChange(func() {
		n.poweredOff[name] = silent
		delete(n.paused, name)
		host := n.hosts[name]
		if host == nil {
			return
		}
		delete(n.hosts, name)
		host.crashed = true
		for e := range n.endpoints {
			if e.host != host {
				continue
			}
			e.markClosedLocked()
			if silent {
				e.peer.timeoutAt = time.Now().Add(DeadPeerTimeout)
			} else {
				e.sendResetLocked()
			}
		}
		for _, listener := range host.listeners {
			listener.closeLocked()
		}
	})
}

// applyChange delivers what arrived under the old conditions, runs change, and wakes every waiter.
func (n *Network) applyChange(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for e := range n.endpoints {
		e.receiveLocked()
		e.changed.Broadcast()
	}
	change()
	n.faultsChanged.Broadcast()
}

func (n *Network) isBlockedLocked(l link) bool {
	return n.blocked[l] || l.from != l.to && (n.isolated[l.from] || n.isolated[l.to])
}

func (n *Network) isHeldLocked(l link) bool {
	return n.isBlockedLocked(l) || n.paused[l.from] || n.paused[l.to]
}

func (n *Network) getLatencyLocked(l link) latency {
	if specific, found := n.latencies[l]; found {
		return specific
	}
	return n.defaultLatency
}

// waitLocked waits for a signal on changed, or until wakeAt unless that is zero.
func waitLocked(changed *sync.Cond, wakeAt time.Time) {
	if !wakeAt.IsZero() {
		timer := time.AfterFunc(time.Until(wakeAt), func() { wakeWaiters(changed) })
		defer timer.Stop()
	}
	changed.Wait()
}

func wakeWaiters(changed *sync.Cond) {
	changed.L.Lock()
	defer changed.L.Unlock()
	changed.Broadcast()
}
