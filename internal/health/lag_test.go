package health

import (
	"testing"
	"time"
)

// newLaggingFixture returns a node that serves as much as its peers, whose requests wait 1 ms.
func newLaggingFixture(t *testing.T) *monitorFixture {
	f := newMonitorFixture(t)
	f.sample.Throughput, f.sample.IsDemandSteady, f.sample.QueueDelay = 1000, true, time.Millisecond
	for index := range f.peers {
		f.peers[index].Status = Status{Throughput: 1000, QueueDelay: time.Millisecond}
	}
	f.advanceBy(2 * time.Second)
	return f
}

func (f *monitorFixture) requireReleaseAfter(duration, queueDelay time.Duration, minFraction, maxFraction float64) {
	f.t.Helper()
	f.sample.QueueDelay = queueDelay
	if f.advanceBy(duration); f.status.ReleasedFraction < minFraction || f.status.ReleasedFraction > maxFraction {
		f.t.Fatalf("ReleasedFraction=%.2f after %s at queue_delay=%s, expected %g to %g", f.status.ReleasedFraction, duration, queueDelay, minFraction, maxFraction)
	}
}

func TestReleaseGrowsWithTheLagAndEndsAfterProbation(t *testing.T) {
	f := newLaggingFixture(t)
	f.requireReleaseAfter(5*time.Second, 5*time.Millisecond, 0, 0)
	f.requireReleaseAfter(750*time.Millisecond, 20*time.Millisecond, 0.25, 0.25)
	// The delay that began no release continues one.
	f.requireReleaseAfter(time.Second, 5*time.Millisecond, 0.5, 0.6)
	f.requireReleaseAfter(minProbation-time.Second, time.Millisecond, 0.5, 0.6)
	f.requireReleaseAfter(2*time.Second, time.Millisecond, 0, 0)
	f.requireReleaseAfter(5*time.Second, 20*time.Millisecond, 1, 1)
}

func TestPeersAreSteadyIfMostAre(t *testing.T) {
	f := newMonitorFixture(t)
	for index, expected := range []bool{false, true} {
		f.peers[index].Status.IsDemandSteady = true
		if f.advanceBy(testTickInterval); f.status.ArePeersSteady != expected {
			t.Errorf("ArePeersSteady=%t with %d of 2 steady peers, expected %t", !expected, index+1, expected)
		}
	}
}

func TestLoadAndPausesReleaseNothing(t *testing.T) {
	for name, change := range map[string]func(f *monitorFixture){
		"hot shard":        func(f *monitorFixture) { f.sample.Throughput = 2500 },
		"burst":            func(f *monitorFixture) { f.sample.IsDemandSteady = false },
		"one peer waits":   func(f *monitorFixture) { f.peers[0].Status.QueueDelay = 10 * time.Millisecond },
		"one peer sheds":   func(f *monitorFixture) { f.peers[0].Status.IsOverloaded = true },
		"previous release": func(f *monitorFixture) { f.peers[0].Status, f.peers[1].Status = Status{}, Status{} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newLaggingFixture(t)
			change(f)
			f.requireReleaseAfter(5*time.Second, 50*time.Millisecond, 0, 0)
		})
	}
	f := newLaggingFixture(t)
	for range 20 {
		f.requireReleaseAfter(250*time.Millisecond, time.Second, 0, 0)
		f.requireReleaseAfter(time.Second, time.Millisecond, 0, 0)
	}
}

func TestReleasedShardsAreEvenlySpread(t *testing.T) {
	for _, stride := range []uint64{1, 3, 24, 120} {
		releasedCount := 0
		for index := range uint64(100) {
			if IsReleased(Status{ReleasedFraction: 0.25}, 7+index*stride) {
				releasedCount++
			}
		}
		if releasedCount < 20 || releasedCount > 30 {
			t.Errorf("stride=%d releases %d of 100 shards, expected about 25", stride, releasedCount)
		}
	}
}
