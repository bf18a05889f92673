package health

import (
	"testing"
	"time"
)

const (
	testTickInterval = 25 * time.Millisecond
	// suspectID is the peer that the gateways of a monitorFixture judge.
	suspectID = 1
)

// monitorFixture is a node with two healthy peers.
type monitorFixture struct {
	*Monitor
	t      *testing.T
	now    time.Duration
	sample Sample
	peers  []Peer
	// verdictsByZone has the verdict that each gateway repeats. A negative one is never sent.
	verdictsByZone map[string][]Verdict
}

const noVerdict Verdict = -1

func newMonitorFixture(t *testing.T) *monitorFixture {
	f := &monitorFixture{
		Monitor: NewMonitor(Config{TickInterval: testTickInterval, StallTimeout: time.Second}),
		t:       t, now: time.Hour, sample: Sample{SheddingAge: time.Hour},
		peers: []Peer{{ID: suspectID, Incarnation: 1, IsLive: true}, {ID: 2, Incarnation: 1, IsLive: true}},
	}
	f.advanceBy(testTickInterval)
	return f
}

func (f *monitorFixture) setVerdict(verdict Verdict) {
	f.verdictsByZone = map[string][]Verdict{"a": {verdict}, "b": {verdict}, "c": {verdict}}
}

func (f *monitorFixture) advanceBy(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.now += testTickInterval
		f.sample.GatewayCounts = map[string]int{}
		for zone, verdicts := range f.verdictsByZone {
			f.sample.GatewayCounts[zone] = len(verdicts)
			for index, verdict := range verdicts {
				if verdict != noVerdict {
					f.RecordVerdict(f.now, uint64((zone + " ")[0])<<8+uint64(index), zone, suspectID, verdict)
				}
			}
		}
		f.UpdateStatus(f.now, f.sample, f.peers)
	}
}

func (f *monitorFixture) requireConditionAfter(duration time.Duration, expected Condition) {
	f.t.Helper()
	f.advanceBy(duration)
	if judgement := f.GetAssessment(suspectID).ReportedCondition; judgement != expected {
		f.t.Fatalf("judgement=%s after %s, expected %s", judgement.Name(), duration, expected.Name())
	}
}

// measureUntil returns the time until isReached holds, or limit.
func (f *monitorFixture) measureUntil(limit time.Duration, isReached func() bool) time.Duration {
	start := f.now
	for !isReached() && f.now-start < limit {
		f.advanceBy(testTickInterval)
	}
	return f.now - start
}

func TestEvictionNeedsMostGatewaysInTwoZones(t *testing.T) {
	for name, test := range map[string]struct {
		verdictsByZone map[string][]Verdict
		expected       Condition
	}{
		"two of three zones":        {map[string][]Verdict{"a": {Late}, "b": {Late}, "c": {Prompt}}, Slow},
		"no answer":                 {map[string][]Verdict{"a": {Unanswered}, "b": {Unanswered}, "c": {Late}}, Unreachable},
		"one zone":                  {map[string][]Verdict{"a": {Late}, "b": {Prompt}, "c": {Undecided}}, Healthy},
		"one zone with most":        {map[string][]Verdict{"a": {Late, Late, Late}, "b": {Prompt}, "c": {noVerdict}}, Healthy},
		"two zones with a minority": {map[string][]Verdict{"a": {Late}, "b": {Late}, "c": {noVerdict, noVerdict, Prompt}}, Healthy},
		"half of the second zone":   {map[string][]Verdict{"a": {Late, Late}, "b": {Late, Prompt}}, Healthy},
		"most without a zone":       {map[string][]Verdict{"": {Late, Late, noVerdict}}, Slow},
		"half without a zone":       {map[string][]Verdict{"": {Late, noVerdict}}, Healthy},
		"the only gateway":          {map[string][]Verdict{"": {Unanswered}}, Unreachable},
		"no gateway":                {nil, Healthy},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMonitorFixture(t)
			f.verdictsByZone = test.verdictsByZone
			f.requireConditionAfter(250*time.Millisecond, test.expected)
			f.requireConditionAfter(time.Minute, test.expected)
			if isSuspected := f.GetAssessment(suspectID).IsSuspected; isSuspected != (test.verdictsByZone != nil) {
				t.Errorf("is_suspected=%t, expected true after any complaint", isSuspected)
			}
		})
	}
}

