package balancer

import (
	"testing"
	"time"
)

func TestUnansweredProbeLagsOnlyBehindAnother(t *testing.T) {
	f := newFixture(2, Options{})
	chosen, other := f.subset[0], f.subset[1]
	if !f.Verify(f.now, chosen) || f.Verify(f.now, chosen) || f.NextProbe(f.now) != other {
		t.Fatal("expected one probe of each backend")
	}
	expectBetween(t, "check delay in ms", f.ComputeCheckDelay(f.now, chosen).Seconds()*1000, 2, 2)
	expectLag := func(elapsed time.Duration, expected bool) {
		t.Helper()
		if f.advanceClock(elapsed); f.IsLagging(f.now, chosen) != expected {
			t.Errorf("IsLagging=%t after %s, expected %t", !expected, f.now.Sub(chosen.verifiedAt), expected)
		}
	}
	expectLag(10*time.Millisecond, false)
	f.RecordProbeAnswer(f.now, other, Load{})
	expectLag(29*time.Millisecond, false)
	expectLag(time.Millisecond, true)
	expectBetween(t, "share while lagging", f.measureShare(chosen, nil), 0, 0)

	f.RecordProbeAnswer(f.now, chosen, Load{})
	expectLag(0, false)
	expectBetween(t, "share after a late answer", f.measureShare(chosen, nil), 0, 0)
	expectBetween(t, "recheck delay of the first frame in ms", f.ComputeRecheckDelay(f.now, chosen).Seconds()*1000, 60, 60)
	expectBetween(t, "check delay of a new frame in ms", f.ComputeCheckDelay(f.now, chosen).Seconds()*1000, 100, 100)
	f.advanceClock(reportLifetime)
	expectBetween(t, "share once that has expired", f.measureShare(chosen, nil), 0.45, 0.55)
}

func TestBackendWithoutReportIsAvoidedOnlyWhileReportsAreCollected(t *testing.T) {
	f := newFixture(2, Options{})
	f.Verify(f.now, f.subset[0])
	f.RecordProbeAnswer(f.now, f.subset[0], Load{})
	expectBetween(t, "share without a report", f.measureShare(f.subset[1], nil), 0, 0)
	f.advanceClock(probeInterval)
	expectBetween(t, "share afterwards", f.measureShare(f.subset[1], nil), 0.45, 0.55)
}
