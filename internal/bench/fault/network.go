package fault

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxReplayDelay exceeds the duration of most faults, so replays also arrive after elections and restarts.
	maxReplayDelay        = 4 * time.Second
	replayTimeout         = time.Second
	maxPendingReplayCount = 20_000
)

// Network is another network with Rules applied to the connections that it dials. Every connection has one
// dialer, so rules in the dialing processes control both directions of all traffic.
type Network struct {
	transport.Network
	revision atomic.Pointer[ruleRevision]
	counts   [counterCount]atomic.Int64
	// replayPool delivers late messages on connections of their own, as a retrying proxy would.
	replayPool         *transport.Pool
	pendingReplayCount atomic.Int64
}

type ruleRevision struct {
	Rules
	replaced chan struct{}
}

// NewNetwork returns a network over base, without faults.
func NewNetwork(base transport.Network) *Network {
	n := &Network{Network: base, replayPool: transport.NewPool(transport.ChannelOptions{Network: base})}
	n.revision.Store(&ruleRevision{replaced: make(chan struct{})})
	return n
}

// Close lifts the rules and discards the messages that await their replay.
func (n *Network) Close() {
	n.setRules(Rules{})
	n.replayPool.Close()
}

// Dial implements transport.Network.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !n.waitWhile(ctx.Done(), blockedFrames, func(rules *Rules) bool {
		return slices.Contains(rules.BlockedTo, address) || slices.Contains(rules.BlockedFrom, address)
	}) {
		return nil, ctx.Err()
	}
	server, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return startRelay(n, address, server), nil
}

func (n *Network) getRules() *Rules {
	return &n.revision.Load().Rules
}

func (n *Network) setRules(rules Rules) {
	close(n.revision.Swap(&ruleRevision{Rules: rules, replaced: make(chan struct{})}).replaced)
}

func (n *Network) readCounters() (values counters) {
	for index := range values {
		values[index] = n.counts[index].Load()
	}
	return values
}

// waitWhile blocks for as long as isBlocked holds, and counts the wait as effect. It returns false
// if cancelled is closed first.
func (n *Network) waitWhile(cancelled <-chan struct{}, effect counter, isBlocked func(*Rules) bool) bool {
	for revision := n.revision.Load(); isBlocked(&revision.Rules); revision = n.revision.Load() {
		n.counts[effect].Add(1)
		select {
		case <-revision.replaced:
		case <-cancelled:
			return false
		}
	}
	return true
}

// scheduleReplay delivers message to address after a random delay. It owns message.
func (n *Network) scheduleReplay(address string, message frame) {
	if n.pendingReplayCount.Add(1) > maxPendingReplayCount {
		n.pendingReplayCount.Add(-1)
		return
	}
	time.AfterFunc(rand.N(maxReplayDelay), func() {
		defer n.pendingReplayCount.Add(-1)
		channel, payload := n.replayPool.Get(address), rawMessage(message.getPayload())
		if message.getKind() == kindOneWay {
			if channel.Send(message.getMethod(), payload) == nil && channel.Ready() {
				n.counts[duplicatedPeerMessages].Add(1)
			}
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), replayTimeout)
		defer cancel()
		if channel.Call(ctx, message.getMethod(), payload, rawMessage(nil)) == nil && message.getMethod() == wire.Method_METHOD_EXECUTE {
			n.counts[duplicatedRequests].Add(1)
		}
	})
}

// rawMessage sends its bytes unchanged, and discards what it receives.
type rawMessage []byte

func (m rawMessage) SizeVT() int                                       { return len(m) }
func (m rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, m), nil }
func (rawMessage) UnmarshalVTUnsafe([]byte) error                      { return nil }