func TestComplaintsWithAnotherCauseEvictNothing(t *testing.T) {
	for name, prepare := range map[string]func(*monitorFixture){
		"dead":             func(f *monitorFixture) { f.peers[0].IsLive = false },
		"paused":           func(f *monitorFixture) { f.peers[0].Silence = 300 * time.Millisecond },
		"restarted":        func(f *monitorFixture) { f.peers[0].Incarnation++ },
		"hot shard":        func(f *monitorFixture) { f.peers[0].Status.IsSaturated = true },
		"observer cut off": func(f *monitorFixture) { f.peers[1].ReportedCondition = Unreachable },
	} {
		t.Run(name, func(t *testing.T) {
			f := newMonitorFixture(t)
			prepare(f)
			f.setVerdict(Unanswered)
			f.requireConditionAfter(1900*time.Millisecond, Healthy)
		})
	}
}

func TestLeadershipsReturnOnlyAfterPromptProbesWithBackoff(t *testing.T) {
	f := newMonitorFixture(t)
	for _, probationSeconds := range []time.Duration{10, 20, 40, 80, 160, 320, 320} {
		f.setVerdict(Late)
		f.requireConditionAfter(time.Second, Slow)
		for _, verdict := range []Verdict{Undecided, noVerdict} {
			f.setVerdict(verdict)
			f.requireConditionAfter(time.Minute, Slow)
		}
		f.setVerdict(Prompt)
		f.requireConditionAfter(probationSeconds*time.Second-testTickInterval, Probation)
		f.requireConditionAfter(testTickInterval, Healthy)
	}
	f.requireConditionAfter(maxProbation, Healthy)
	f.setVerdict(Late)
	f.requireConditionAfter(time.Second, Slow)
	f.setVerdict(Prompt)
	f.requireConditionAfter(minProbation, Healthy)
	if assessment := f.GetAssessment(suspectID); assessment != (Assessment{}) {
		t.Errorf("assessment=%+v, expected no probes of a recovered node", assessment)
	}
}

func TestPeersReportedConditionOutlastsShortSilence(t *testing.T) {
	f := newMonitorFixture(t)
	for silence, expected := range map[time.Duration]Condition{time.Second: Slow, time.Minute: Healthy} {
		f.peers[1].IsLive, f.peers[1].Silence, f.peers[1].ReportedCondition = false, silence, Slow
		if f.advanceBy(testTickInterval); f.status.Condition != expected {
			t.Errorf("silence=%s: condition=%s, expected %s", silence, f.status.Condition.Name(), expected.Name())
		}
	}
}

func TestPeerWithLateHeartbeatsIsAvoided(t *testing.T) {
	f := newMonitorFixture(t)
	f.peers[0].PeakRoundTrip = 100 * time.Millisecond
	for referenceRoundTrip, expected := range map[time.Duration]bool{time.Millisecond: true, 50 * time.Millisecond: false} {
		f.peers[1].PeakRoundTrip = referenceRoundTrip
		f.advanceBy(testTickInterval)
		if isAvoided := f.GetAssessment(suspectID).IsAvoided; isAvoided != expected || f.GetAssessment(2).IsAvoided {
			t.Errorf("reference_round_trip=%s: is_avoided=%t, expected %t for the late peer only", referenceRoundTrip, isAvoided, expected)
		}
	}
}

func TestOnlyLocalDiskFaultEvicts(t *testing.T) {
	const never = time.Minute
	for name, test := range map[string]struct {
		sample   Sample
		peer     Status
		expected time.Duration
	}{
		"slow fsyncs":       {Sample{SyncAge: 20 * time.Millisecond}, Status{}, 1875 * time.Millisecond},
		"all fsyncs slow":   {Sample{SyncAge: 20 * time.Millisecond}, Status{SlowSyncPercent: 20}, never},
		"write pressure":    {Sample{HasWritePressure: true}, Status{}, 500 * time.Millisecond},
		"common pressure":   {Sample{HasWritePressure: true}, Status{HasWritePressure: true}, never},
		"overloaded peers":  {Sample{HasWritePressure: true}, Status{IsOverloaded: true}, never},
		"backlog of a load": {Sample{HasWritePressure: true, HasBacklog: true}, Status{HasBacklog: true}, 8475 * time.Millisecond},
	} {
		f := newMonitorFixture(t)
		f.sample, f.peers[0].Status, f.peers[1].Status = test.sample, test.peer, test.peer
		if elapsed := f.measureUntil(never, func() bool { return f.status.Condition == SlowDisk }); elapsed != test.expected {
			t.Errorf("%s: evicted after %s, expected %s", name, elapsed, test.expected)
		}
	}
}

