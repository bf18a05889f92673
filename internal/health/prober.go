package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// ProbeInterval is the period of Prober.ScheduleProbes, and of the probes until there is a verdict.
	ProbeInterval = 50 * time.Millisecond
	// probeWindowCount is the number of recent probes from which a verdict follows.
	probeWindowCount = 16
	// roundHistoryCount covers signalWindow, for which a long delay counts. Moderate loss often spares probeWindowCount probes.
	roundHistoryCount = 4 * probeWindowCount
	// minFaultDuration is how long a node's probes must have been late in total before it is Late, and how
	// long one must wait before it is Unanswered. It is also the period of the probes after a verdict.
	minFaultDuration = 400 * time.Millisecond
	// MaxCallDelay is the wait for a response after which a node is probed, whatever the others' delay.
	MaxCallDelay = minFaultDuration
	// maxUndecidedCount limits the inquiries that a gateway starts by itself, so that it adds few probes
	// to an overload.
	maxUndecidedCount = 2
)

// Verdict is what a gateway concludes from its recent probes of a node.
type Verdict = wire.ProbeVerdict

// The verdicts.
const (
	Undecided  = wire.ProbeVerdict_PROBE_VERDICT_UNDECIDED
	Prompt     = wire.ProbeVerdict_PROBE_VERDICT_PROMPT
	Late       = wire.ProbeVerdict_PROBE_VERDICT_LATE
	Unanswered = wire.ProbeVerdict_PROBE_VERDICT_UNANSWERED
)

// NodeSample is what a gateway has seen of one storage node since the last tick.
type NodeSample struct {
	ID uint64
	// CallDelay is the longest time that a request has spent outside the node's queues, or has waited for
	// a response. It is 0 without traffic.
	CallDelay time.Duration
	// IsSuspected means that a storage node asks for probes of this one.
	IsSuspected bool
}

// Prober decides which storage nodes a gateway probes, and turns the round trips into verdicts. It
// probes nothing while no node is suspected. The zero value is ready. It is not safe for concurrent use.
type Prober struct {
	// IsPassive is set for a gateway that SelectObservers omits. It probes only the nodes that leave its own requests waiting,
	// and judges one only until the observers are asked to.
	IsPassive bool

	targets map[uint64]*target
	delays  []time.Duration
}

// target is one storage node. It has at most one probe in flight, so one stall is one late probe.
type target struct {
	id uint64
	// isUnanswered holds from a probe's sentAt until an answer, also across failed attempts.
	isDue, isInFlight, isUnanswered bool
	sentAt, roundTrip, sampledAt    time.Duration
	// lateSince is sentAt of the first of the consecutive probes that took longDelay.
	lateSince    time.Duration
	probeSession *probeSession
	// jitter is that of the recent probes, as computed by timer.
	timer  LinkTimer
	jitter time.Duration
}

// round is the result of one round of probes.
type round struct {
	// lateDelay is the suspect's delay if that was an outlier, and otherwise 0.
	lateDelay, evaluatedAt time.Duration
}

// probeSession times a suspect in rounds. Each round probes it together with two of its peers, the references.
type probeSession struct {
	rounds      [roundHistoryCount]round
	roundCount  int
	isRoundOpen bool
	verdict     Verdict

	peers, references []*target
	nextPeerIndex     int

	suspectedAt, probedAt, reportedAt time.Duration
	// doubtEndsAt follows a stalled request, or a storage node's request for the probeSession, by signalWindow.
	doubtEndsAt time.Duration
}

// isInDoubt reports whether each round follows the last one at once. Prompt does not end that soon after a symptom,
// because a lossy node often gets that verdict by chance, and slow rounds would take many seconds to correct it.
func (i *probeSession) isInDoubt(now time.Duration) bool {
	return i.verdict == Undecided || i.verdict == Prompt && now < i.doubtEndsAt
}

