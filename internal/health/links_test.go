package health

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// newLossyDelay retransmits lossRatio of the round trips.
func newLossyDelay(seed uint64, lossRatio float64) delayFunction {
	random := rand.New(rand.NewPCG(seed, 4))
	return func(time.Duration) time.Duration {
		if random.Float64() < lossRatio {
			return MaxStall + time.Millisecond
		}
		return time.Millisecond
	}
}

func TestModerateLossGetsVerdictWithinSeconds(t *testing.T) {
	const runCount = 200
	var verdictTimes []time.Duration
	for seed := range uint64(runCount) {
		run := runProber(10*time.Second, 3, newLossyDelay(seed, 0.1), newConstantDelay(time.Millisecond))
		verdictTimes = append(verdictTimes, cmp.Or(run.firstTimes[Late], time.Hour))
	}
	slices.Sort(verdictTimes)
	if median, p95 := verdictTimes[runCount/2], verdictTimes[runCount*95/100]; median > 2*time.Second || p95 > 4500*time.Millisecond {
		t.Errorf("the verdict took %s at the median and %s at p95, expected at most 2s and 4.5s", median, p95)
	}
}

func TestEqualLossCausesNoLastingComplaint(t *testing.T) {
	const duration = 10 * time.Minute
	for _, lossRatio := range []float64{0.002, 0.01, 0.03, 0.1, 0.25} {
		getDelay := newLossyDelay(1, lossRatio)
		if run := runProber(duration, 3, getDelay, getDelay); run.complaintCount > int(duration/ProbeInterval)/100 {
			t.Errorf("loss_ratio=%g: complaint_count=%d, expected complaints in at most 1%% of the ticks", lossRatio, run.complaintCount)
		}
	}
}

func TestOnlyNodeWhoseLinksAreWorseThanItsPeersIsEvicted(t *testing.T) {
	// measureLink returns the delay of a link whose last stallCount round trips were retransmitted.
	measureLink := func(roundTrip time.Duration, stallCount int) (delay LinkDelay) {
		var timer LinkTimer
		for range linkWindowCount {
			delay = timer.AddRoundTrip(roundTrip, false)
		}
		for range stallCount {
			delay = timer.AddRoundTrip(roundTrip+time.Second, false)
		}
		return delay
	}
	clean, paused, lossy := measureLink(time.Millisecond, 0), measureLink(time.Millisecond, 1), measureLink(time.Millisecond, 5)
	distant := measureLink(40*time.Millisecond, 0)
	for name, test := range map[string]struct {
		links    [2]LinkDelay
		typical  LinkDelay
		expected Condition
	}{
		"lossy":                 {[2]LinkDelay{lossy, lossy}, clean, Slow},
		"distant":               {[2]LinkDelay{distant, distant}, clean, Slow},
		"lossy in distant zone": {[2]LinkDelay{measureLink(40*time.Millisecond, 5), measureLink(40*time.Millisecond, 5)}, distant, Slow},
		"one pause":             {[2]LinkDelay{paused, paused}, clean, Healthy},
		"one lossy link":        {[2]LinkDelay{lossy, clean}, clean, Healthy},
		"all links lossy":       {[2]LinkDelay{lossy, lossy}, paused, Healthy},
		"all links distant":     {[2]LinkDelay{distant, distant}, distant, Healthy},
		"earlier release":       {[2]LinkDelay{lossy, lossy}, LinkDelay{}, Healthy},
	} {
		f := newMonitorFixture(t)
		for index, link := range test.links {
			f.peers[index].Link, f.peers[index].ReverseStall, f.peers[index].TypicalLink = link, link.Stall, test.typical
		}
		if f.advanceBy(time.Second); f.status.Condition != test.expected {
			t.Errorf("%s: condition=%s, expected %s", name, f.status.Condition.Name(), test.expected.Name())
		}
	}
}