func TestStallTimeoutGrowsWithLoad(t *testing.T) {
	for name, test := range map[string]struct {
		peerBlockedTimes        [2]time.Duration
		tickDelay, detectedTime time.Duration
	}{
		"healthy peers":    {detectedTime: time.Second},
		"one healthy peer": {peerBlockedTimes: [2]time.Duration{5 * time.Second, time.Millisecond}, detectedTime: time.Second},
		"slow peers":       {peerBlockedTimes: [2]time.Duration{200 * time.Millisecond, 300 * time.Millisecond}, detectedTime: 1600 * time.Millisecond},
		"blocked peers":    {peerBlockedTimes: [2]time.Duration{time.Minute, time.Minute}, detectedTime: 8 * time.Second},
		"starved process":  {tickDelay: 125 * time.Millisecond, detectedTime: 8 * time.Second},
	} {
		f := newMonitorFixture(t)
		f.sample.BlockedAge = time.Hour
		f.peers[0].Status.PeakBlockedTime, f.peers[1].Status.PeakBlockedTime = test.peerBlockedTimes[0], test.peerBlockedTimes[1]
		// Time in which the process did not run does not count.
		runningTime := -testTickInterval
		for ; !f.status.IsStalled; runningTime += testTickInterval {
			f.now += test.tickDelay
			f.advanceBy(testTickInterval)
		}
		if runningTime != test.detectedTime {
			t.Errorf("%s: stalled after %s of running time, expected %s", name, runningTime, test.detectedTime)
		}
	}
}

func TestPauseDuringSyncIsNoStall(t *testing.T) {
	f := newMonitorFixture(t)
	f.now, f.sample.BlockedAge = f.now+time.Minute, time.Minute
	if f.advanceBy(testTickInterval); f.status.IsStalled || !f.status.IsOverloaded || f.status.PeakBlockedTime > testTickInterval {
		t.Errorf("status=%+v, expected an overloaded node that was blocked for one tick", f.status)
	}
}

func TestOnlyNodeThatUsesItsCPUsIsSaturated(t *testing.T) {
	for utilization, expected := range map[float64]bool{0.1: false, 0.95: true} {
		f := newMonitorFixture(t)
		f.sample.SheddingAge = 0
		for range minFaultDuration / testTickInterval {
			f.sample.CPUTime += time.Duration(utilization * float64(testTickInterval))
			f.advanceBy(testTickInterval)
		}
		if f.status.IsSaturated != expected {
			t.Errorf("utilization=%g: is_saturated=%t, expected %t", utilization, f.status.IsSaturated, expected)
		}
	}
}

// Whatever the voters' states, a leadership that is passed on must come to rest.
func TestTransfersEndAndEvictAtMostOneVoter(t *testing.T) {
	var statuses []Status
	for condition := range Unreachable + 1 {
		statuses = append(statuses, Status{Condition: condition, IsOverloaded: true})
		for space := range SpaceExhausted + 1 {
			statuses = append(statuses, Status{Condition: condition, Space: space})
		}
	}
	for index := range len(statuses) * len(statuses) * len(statuses) {
		count := len(statuses)
		voters := [3]Status{statuses[index%count], statuses[index/count%count], statuses[index/count/count]}
		getWorstOther := func(leader int) Condition { return max(voters[(leader+1)%3].Condition, voters[(leader+2)%3].Condition) }
		transfers := func(from, to int) bool {
			return ShouldTransfer(voters[from], voters[to], getWorstOther(from), hasMoreSpace(voters[to].Space, voters[from].Space))
		}
		if transfers(0, 1) && (transfers(1, 0) || transfers(1, 2) && transfers(2, 0)) {
			t.Fatalf("voters=%+v pass a leadership in a cycle", voters)
		}
		if IsEvicted(voters[0].Condition, getWorstOther(0)) && IsEvicted(voters[1].Condition, getWorstOther(1)) {
			t.Fatalf("voters=%+v have two evictions", voters)
		}
		if voters[0].Condition >= Slow && getWorstOther(0) < Slow && !transfers(0, 1) {
			t.Fatalf("voters=%+v keep a leader that gateways cannot use", voters)
		}
	}
}

func TestPeersAreSteadyIfMostAre(t *testing.T) {
	f := newMonitorFixture(t)
	for index, expected := range []bool{false, true} {
		f.peers[index].Status.IsDemandSteady = true
		f.advanceBy(testTickInterval)
		if f.status.ArePeersSteady != expected {
			t.Errorf("ArePeersSteady=%t with %d of 2 steady peers, expected %t", !expected, index+1, expected)
		}
	}
}
