package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A SlowNodeFault impairs one storage node until its result is called.
type SlowNodeFault func(c *Cluster, name string) (restore func())

// SlowNodeFaults has, by name, the faults that leave a node live but unfit to lead.
var SlowNodeFaults = map[string]SlowNodeFault{
	"starved_node":              (*Cluster).starveNode,
	"delayed_node":              (*Cluster).delayNode,
	"lossy_node":                (*Cluster).makeNodeLossy,
	"unreachable_from_gateways": (*Cluster).blockGateways,
}

// starveNode lets the node communicate for 10 ms of every 100. Its timers keep running.
func (c *Cluster) starveNode(name string) func() {
	var group sync.WaitGroup
	restored := make(chan struct{})
	group.Go(func() {
		for {
			c.Network.Pause(name)
			time.Sleep(90 * time.Millisecond)
			c.Network.Resume(name)
			select {
			case <-restored:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	})
	return func() { close(restored); group.Wait() }
}

// delayNode adds 100 ms to what the node sends to other nodes.
func (c *Cluster) delayNode(name string) func() {
	setDelay := func(delay time.Duration) {
		for _, other := range excludeNames(c.NodeNames(), name) {
			c.Network.SetLinkLatency(name, other, c.options.NetworkLatency+delay, c.options.NetworkJitter)
		}
	}
	setDelay(100 * time.Millisecond)
	return func() { setDelay(0) }
}

// makeNodeLossy loses a quarter of what the node sends to other nodes.
func (c *Cluster) makeNodeLossy(name string) func() {
	return c.SetPacketLoss([]string{name}, c.NodeNames(), 0.25)
}

func (c *Cluster) blockGateways(name string) func() {
	gatewayNames := c.GatewayNames()
	c.Partition([]string{name}, gatewayNames)
	return func() {
		for _, gatewayName := range gatewayNames {
			c.Network.Unblock(name, gatewayName)
			c.Network.Unblock(gatewayName, name)
		}
	}
}

// slowNodeKinds are drawn apart from faultKinds, so that they add to the faults of each seed.
var slowNodeKinds = func() (kinds []faultKind) {
	for _, name := range slices.Sorted(maps.Keys(SlowNodeFaults)) {
		kinds = append(kinds, faultKind{name: name, inject: func(f *activeFault) {
			nodeName := f.drawStorage()
			f.recordStart(nodeName)
			defer SlowNodeFaults[name](f.Cluster, nodeName)()
			time.Sleep(f.duration)
		}})
	}
	return kinds
}()

// drawSlowNodes lets each fault last long enough for an eviction.
func (s *schedule) drawSlowNodes(random *rand.Rand) {
	for range random.IntN(3) {
		s.faults = append(s.faults, scheduledFault{
			kind:     &slowNodeKinds[random.IntN(len(slowNodeKinds))],
			startAt:  time.Duration(random.Int64N(int64(faultPhaseDuration))),
			duration: drawDuration(random, 1500*time.Millisecond, 6*time.Second),
			seed:     random.Uint64(),
		})
	}
	s.drawLinkFaults(random)
}
