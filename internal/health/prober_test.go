package health

import (
	"math/rand/v2"
	"testing"
	"time"
)

// delayFunction returns the round trip of a message that is sent at now.
type delayFunction func(now time.Duration) time.Duration

func newConstantDelay(delay time.Duration) delayFunction {
	return func(time.Duration) time.Duration { return delay }
}

// newStall holds the messages of the first duration.
func newStall(duration time.Duration) delayFunction {
	return func(now time.Duration) time.Duration { return max(duration-now, time.Millisecond) }
}

// probeRun is what a gateway with steady traffic has done.
type probeRun struct {
	probeCount int
	// firstTimes has the time of each verdict on node suspectID.
	firstTimes map[Verdict]time.Duration
	// complaintCount counts the ticks with a complaint about any node.
	complaintCount int
}

// runProber gives node suspectID the first delay, and the other nodes, which all share shards, the second.
func runProber(duration time.Duration, nodeCount int, getSuspectDelay, getOtherDelay delayFunction) probeRun {
	var prober Prober
	random, run, answerTimes := rand.New(rand.NewPCG(1, 1)), probeRun{firstTimes: map[Verdict]time.Duration{}}, map[uint64]time.Duration{}
	getDelay := func(nodeID uint64, now time.Duration) time.Duration {
		if nodeID == suspectID {
			return getSuspectDelay(now)
		}
		return getOtherDelay(now)
	}
	listPeers := func(nodeID uint64) (peerIDs []uint64) {
		for offset := range uint64(min(nodeCount-1, 8)) {
			peerIDs = append(peerIDs, (nodeID+offset)%uint64(nodeCount)+1)
		}
		return peerIDs
	}
	samples := make([]NodeSample, nodeCount)
	for now := ProbeInterval; now < duration; now += ProbeInterval*3/4 + time.Duration(random.Int64N(int64(ProbeInterval/2))) {
		for index := range samples {
			nodeID := uint64(index + 1)
			samples[index] = NodeSample{ID: nodeID, CallDelay: min(getDelay(nodeID, now-ProbeInterval), now, MaxCallDelay-1)}
			if answerAt, found := answerTimes[nodeID]; found && answerAt <= now {
				delete(answerTimes, nodeID)
				prober.RecordProbe(answerAt, nodeID, true)
			}
		}
		for _, nodeID := range prober.ScheduleProbes(now, samples, listPeers) {
			answerTimes[nodeID] = now + getDelay(nodeID, now)
			run.probeCount++
		}
		for _, verdict := range prober.ListVerdicts() {
			if _, found := run.firstTimes[verdict.Verdict]; !found && verdict.NodeId == suspectID {
				run.firstTimes[verdict.Verdict] = now
			}
			if verdict.Verdict >= Late {
				run.complaintCount++
			}
		}
	}
	return run
}

func TestEachKindOfSlowNodeGetsVerdictWithinOneSecond(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, test := range map[string]struct {
		getDelay delayFunction
		expected Verdict
	}{
		"runs 10 ms of 100": {func(now time.Duration) time.Duration {
			return max(90*time.Millisecond-now%(100*time.Millisecond), time.Millisecond)
		}, Late},
		"100 ms of delay": {newConstantDelay(100 * time.Millisecond), Late},
		"25% loss each way": {func(time.Duration) time.Duration {
			if random.Float64() < 0.75*0.75 {
				return time.Millisecond
			}
			return 200 * time.Millisecond
		}, Late},
		"unreachable": {newConstantDelay(time.Hour), Unanswered},
	} {
		for _, nodeCount := range []int{3, 120} {
			run := runProber(time.Minute, nodeCount, test.getDelay, newConstantDelay(time.Millisecond))
			if verdictAt, found := run.firstTimes[test.expected]; !found || verdictAt > time.Second {
				t.Errorf("%s, node_count=%d: verdicts=%v, expected %s within 1s", name, nodeCount, run.firstTimes, test.expected)
			}
			if run.probeCount > 60*20 {
				t.Errorf("%s, node_count=%d: probe_count=%d in one minute, expected at most 20 a second", name, nodeCount, run.probeCount)
			}
		}
	}
}

func TestUniformDelayCausesNoProbe(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Millisecond, 300 * time.Millisecond} {
		if run := runProber(time.Minute, 120, newConstantDelay(delay), newConstantDelay(delay)); run.probeCount != 0 {
			t.Errorf("delay=%s: probe_count=%d, expected 0", delay, run.probeCount)
		}
	}
}

func TestNoisyOverloadCausesFewProbesAndNoLastingComplaint(t *testing.T) {
	const duration = 30 * time.Minute
	random := rand.New(rand.NewPCG(1, 3))
	getDelay := func(time.Duration) time.Duration {
		return time.Duration(random.ExpFloat64() * float64(20*time.Millisecond))
	}
	for _, nodeCount := range []int{3, 30} {
		run := runProber(duration, nodeCount, getDelay, getDelay)
		if run.probeCount == 0 || run.probeCount > 100*int(duration.Seconds()) || run.complaintCount > int(duration/ProbeInterval)/1000 {
			t.Errorf("node_count=%d: probe_count=%d, complaint_count=%d; expected up to 100 probes a second, and complaints in 0.1%% of the ticks",
				nodeCount, run.probeCount, run.complaintCount)
		}
	}
}

func TestOneStallIsNotLateAndItsProbesEnd(t *testing.T) {
	getOtherDelay := newConstantDelay(time.Millisecond)
	run := runProber(5*time.Second, 3, newStall(time.Second), getOtherDelay)
	if _, isLate := run.firstTimes[Late]; isLate || run.firstTimes[Unanswered] == 0 {
		t.Errorf("verdicts=%v, expected unanswered and never late", run.firstTimes)
	}
	if longerRun := runProber(time.Minute, 3, newStall(time.Second), getOtherDelay); longerRun.probeCount != run.probeCount {
		t.Errorf("probe_count grew from %d after 5 s to %d", run.probeCount, longerRun.probeCount)
	}
}