// ScheduleProbes takes one tick, and returns the nodes to probe now. Each probe must carry ListVerdicts and end
// in RecordProbe. nodes has all storage nodes, and listPeers returns those that share a shard with one.
func (p *Prober) ScheduleProbes(now time.Duration, nodes []NodeSample, listPeers func(nodeID uint64) []uint64) (nodeIDs []uint64) {
	p.updateTargets(now, nodes)
	if p.IsPassive {
		p.probeStalledNode(now, nodes)
	} else {
		p.startProbeSessions(now, nodes)
	}
	for _, node := range nodes {
		if suspect := p.targets[node.ID]; suspect.probeSession != nil {
			p.advanceProbeSession(now, suspect, node.IsSuspected, listPeers)
		}
	}
	for _, node := range nodes {
		if due := p.targets[node.ID]; due.isDue && !due.isInFlight {
			if !due.isUnanswered {
				if now-due.sentAt > minProbation {
					due.timer, due.jitter = LinkTimer{}, 0
				}
				if !due.isLate(now) {
					due.lateSince = now
				}
				due.sentAt = now
			}
			due.isDue, due.isInFlight, due.isUnanswered = false, true, true
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	return nodeIDs
}

// RecordProbe takes the end of a probe, which failed unless isAnswered.
func (p *Prober) RecordProbe(now time.Duration, nodeID uint64, isAnswered bool) {
	if probed := p.targets[nodeID]; probed != nil {
		probed.isInFlight = false
		if isAnswered {
			probed.isUnanswered, probed.roundTrip = false, now-probed.sentAt
			probed.jitter = probed.timer.AddRoundTrip(probed.roundTrip, probed.probeSession != nil && probed.probeSession.verdict >= Late).Jitter
		}
	}
}

// ListVerdicts returns the verdict of each probeSession. While there is none, ScheduleProbes need not run without traffic.
func (p *Prober) ListVerdicts() (verdicts []*wire.NodeVerdict) {
	for _, suspect := range p.targets {
		if suspect.probeSession != nil {
			verdicts = append(verdicts, &wire.NodeVerdict{NodeId: suspect.id, Verdict: suspect.probeSession.verdict})
		}
	}
	return verdicts
}

func (p *Prober) updateTargets(now time.Duration, nodes []NodeSample) {
	if p.targets == nil {
		p.targets = map[uint64]*target{}
	}
	for _, node := range nodes {
		sampled := p.targets[node.ID]
		if sampled == nil {
			sampled = &target{id: node.ID}
			p.targets[node.ID] = sampled
		}
		sampled.sampledAt = now
		sampled.isDue = sampled.isDue || node.CallDelay >= MaxCallDelay
	}
	if len(p.targets) > len(nodes) {
		maps.DeleteFunc(p.targets, func(_ uint64, known *target) bool { return known.sampledAt != now })
	}
}

// probeStalledNode selects at most one node, and none if all are slow, so that the probes add little to an overload.
// If its probes stay late and nobody suspects it, the observers may have no traffic, so this gateway must raise the suspicion.
func (p *Prober) probeStalledNode(now time.Duration, nodes []NodeSample) {
	var slowest NodeSample
	p.delays = p.delays[:0]
	for _, node := range nodes {
		if node.CallDelay > 0 {
			p.delays = append(p.delays, node.CallDelay)
		}
		if node.IsSuspected {
			p.targets[node.ID].probeSession = nil
		}
		if node.CallDelay > slowest.CallDelay && now-p.targets[node.ID].sentAt >= MaxCallDelay {
			slowest = node
		}
	}
	if slowest.CallDelay < longDelay || !isOutlier(slowest.CallDelay, p.computeReferenceDelay()) {
		return
	}
	stalled := p.targets[slowest.ID]
	// An observer with traffic has complained by then.
	if stalled.isDue = true; !slowest.IsSuspected && stalled.isLate(now) && now-stalled.lateSince >= 2*minFaultDuration {
		stalled.markSuspected(now)
	}
}

// isLate reports whether the last probe is unanswered, or is recent and took longDelay.
func (t *target) isLate(now time.Duration) bool {
	return t.isUnanswered || t.roundTrip >= longDelay && now-t.sentAt <= signalWindow
}

// computeReferenceDelay needs at least one of p.delays. The worst node is no reference for itself, which matters if few have traffic.
func (p *Prober) computeReferenceDelay() time.Duration {
	slices.Sort(p.delays)
	return computeLowerMedian(p.delays[:len(p.delays)-1])
}

// startProbeSessions starts or prolongs those that storage nodes ask for, and those of the nodes whose
// requests are much later than the others'.
func (p *Prober) startProbeSessions(now time.Duration, nodes []NodeSample) {
	var delayed []NodeSample
	undecidedCount := 0
	p.delays = p.delays[:0]
	for _, node := range nodes {
		suspect := p.targets[node.ID]
		if node.IsSuspected {
			isNew := suspect.probeSession == nil
			if suspect.markSuspected(now); isNew {
				suspect.probeSession.doubtEndsAt = now + signalWindow
			}
		} else if suspect.probeSession != nil && suspect.probeSession.isInDoubt(now) {
			undecidedCount++
		}
		if node.CallDelay > 0 {
			p.delays = append(p.delays, node.CallDelay)
		}
		// No shorter delay could add up to a verdict.
		if node.CallDelay > minLateDelay {
			delayed = append(delayed, node)
		}
	}
	if len(delayed) == 0 {
		return
	}
	referenceDelay := p.computeReferenceDelay()
	slices.SortFunc(delayed, func(left, right NodeSample) int { return cmp.Compare(right.CallDelay, left.CallDelay) })
	for _, node := range delayed {
		suspect, hasCapacity := p.targets[node.ID], undecidedCount < maxUndecidedCount
		if !isOutlier(node.CallDelay, referenceDelay) || suspect.probeSession == nil && !hasCapacity {
			continue
		}
		wasInDoubt := suspect.probeSession != nil && suspect.probeSession.isInDoubt(now)
		if suspect.markSuspected(now); node.CallDelay >= longDelay && (wasInDoubt || hasCapacity) {
			suspect.probeSession.doubtEndsAt = now + signalWindow
		}
		if !wasInDoubt && suspect.probeSession.isInDoubt(now) {
			undecidedCount++
		}
	}
}

func (t *target) markSuspected(now time.Duration) {
	if t.probeSession == nil {
		t.probeSession = &probeSession{reportedAt: now - signalWindow}
		t.isUnanswered = t.isInFlight
	}
	t.probeSession.suspectedAt = now
}

func (p *Prober) advanceProbeSession(now time.Duration, suspect *target, isRequested bool, listPeers func(uint64) []uint64) {
	current := suspect.probeSession
	if now-current.suspectedAt > signalWindow {
		suspect.probeSession = nil
		return
	}
	previousVerdict := current.verdict
	if current.isRoundOpen {
		current.evaluateRound(now, suspect)
	}
	if current.verdict != previousVerdict || now-current.reportedAt >= signalWindow/2 {
		// Peers that have not asked hear only of a complaint and of its withdrawal. Only the references hear a passive gateway.
		isOfInterest := !p.IsPassive && (isRequested || max(current.verdict, previousVerdict) >= Late)
		current.reportedAt, current.peers = now, current.peers[:0]
		for _, peerID := range listPeers(suspect.id) {
			if peer := p.targets[peerID]; peer != nil {
				current.peers, peer.isDue = append(current.peers, peer), peer.isDue || isOfInterest
			}
		}
	}
	if now-current.probedAt >= minFaultDuration || !current.isRoundOpen && current.isInDoubt(now) {
		current.isRoundOpen, current.probedAt = true, now
		current.selectReferences(now)
	}
	suspect.isDue = suspect.isDue || current.isRoundOpen && !suspect.isInFlight
}

// selectReferences takes the peers in turn. It passes over a peer that is down, but probes it too.
func (i *probeSession) selectReferences(now time.Duration) {
	i.references = i.references[:0]
	for count := 0; count < len(i.peers) && len(i.references) < 2; count++ {
		i.nextPeerIndex++
		peer := i.peers[i.nextPeerIndex%len(i.peers)]
		peer.isDue = true
		if !peer.isUnanswered || now-peer.sentAt < minFaultDuration {
			i.references = append(i.references, peer)
		}
	}
}

// evaluateRound counts the suspect as late only if every reference has answered much sooner. A gateway
// that is itself slow or isolated, and an overload of all nodes, delay the references too.
func (i *probeSession) evaluateRound(now time.Duration, suspect *target) {
	delay := suspect.roundTrip
	if suspect.isUnanswered {
		delay = now - suspect.sentAt
	}
	isLate := len(i.references) > 0 && !slices.ContainsFunc(i.references, func(reference *target) bool {
		return reference.isUnanswered || !isOutlier(delay, reference.roundTrip)
	})
	current := &i.rounds[i.roundCount%roundHistoryCount]
	if *current = (round{evaluatedAt: now}); isLate {
		// The bound keeps one stall from deciding.
		current.lateDelay = min(delay, MaxStall)
	}
	totalDelay := i.sumLateDelays(now)
	if !suspect.isUnanswered {
		i.isRoundOpen = false
		i.roundCount++
	}
	switch {
	// A node that has been answering late stays Late through a retransmission timeout.
	case isLate && suspect.isUnanswered && delay >= minFaultDuration && (totalDelay < minFaultDuration || delay >= signalWindow) && i.exceedsPeersJitter(delay):
		i.verdict = Unanswered
	case totalDelay >= minFaultDuration && i.exceedsPeersJitter(totalDelay/outlierFactor):
		i.verdict = Late
	case totalDelay < longDelay && i.roundCount >= probeWindowCount && delay < minFaultDuration:
		i.verdict = Prompt
	default:
		i.verdict = Undecided
	}
}

// sumLateDelays includes the open round.
func (i *probeSession) sumLateDelays(now time.Duration) (totalDelay time.Duration) {
	for distance := range min(i.roundCount+1, roundHistoryCount) {
		past := i.rounds[(i.roundCount-distance)%roundHistoryCount]
		if distance < probeWindowCount || past.lateDelay >= longDelay && now-past.evaluatedAt < signalWindow {
			totalDelay += past.lateDelay
		}
	}
	return totalDelay
}

// exceedsPeersJitter reports whether delay exceeds the total jitter of the recent probes of most peers. With loss on
// all links, each node is late in some rounds in which its references are not.
func (i *probeSession) exceedsPeersJitter(delay time.Duration) bool {
	exceededCount := 0
	for _, peer := range i.peers {
		if delay > linkWindowCount*peer.jitter {
			exceededCount++
		}
	}
	return 2*exceededCount > len(i.peers)
}
