package balancer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// fixture drives a Balancer in virtual time.
type fixture struct {
	*Balancer
	now time.Time
}

func newFixture(gatewayCount int, options Options) *fixture {
	options.Random = rand.New(rand.NewPCG(1, 2))
	f := &fixture{Balancer: New(options), now: time.Unix(1_000_000, 0)}
	f.SetAddresses(f.now, listAddresses(gatewayCount))
	return f
}

// newBusyFixture returns a client that has sent enough frames to keep its full subset for minutes.
func newBusyFixture(gatewayCount int, options Options) *fixture {
	f := newFixture(gatewayCount, options)
	f.recentFrames, f.recentFramesAt = 1e12, f.now
	f.updateBaseSize(f.now)
	f.growSubset(f.now)
	return f
}

func (f *fixture) suspendRotation() { f.nextRotation = f.now.Add(24 * time.Hour) }

func listAddresses(gatewayCount int) []string {
	addresses := make([]string, gatewayCount)
	for index := range addresses {
		addresses[index] = fmt.Sprint("gateway-", index)
	}
	return addresses
}

func (f *fixture) advanceClock(duration time.Duration) { f.now = f.now.Add(duration) }

func (f *fixture) begin(backend *Backend, callCount int) *Frame {
	frame := &Frame{}
	f.Begin(f.now, frame, backend, callCount)
	return frame
}

// measureShare returns the fraction of 1,000 picks at the current time that choose backend.
func (f *fixture) measureShare(backend, previous *Backend) float64 {
	pickCount := 0
	for range 1000 {
		if picked, _ := f.Pick(f.now, previous); picked == backend {
			pickCount++
		}
	}
	return float64(pickCount) / 1000
}

func expectBetween(t *testing.T, name string, actual, low, high float64) {
	t.Helper()
	if actual < low || actual > high {
		t.Errorf("%s=%g, expected %g to %g", name, actual, low, high)
	}
}

// Sampling with replacement would choose the loaded backend in some of the picks.
func TestChoicesAreDistinct(t *testing.T) {
	f := newFixture(2, Options{})
	f.begin(f.subset[0], 50)
	expectBetween(t, "share of the loaded backend", f.measureShare(f.subset[0], nil), 0, 0)
}

func TestSequentialRequestsSpreadEvenly(t *testing.T) {
	f := newFixture(8, Options{})
	frameCounts := map[*Backend]float64{}
	for range 8000 {
		backend, _ := f.Pick(f.now, nil)
		frameCounts[backend]++
		frame := f.begin(backend, 1)
		f.advanceClock(time.Millisecond)
		f.Complete(f.now, frame, Load{OutstandingCalls: 1}, 0)
	}
	for _, backend := range f.subset {
		expectBetween(t, "frames of "+backend.address, frameCounts[backend], 800, 1200)
	}
}

// One of three gateways refuses at once; the others answer in 100 ms and so look more loaded.
func TestFastRefusingGatewayIsAvoidedUntilItRecovers(t *testing.T) {
	measureShare := func(f *fixture, duration time.Duration, isFast bool, refusedCount int) float64 {
		var inFlight []*Frame
		frameCount, suspectCount := int(duration/time.Millisecond), 0
		complete := func() {
			f.Complete(f.now, inFlight[0], Load{OutstandingCalls: inFlight[0].backend.outstandingCalls - 1}, 0)
			inFlight = inFlight[1:]
		}
		for range frameCount {
			f.advanceClock(time.Millisecond)
			for len(inFlight) > 0 && f.now.Sub(inFlight[0].sentAt) >= 100*time.Millisecond {
				complete()
			}
			backend, _ := f.Pick(f.now, nil)
			frame := f.begin(backend, 1)
			if backend == f.subset[0] {
				suspectCount++
			}
			if backend == f.subset[0] && isFast {
				f.Complete(f.now, frame, Load{}, refusedCount)
			} else {
				inFlight = append(inFlight, frame)
			}
		}
		for len(inFlight) > 0 {
			complete()
		}
		return float64(suspectCount) / float64(frameCount)
	}
	f := newFixture(3, Options{})
	expectBetween(t, "share while refusing", measureShare(f, 10*time.Second, true, 1), 0, 0.01)
	measureShare(f, penaltyLifetime, false, 0)
	expectBetween(t, "share after recovery", measureShare(f, 2*time.Second, false, 0), 0.3, 0.37)
	expectBetween(t, "share if the fast answers are no refusals", measureShare(newFixture(3, Options{}), 10*time.Second, true, 0), 0.6, 1)
}

