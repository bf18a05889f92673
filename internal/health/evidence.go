package health

import (
	"maps"
	"time"
)

// Assessment is a Monitor's view of one peer.
type Assessment struct {
	// ReportedCondition follows from the gateways' verdicts that have reached this node.
	ReportedCondition Condition
	// IsSuspected asks all observers to probe the peer, also those that send it no request.
	IsSuspected bool
	// IsAvoided means that reads should be confirmed by other voters.
	IsAvoided bool
	// HasMoreSpace means that this node's disk is full, and that the peer's has clearly more free space.
	HasMoreSpace bool
	// CrashLoopStartedAt is 0 unless the peer's processes keep exiting soon after they start.
	CrashLoopStartedAt time.Duration
}

// peerRecord has the evidence on one peer.
type peerRecord struct {
	eviction
	// reports has each gateway's most recent verdict, by gateway ID.
	reports     map[uint64]report
	incarnation uint64
	// alertEndsAt follows the last complaint of a gateway that is no observer by signalWindow.
	alertEndsAt time.Duration
	// restarted hides the verdicts on the peer's previous process.
	restarted latch
	crashLoop CrashLoop
	// similarSpace delays Assessment.HasMoreSpace.
	similarSpace latch
	listedAt     time.Duration
	assessment   Assessment
}

type report struct {
	zone       string
	verdict    Verdict
	receivedAt time.Duration
}

// RecordVerdict takes the verdict of a gateway in zone on nodeID. It ignores a node that is no peer.
func (m *Monitor) RecordVerdict(now time.Duration, gatewayID uint64, zone string, nodeID uint64, verdict Verdict) {
	if record := m.peers[nodeID]; record != nil {
		record.reports[gatewayID] = report{zone, verdict, now}
	}
}

// RecordPassiveVerdict takes the verdict of a gateway that is no observer. It is no vote, but a complaint makes the observers probe nodeID.
func (m *Monitor) RecordPassiveVerdict(now time.Duration, nodeID uint64, verdict Verdict) {
	if record := m.peers[nodeID]; record != nil && (verdict == Late || verdict == Unanswered) {
		record.alertEndsAt = now + signalWindow
	}
}

// GetAssessment returns the view of a peer as of the last UpdateStatus.
func (m *Monitor) GetAssessment(nodeID uint64) Assessment {
	if record := m.peers[nodeID]; record != nil {
		return record.assessment
	}
	return Assessment{}
}

func (m *Monitor) judgePeers(now time.Duration, gatewayCounts map[string]int, peers []Peer) {
	m.referenceRoundTrip = m.computeTypicalDelay(peers, func(peer Peer) time.Duration { return peer.PeakRoundTrip })
	for _, peer := range peers {
		record := m.peers[peer.ID]
		if record == nil {
			record = &peerRecord{reports: map[uint64]report{}}
			m.peers[peer.ID] = record
		}
		record.listedAt = now
		m.judgePeer(now, gatewayCounts, peer, record)
	}
	maps.DeleteFunc(m.peers, func(_ uint64, record *peerRecord) bool { return record.listedAt != now })
}

func (m *Monitor) judgePeer(now time.Duration, gatewayCounts map[string]int, peer Peer, record *peerRecord) {
	hasRestarted := record.restarted.update(now, record.incarnation != 0 && record.incarnation != peer.Incarnation, signalWindow)
	crashLoopStartedAt := record.crashLoop.Update(now, peer.IsLive, record.incarnation != peer.Incarnation)
	record.incarnation = peer.Incarnation
	counts := record.countVerdicts(now)
	// A node that gateways cannot use hears from only some of them, so it judges no other.
	isEvidenceValid := peer.IsLive && !hasRestarted && !IsUnusable(m.status.Condition)
	fault, minFaultTime := Slow, time.Duration(0)
	if counts.unansweredCount > counts.lateCount {
		// A node that is silent towards its peers too is the failure detector's case. minFaultTime outlasts
		// the verdicts that gateways withdraw when such a node resumes.
		fault, minFaultTime = Unreachable, minFaultDuration/2
		isEvidenceValid = isEvidenceValid && peer.Silence <= minFaultTime
	}
	observed := observation{isWell: peer.IsLive && 2*counts.promptCount > len(record.reports)}
	if isEvidenceValid && !peer.Status.IsSaturated && counts.isConclusive(gatewayCounts) {
		observed = observation{fault: fault}
	}
	record.updateCondition(now, m.config.TickInterval, minFaultTime, observed)
	hasComplaint := len(counts.complaintsByZone) > 0 || now < record.alertEndsAt
	record.assessment = Assessment{
		ReportedCondition: record.condition,
		IsSuspected:       peer.IsLive && (record.condition != Healthy || isEvidenceValid && hasComplaint),
		IsAvoided:         max(record.condition, peer.Status.Condition) == Slow || isOutlier(peer.PeakRoundTrip, m.referenceRoundTrip),
		HasMoreSpace:      record.compareSpace(now, peer.Status.Space, m.status.Space),

		CrashLoopStartedAt: crashLoopStartedAt,
	}
}

// verdictCounts sums the gateways' verdicts on one node. A complaint is Late or Unanswered.
type verdictCounts struct {
	promptCount, lateCount, unansweredCount int
	complaintsByZone                        map[string]int
}

// countVerdicts also discards the reports that have expired.
func (r *peerRecord) countVerdicts(now time.Duration) (counts verdictCounts) {
	for gatewayID, report := range r.reports {
		switch {
		case now-report.receivedAt > signalWindow:
			delete(r.reports, gatewayID)
			continue
		case report.verdict == Late:
			counts.lateCount++
		case report.verdict == Unanswered:
			counts.unansweredCount++
		case report.verdict == Prompt:
			counts.promptCount++
			continue
		default:
			continue
		}
		if counts.complaintsByZone == nil {
			counts.complaintsByZone = map[string]int{}
		}
		counts.complaintsByZone[report.zone]++
	}
	return counts
}

// isConclusive reports whether most gateways complain, in the fleet and in each of two zones. A fleet
// in one zone needs only the former.
func (c verdictCounts) isConclusive(gatewayCounts map[string]int) bool {
	if len(c.complaintsByZone) == 0 {
		return false
	}
	gatewayCount, zoneCount := 0, 0
	for zone, count := range gatewayCounts {
		gatewayCount += count
		if 2*c.complaintsByZone[zone] > count {
			zoneCount++
		}
	}
	return 2*(c.lateCount+c.unansweredCount) > gatewayCount && zoneCount >= max(min(len(gatewayCounts), 2), 1)
}
