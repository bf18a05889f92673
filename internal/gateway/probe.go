package gateway

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// nodeProber drives a health.Prober. It ticks only while there is traffic or a node is suspected, so
// an idle gateway of a healthy cluster does nothing.
type nodeProber struct {
	// tickDue has capacity 1.
	tickDue chan struct{}
	// mutex guards prober.
	mutex  sync.Mutex
	prober health.Prober
}

func (p *nodeProber) requestTick() {
	select {
	case p.tickDue <- struct{}{}:
	default:
	}
}

// nodeTiming is what requests and polls show about one storage node. Times are the gateway's age.
type nodeTiming struct {
	// awaitedSince is the time of the first request since the last response, or 0.
	awaitedSince atomic.Int64
	// maxTransit is the longest time that a request has spent outside the node since the last tick.
	maxTransit atomic.Int64
	// silentSince is the time of the first probe or dial since the node last answered, or 0.
	silentSince atomic.Int64
	// suspectedNodeIDs is the node's most recent list of the peers to probe.
	suspectedNodeIDs atomic.Pointer[[]uint64]
}

// getAge returns a positive time.
func (g *Gateway) getAge(now time.Time) time.Duration {
	return max(now.Sub(g.startedAt), 1)
}

// recordRequest notes that a request needs node.
func (g *Gateway) recordRequest(now time.Time, node *storageNode) {
	if node.awaitedSince.Load() == 0 {
		node.awaitedSince.Store(int64(g.getAge(now)))
		g.prober.requestTick()
	}
}

// recordResponse tolerates a lost update of maxTransit, because a slow node delays many requests.
func (t *nodeTiming) recordResponse(transit time.Duration) {
	t.awaitedSince.Store(0)
	if int64(transit) > t.maxTransit.Load() {
		t.maxTransit.Store(int64(transit))
	}
	if t.silentSince.Load() != 0 {
		t.silentSince.Store(0)
	}
}

// recordSuspects takes the list from a node's poll, or nil if that has failed.
func (g *Gateway) recordSuspects(node *storageNode, suspectedNodeIDs []uint64) {
	if len(suspectedNodeIDs) == 0 {
		node.suspectedNodeIDs.Store(nil)
		return
	}
	node.suspectedNodeIDs.Store(&suspectedNodeIDs)
	g.prober.requestTick()
}

// takeCallDelay returns health.NodeSample.CallDelay, and starts the next period.
func (t *nodeTiming) takeCallDelay(age time.Duration) time.Duration {
	delay := time.Duration(t.maxTransit.Swap(0))
	if awaitedSince := t.awaitedSince.Load(); awaitedSince != 0 {
		delay = max(delay, age-time.Duration(awaitedSince), 1)
		// An abandoned request gets no response, so the probe that is now due takes its place.
		if age-time.Duration(awaitedSince) >= health.MaxCallDelay {
			t.awaitedSince.CompareAndSwap(awaitedSince, 0)
		}
	}
	return delay
}

func (g *Gateway) runProber() {
	var samples []health.NodeSample
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-g.prober.tickDue:
		}
		// The jitter keeps the probes from locking to the period of a CPU quota.
		contexttime.Sleep(g.ctx, jitter.Spread(health.ProbeInterval))
		members, age := g.view.Load().membership, g.getAge(time.Now())
		samples = members.sampleNodes(age, samples[:0])

		g.prober.mutex.Lock()
		g.prober.prober.IsPassive = g.directory.sources.isPassive.Load()
		dueNodeIDs := g.prober.prober.ScheduleProbes(age, samples, members.listPeers)
		probe := &wire.StorageProbe{GatewayId: g.id, Verdicts: g.prober.prober.ListVerdicts()}
		g.prober.mutex.Unlock()

		for _, nodeID := range dueNodeIDs {
			g.sendProbe(age, members.nodes[members.findNode(nodeID)], probe)
		}
		if len(probe.Verdicts) > 0 || slices.ContainsFunc(samples, func(sample health.NodeSample) bool { return sample.CallDelay > 0 }) {
			g.prober.requestTick()
		}
	}
}

// sendProbe uses the connection that carries the requests, so that it meets the same loss and delay.
func (g *Gateway) sendProbe(age time.Duration, node *storageNode, probe *wire.StorageProbe) {
	finish := func(_ []byte, err error) {
		// An earlier release answers with an error.
		isAnswered := !errors.Is(err, transport.ErrNotSent) && !errors.Is(err, transport.ErrConnectionLost)
		if isAnswered || errors.Is(err, transport.ErrFlowDropped) {
			node.silentSince.Store(0)
		}
		g.prober.mutex.Lock()
		defer g.prober.mutex.Unlock()
		g.prober.prober.RecordProbe(g.getAge(time.Now()), node.id, isAnswered)
	}
	node.silentSince.CompareAndSwap(0, int64(age))
	if _, err := node.channel.Start(wire.Method_METHOD_PROBE_STORAGE, probe, finish); err != nil {
		finish(nil, err)
	}
}

// sampleNodes appends one sample for each of m.nodes to the empty slice samples.
func (m *membership) sampleNodes(age time.Duration, samples []health.NodeSample) []health.NodeSample {
	for _, node := range m.nodes {
		samples = append(samples, health.NodeSample{ID: node.id, CallDelay: node.takeCallDelay(age)})
	}
	for _, node := range m.nodes {
		if nodeIDs := node.suspectedNodeIDs.Load(); nodeIDs != nil {
			for _, nodeID := range *nodeIDs {
				if index := m.findNode(nodeID); index != noNode {
					samples[index].IsSuspected = true
				}
			}
		}
	}
	return samples
}

// listPeers returns the IDs of the nodes that share a shard with nodeID, which must be one of m.nodes.
func (m *membership) listPeers(nodeID uint64) (peerIDs []uint64) {
	nodeIndex, isPeer := m.findNode(nodeID), make([]bool, len(m.nodes))
	for _, replicas := range m.replicaNodes {
		if slices.Contains(replicas, nodeIndex) {
			for _, index := range replicas {
				isPeer[index] = index != nodeIndex
			}
		}
	}
	for index, node := range m.nodes {
		if isPeer[index] {
			peerIDs = append(peerIDs, node.id)
		}
	}
	return peerIDs
}