func TestEachSignalSteersTrafficAndExpires(t *testing.T) {
	for name, record := range map[string]func(*fixture, *Backend){
		"reported calls": func(f *fixture, b *Backend) { f.RecordReport(f.now, b, Load{OutstandingCalls: 900}) },
		"queue delay":    func(f *fixture, b *Backend) { f.RecordReport(f.now, b, Load{QueueDelay: time.Second}) },
		"unavailability": func(f *fixture, b *Backend) { f.RecordReport(f.now, b, Load{UnavailableRatio: 1}) },
		"excess":         func(f *fixture, b *Backend) { f.RecordReport(f.now, b, Load{ConcurrencyExcess: 0.3}) },
		"refusal":        func(f *fixture, b *Backend) { f.Complete(f.now, f.begin(b, 10), Load{}, 10) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(2, Options{})
			f.RecordReport(f.now, f.subset[1], Load{})
			expectBetween(t, "share before the signal", f.measureShare(f.subset[0], nil), 0.45, 0.55)
			record(f, f.subset[0])
			expectBetween(t, "share", f.measureShare(f.subset[0], nil), 0, 0)
			f.advanceClock(2 * time.Second)
			expectBetween(t, "share after 2 s", f.measureShare(f.subset[0], nil), 0.45, 0.55)
		})
	}
}

func TestCallsSentSinceReportCount(t *testing.T) {
	f := newFixture(2, Options{})
	f.RecordReport(f.now, f.subset[0], Load{OutstandingCalls: 1000})
	f.RecordReport(f.now, f.subset[1], Load{OutstandingCalls: 1200})
	expectBetween(t, "share before sending", f.measureShare(f.subset[0], nil), 1, 1)
	f.begin(f.subset[0], 300)
	expectBetween(t, "share after sending", f.measureShare(f.subset[0], nil), 0, 0)
}

func TestOverdueFrameOutweighsLoad(t *testing.T) {
	f := newFixture(2, Options{})
	f.begin(f.subset[0], 1)
	f.advanceClock(20 * time.Millisecond)
	f.begin(f.subset[1], 300)
	expectBetween(t, "share of the silent backend", f.measureShare(f.subset[0], nil), 0, 0)
}

func TestUnansweredProbeMeansStalled(t *testing.T) {
	f := newFixture(2, Options{})
	backend := f.subset[0]
	if !f.Suspect(f.now, backend) || f.Suspect(f.now, backend) || f.IsStalled(f.now, backend) {
		t.Fatal("expected exactly one probe, and no stall before it is overdue")
	}
	f.advanceClock(f.HedgeDelay(f.now))
	expectBetween(t, "share while stalled", f.measureShare(backend, nil), 0, 0)
	if f.IsStalled(f.now.Add(stallLifetime), backend) {
		t.Error("the stall outlived its evidence")
	}
	f.RecordReport(f.now, backend, Load{})
	expectBetween(t, "share after an answer", f.measureShare(backend, nil), 0.45, 0.55)
}

func TestRetryAvoidsPreviousUnlessOthersAreDown(t *testing.T) {
	f := newFixture(2, Options{})
	previous, other := f.subset[0], f.subset[1]
	f.begin(other, 5000)
	expectBetween(t, "share of previous", f.measureShare(previous, previous), 0, 0)
	f.RecordFailure(f.now, other)
	if backend, isHealthy := f.Pick(f.now, previous); backend != previous || isHealthy {
		t.Errorf("Pick=%s, isHealthy=%t; expected %s, false", backend.address, isHealthy, previous.address)
	}
}

func TestReadyBackendsArePreferred(t *testing.T) {
	f := newFixture(5, Options{IsReady: func(backend *Backend) bool { return backend.address == "gateway-3" }})
	expectBetween(t, "share of the ready backend", f.measureShare(f.backends["gateway-3"], nil), 1, 1)
}

func TestFallbackServesOnlyWhileSubsetIsDown(t *testing.T) {
	if backend, _ := newFixture(0, Options{}).Pick(time.Unix(1, 0), nil); backend != nil {
		t.Errorf("Pick=%s with no address, expected nil", backend.address)
	}
	f := newFixture(1, Options{Fallbacks: []string{"seed"}})
	expectBetween(t, "share of the fallback", f.measureShare(f.backends["seed"], nil), 0, 0)
	f.RecordFailure(f.now, f.subset[0])
	expectBetween(t, "share of the fallback after a failure", f.measureShare(f.backends["seed"], nil), 1, 1)
}

