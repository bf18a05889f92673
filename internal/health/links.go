package health

import (
	"slices"
	"time"
)

const (
	// linkWindowCount is the number of recent round trips from which a LinkDelay follows.
	linkWindowCount = 48
	// jitterWindowCount is the number of round trips over which a link's jitter is remembered. Loss on all links
	// spares some of them for one linkWindowCount by chance, but not for this long.
	jitterWindowCount = 512
	// MaxStall bounds what one round trip counts for. It is TCP's shortest retransmission timeout.
	MaxStall = minFaultDuration / 2
	// minLinkStall is the sum of both directions' LinkDelay.Stall from which a link is late. A pause of a node
	// stalls one round trip in each direction, which is less.
	minLinkStall = MaxStall * 5 / 2 / linkWindowCount
	// minLateDelay is the shortest constant round trip that evicts a node.
	minLateDelay = minFaultDuration / probeWindowCount

	// FastHeartbeatFactor multiplies the rate of the heartbeats while Status.NeedsFastHeartbeats is set.
	FastHeartbeatFactor = 10
	// maxFastHeartbeatTime bounds a burst of them. Beyond it they at most double the mean rate, although with loss on all
	// links each burst meets the stall that starts the next.
	maxFastHeartbeatTime = 2 * signalWindow
)

// LinkDelay summarizes the recent round trips to one node.
type LinkDelay struct {
	// RoundTrip is the shortest one. It is at least 1 µs unless there is none.
	RoundTrip time.Duration
	// Stall and Jitter are the mean excess over RoundTrip. Stall counts only an excess that is too long for a busy CPU.
	// Jitter counts any that is over shortDelay, and also remembers older round trips.
	Stall, Jitter time.Duration
}

// A LinkTimer derives a LinkDelay. Its windows are counts, so its results do not depend on the rate of the
// round trips. The zero value is ready. It is not safe for concurrent use.
type LinkTimer struct {
	roundTrips [linkWindowCount]time.Duration
	count      int
	pastJitter float64
}

// AddRoundTrip takes the next round trip. isExplained means that one end is known to be slow, so the link's
// past says nothing about the jitter of the network.
func (t *LinkTimer) AddRoundTrip(roundTrip time.Duration, isExplained bool) LinkDelay {
	t.roundTrips[t.count%linkWindowCount] = max(roundTrip, time.Microsecond)
	t.count++
	recent := t.roundTrips[:min(t.count, linkWindowCount)]
	delay := LinkDelay{RoundTrip: slices.Min(recent)}
	computeExcess := func(sample, minExcess time.Duration) time.Duration {
		if sample-delay.RoundTrip <= minExcess {
			return 0
		}
		return min(sample-delay.RoundTrip, MaxStall)
	}
	for _, sample := range recent {
		delay.Stall += computeExcess(sample, longDelay/2) / linkWindowCount
		delay.Jitter += computeExcess(sample, shortDelay) / linkWindowCount
	}
	if t.pastJitter += (float64(computeExcess(roundTrip, shortDelay)) - t.pastJitter) / jitterWindowCount; isExplained {
		t.pastJitter = 0
	}
	delay.Jitter = max(delay.Jitter, time.Duration(t.pastJitter))
	return delay
}

// isLinkLate compares the link to the peer with that peer's typical link.
func (p Peer) isLinkLate() bool {
	typical, stall := p.TypicalLink, p.Link.Stall+p.ReverseStall
	return typical.RoundTrip > 0 && (stall >= minLinkStall && stall/2 > outlierFactor*typical.Jitter ||
		p.Link.RoundTrip > minLateDelay && isOutlier(p.Link.RoundTrip, typical.RoundTrip+typical.Jitter))
}

// observeLinks evicts a node whose links to most peers are much worse than those peers' typical links, because
// it commits no entry without one of them. The gateways cannot tell that from a busy shard.
func (m *Monitor) observeLinks(now time.Duration, peers []Peer) {
	linkCount, lateCount, hasNewStall := 0, 0, false
	for _, peer := range peers {
		if !peer.isRecent() {
			continue
		}
		if linkCount++; peer.isLinkLate() {
			lateCount++
		}
		hasNewStall = hasNewStall || peer.Link.Stall+peer.ReverseStall > 0 && !IsUnusable(peer.Status.Condition)
	}
	observed := observation{isWell: true}
	if 2*lateCount > linkCount && !m.status.IsSaturated {
		observed = observation{fault: Slow}
	}
	m.links.updateCondition(now, m.config.TickInterval, minFaultDuration, observed)

	m.fastHeartbeatTime = max(m.fastHeartbeatTime-m.config.TickInterval/FastHeartbeatFactor, 0)
	m.status.NeedsFastHeartbeats = hasNewStall && !IsUnusable(m.status.Condition) && !m.status.IsOverloaded && m.fastHeartbeatTime < maxFastHeartbeatTime
	if m.status.NeedsFastHeartbeats {
		m.fastHeartbeatTime += m.config.TickInterval
	}
	m.status.roundTrips = m.findLinkMedians(peers, func(link LinkDelay) time.Duration { return link.RoundTrip })
	m.status.jitters = m.findLinkMedians(peers, func(link LinkDelay) time.Duration { return link.Jitter })
}

// medianPair has the two values that the lower median of a set can have once one element is left out.
type medianPair struct{ lower, upper time.Duration }

func (p medianPair) getMedianWithout(excluded time.Duration) time.Duration {
	if excluded <= p.lower {
		return p.upper
	}
	return p.lower
}

// findLinkMedians returns zeros unless two links have been timed.
func (m *Monitor) findLinkMedians(peers []Peer, getDelay func(LinkDelay) time.Duration) medianPair {
	m.delays = m.delays[:0]
	for _, peer := range peers {
		if peer.isRecent() && peer.Link.RoundTrip > 0 {
			m.delays = append(m.delays, getDelay(peer.Link))
		}
	}
	if len(m.delays) < 2 {
		return medianPair{}
	}
	slices.Sort(m.delays)
	index := (len(m.delays) - 2) / 2
	return medianPair{m.delays[index], m.delays[index+1]}
}

// ComputeTypicalLink returns the lower medians, without Stall, over the local node's links other than excluded.
// It returns zero if there is no such link.
func (s *Status) ComputeTypicalLink(excluded LinkDelay) LinkDelay {
	return LinkDelay{RoundTrip: s.roundTrips.getMedianWithout(excluded.RoundTrip), Jitter: s.jitters.getMedianWithout(excluded.Jitter)}
}
