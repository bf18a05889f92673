package sim

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// The faults in this file affect only the links between storage nodes, and let heartbeats through.
const (
	// linkFaultSeedStride makes one seed in this many have each of linkFaultKinds.
	linkFaultSeedStride = 4
	// linkFaultDuration is that of a fault's repetition in checkResumption.
	linkFaultDuration = 2 * resumptionTimeout
)

var linkFaultKinds = []faultKind{
	{name: "one_way_cut", inject: (*activeFault).cutOneDirection},
	{name: "lossy_replication", inject: (*activeFault).loseReplicationPackets},
}

func (s *schedule) drawLinkFaults(random *rand.Rand) {
	for index := range linkFaultKinds {
		if random.IntN(linkFaultSeedStride) == 0 {
			s.faults = append(s.faults, scheduledFault{
				kind: &linkFaultKinds[index], startAt: time.Duration(random.Int64N(int64(faultPhaseDuration))),
				duration: drawDuration(random, 1500*time.Millisecond, 6*time.Second), seed: random.Uint64(),
			})
		}
	}
}

func forEachLink(senders, receivers []string, visit func(from, to string)) {
	for _, from := range senders {
		for _, to := range excludeNames(receivers, from) {
			visit(from, to)
		}
	}
}

// CutConnections drops the present and future connections that callers open to callees, and no other.
func (c *Cluster) CutConnections(callers, callees []string) (restore func()) {
	forEachLink(callers, callees, c.Network.BlockDials)
	forEachLink(callers, callees, c.Network.DropDialedFlows)
	return func() { forEachLink(callers, callees, c.Network.UnblockDials) }
}

// SetPacketLoss loses lossRatio of what senders send to receivers. A link with several losses has the highest ratio.
func (c *Cluster) SetPacketLoss(senders, receivers []string, lossRatio float64) (restore func()) {
	updateLinks := func(update func([]float64) []float64) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		forEachLink(senders, receivers, func(from, to string) {
			link := [2]string{from, to}
			c.lossRatios[link] = update(c.lossRatios[link])
			c.Network.SetLinkLoss(from, to, slices.Max(append([]float64{0}, c.lossRatios[link]...)))
		})
	}
	updateLinks(func(ratios []float64) []float64 { return append(ratios, lossRatio) })
	return sync.OnceFunc(func() {
		updateLinks(func(ratios []float64) []float64 {
			index := slices.Index(ratios, lossRatio)
			return slices.Delete(ratios, index, index+1)
		})
	})
}

// cutOneDirection cuts a node's connections to each other storage node, or that node's connections to it.
func (f *activeFault) cutOneDirection() {
	cut := []string{f.drawStorage()}
	others := excludeNames(f.StorageNames(), cut...)
	callees := others
	if f.random.IntN(2) == 0 {
		callees = f.drawSubset(others)
	}
	f.recordStart(cut, callees)
	defer f.CutConnections(cut, callees)()
	defer f.CutConnections(excludeNames(others, callees...), cut)()
	time.Sleep(f.duration)
}

func (f *activeFault) loseReplicationPackets() {
	lossy := []string{f.drawStorage()}
	f.recordStart(lossy)
	defer f.SetPacketLoss(lossy, f.StorageNames(), 0.1)()
	defer f.SetPacketLoss(f.StorageNames(), lossy, 0.1)()
	time.Sleep(f.duration)
}