func TestSubsetFollowsConcurrency(t *testing.T) {
	openCount := 0
	f := newBusyFixture(600, Options{OnJoin: func(*Backend) { openCount++ }, OnRelease: func(*Backend) { openCount-- }})
	expectBetween(t, "idle size", float64(openCount), 20, 20)
	var frames []*Frame
	for range 200 {
		backend, _ := f.Pick(f.now, nil)
		frames = append(frames, f.begin(backend, 300))
	}
	expectBetween(t, "size under 200 actions", float64(openCount), 200, 260)
	for _, frame := range frames {
		f.Complete(f.now, frame, Load{}, 0)
	}
	f.advanceClock(peakLifetime)
	f.Pick(f.now, nil)
	expectBetween(t, "size after the burst", float64(openCount), 20, 21)
}

func TestSubsetRotatesAndSupplementsFailedMembers(t *testing.T) {
	f := newBusyFixture(600, Options{})
	initial := slices.Clone(f.subset)
	f.RecordFailure(f.now, initial[7])
	f.Pick(f.now, nil)
	if !initial[7].inSubset || len(f.subset) != 21 {
		t.Errorf("inSubset=%t subset_size=%d after a failure, expected true and 21", initial[7].inSubset, len(f.subset))
	}
	f.advanceClock(peakLifetime)
	for range 150 {
		f.advanceClock(time.Second)
		f.Pick(f.now, nil)
		expectBetween(t, "subset size", float64(len(f.subset)), 20, 21)
	}
	remaining := slices.DeleteFunc(initial, func(backend *Backend) bool { return !backend.inSubset })
	expectBetween(t, "initial members after 150 s", float64(len(remaining)), 0, 3)
}

func TestFleetWideFailureAtMostDoublesSubset(t *testing.T) {
	joinCount := 0
	f := newBusyFixture(600, Options{OnJoin: func(*Backend) { joinCount++ }})
	f.suspendRotation()
	for range 200 {
		for _, backend := range f.subset {
			f.RecordFailure(f.now, backend)
		}
		f.advanceClock(maintenanceInterval)
		f.Pick(f.now, nil)
	}
	expectBetween(t, "joins in 20 s", float64(joinCount), 40, 40)
}

func TestRemovedBackendIsReleasedAfterItsLastFrame(t *testing.T) {
	releaseCount := 0
	f := newFixture(1, Options{OnRelease: func(*Backend) { releaseCount++ }})
	removed := f.subset[0]
	first, second := f.begin(removed, 1), f.begin(removed, 1)
	f.SetAddresses(f.now, []string{"other", "other"})
	expectBetween(t, "share of the removed backend", f.measureShare(removed, nil), 0, 0)
	f.Abandon(second)
	expectBetween(t, "releases with a frame outstanding", float64(releaseCount), 0, 0)
	f.Complete(f.now, first, Load{}, 0)
	expectBetween(t, "releases", float64(releaseCount), 1, 1)
	expectBetween(t, "known backends", float64(len(f.backends)), 1, 1)
}

func TestProbeRateIsBounded(t *testing.T) {
	f := newBusyFixture(20, Options{})
	probeCount := 0.0
	for range 10_000 {
		f.advanceClock(time.Millisecond)
		if backend := f.NextProbe(f.now); backend != nil {
			probeCount++
			f.RecordReport(f.now, backend, Load{})
		}
	}
	expectBetween(t, "probes in 10 s", probeCount, 380, 400)
}

func TestHedgeDelayFollowsLatency(t *testing.T) {
	f := newFixture(2, Options{})
	measureDelayMs := func(latency time.Duration, frameCount int) float64 {
		for range frameCount {
			frame := f.begin(f.subset[0], 1)
			f.advanceClock(latency)
			f.Complete(f.now, frame, Load{}, 0)
		}
		return float64(f.HedgeDelay(f.now).Milliseconds())
	}
	expectBetween(t, "delay at 1 ms", measureDelayMs(time.Millisecond, 50), 25, 25)
	expectBetween(t, "delay after one outlier", measureDelayMs(3*time.Second, 1), 25, 60)
	expectBetween(t, "delay at 200 ms", measureDelayMs(200*time.Millisecond, 50), 400, 500)
	expectBetween(t, "delay back at 1 ms", measureDelayMs(time.Millisecond, 50), 25, 25)
}

func TestUnavailabilityMeterRisesAndExpires(t *testing.T) {
	var meter UnavailabilityMeter
	now := time.Unix(1_000_000, 0)
	recordFrames := func(unavailableCount int) {
		for range 100 {
			meter.RecordFrame(now, unavailableCount, 10)
		}
	}
	recordFrames(5)
	expectBetween(t, "ratio", meter.GetRatio(now), 0.49, 0.5)
	expectBetween(t, "ratio without traffic", meter.GetRatio(now.Add(reportLifetime)), 0, 0)
	recordFrames(0)
	expectBetween(t, "ratio after healthy frames", meter.GetRatio(now), 0, 0)
}
