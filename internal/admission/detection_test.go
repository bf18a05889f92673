package admission

import (
	"fmt"
	"testing"
	"time"
)

// scriptedServer feeds a controller with the actions of one flow, whose delays the test dictates.
type scriptedServer struct {
	*Controller
	now              time.Time
	outstandingCalls int
}

// newScriptedServer returns a server that has served 100 actions per second for 10 s, and called observe for each.
func newScriptedServer(observe func(s *scriptedServer, index int)) *scriptedServer {
	s := &scriptedServer{now: modelEpoch}
	s.Controller = New(Config{GetOutstandingCalls: func() int { return s.outstandingCalls }})
	s.offerActions(100, 10*time.Second, observe)
	return s
}

// offerActions ignores the levels. It reports whether there were any at the end.
func (s *scriptedServer) offerActions(rate int, duration time.Duration, observe func(s *scriptedServer, index int)) (isShedding bool) {
	interval := time.Second / time.Duration(rate)
	for index := range int(duration / interval) {
		s.now = s.now.Add(interval)
		s.RecordWork(s.now, &RequestInfo{ActionID: uint64(index), IsStandalone: true}, Work{Calls: 1, Timeout: modelTimeout})
		observe(s, index)
	}
	return s.GetReport() != nil
}

// observeLinks makes every third round trip take slowDelay.
func observeLinks(slowDelay time.Duration) func(*scriptedServer, int) {
	return func(s *scriptedServer, index int) {
		s.ObserveRoundTrip(s.now, [...]time.Duration{slowDelay, time.Millisecond, time.Millisecond}[index%3], time.Millisecond/2)
	}
}

func observeReads(delay time.Duration) func(*scriptedServer, int) {
	return func(s *scriptedServer, _ int) { s.ObserveDelay(s.now, Reads, delay) }
}

func TestOneSlowLinkIsAnOverloadOnlyAfterARiseOfTheLoad(t *testing.T) {
	for rate, expected := range map[int]bool{100: false, 300: true} {
		s := newScriptedServer(observeLinks(time.Millisecond))
		if isShedding := s.offerActions(rate, 3*time.Second, observeLinks(time.Second)); isShedding != expected {
			t.Errorf("rate=%d: is_shedding=%t, expected %t", rate, isShedding, expected)
		}
		if expected {
			expectBetween(t, "link delay in seconds", s.GetDelay(s.now, Link).Seconds(), 0.25, 0.4)
		}
	}
}

// The measured delays stay below the limit, as they do until the first requests of a deep queue are answered.
func TestBacklogIsAnOverloadOnlyWithABurstAndLateAnswers(t *testing.T) {
	for name, script := range map[string]struct {
		rate      int
		slowDelay time.Duration
		expected  bool
	}{
		"burst":                    {1000, 20 * time.Millisecond, true},
		"paused node":              {100, 20 * time.Millisecond, false},
		"burst on one paused node": {1000, time.Millisecond, false},
	} {
		isShedding := newScriptedServer(observeLinks(time.Millisecond)).offerActions(script.rate, time.Second, func(s *scriptedServer, index int) {
			s.outstandingCalls += index % 2
			observeLinks(script.slowDelay)(s, index)
		})
		if isShedding != script.expected {
			t.Errorf("%s: is_shedding=%t, expected %t", name, isShedding, script.expected)
		}
	}
}

func TestQueueWithShortInterruptionsIsDetected(t *testing.T) {
	s := newScriptedServer(observeReads(time.Millisecond))
	s.offerActions(100, 5*time.Second, func(s *scriptedServer, index int) {
		if index%50 < 42 {
			s.ObserveDelay(s.now, Reads, time.Second)
		}
	})
	if s.LastSheddingAt().IsZero() {
		t.Error("a delay of 1s for 5s caused no shedding")
	}
}

// The demand stays at 50 times what is admitted, as if another server refused the rest.
func TestServerThatIsNotTheBottleneckStopsShedding(t *testing.T) {
	s := newScriptedServer(observeReads(time.Millisecond))
	if !s.offerActions(500, time.Second, observeReads(100*time.Millisecond)) {
		t.Fatal("the burst caused no shedding")
	}
	if s.offerActions(250, 3*time.Second, func(s *scriptedServer, _ int) {
		s.RecordWork(s.now, &RequestInfo{IsStandalone: true}, Work{Calls: 1, Timeout: modelTimeout, Level: 4.6})
		s.ObserveDelay(s.now, Reads, time.Millisecond)
	}) {
		t.Error("the server still sheds after 3s at its usual delay")
	}
}

func TestDelayOfStarvedWritesIsNotExcused(t *testing.T) {
	observeWrites := func(delay time.Duration, stride int) func(*scriptedServer, int) {
		return func(s *scriptedServer, index int) {
			if index%stride == 0 {
				s.ObserveDelay(s.now, Writes, delay)
			}
		}
	}
	s := newScriptedServer(observeWrites(time.Millisecond, 1))
	s.offerActions(500, time.Second, observeWrites(200*time.Millisecond, 1))
	if !s.offerActions(500, 2*time.Second, observeWrites(200*time.Millisecond, 5)) {
		t.Error("shedding ended although the admitted load and the delay of writes did not fall")
	}
}

func TestPauseAfterAFloodRefusesNothing(t *testing.T) {
	for _, floodStartSeconds := range []int{0, 6} {
		for _, pauseStartSeconds := range []int{12, 13, 14} {
			m, steady := newModel(Config{}, 4), newSource("", 0.6, 0, 17)
			m.schedule(time.Duration(pauseStartSeconds)*time.Second, func() { m.idleAt = max(m.idleAt, m.now) + 500*time.Millisecond })
			m.run(steady, newSource("flood", 4, floodStartSeconds, 10))
			name := fmt.Sprintf("success ratio with a flood from %d s and a pause at %d s", floodStartSeconds, pauseStartSeconds)
			expectBetween(t, name, summarize(12, 17, steady).successRatio, 1, 1)
		}
	}
}

// No action arrives during the outage, as when every caller waits for a dead connection.
func TestPauseAfterAnOutageRefusesNothing(t *testing.T) {
	for _, outageSeconds := range []int{3, 5} {
		for _, pauseDelay := range []time.Duration{1500 * time.Millisecond, 2 * time.Second, 2500 * time.Millisecond, 3 * time.Second} {
			m, after := newModel(Config{}, 4), newSource("", 0.7, 10+outageSeconds, 22)
			m.schedule(after.start+pauseDelay, func() { m.idleAt = max(m.idleAt, m.now) + 400*time.Millisecond })
			m.run(newSource("", 0.7, 0, 10), after)
			name := fmt.Sprintf("success ratio with an outage of %d s and a pause %s later", outageSeconds, pauseDelay)
			expectBetween(t, name, summarize(10, 22, after).successRatio, 1, 1)
		}
	}
}

// The load after the burst is higher than that before, so the server catches up with it.
func TestRefusedTrafficDoesNotBecomeUsual(t *testing.T) {
	m := newModel(Config{}, 4)
	m.schedule(10*time.Second, func() {
		expectBetween(t, "usual actions per second", m.controller.flows.total.usualArrivalRate/modelCapacity, 0.5, 1)
	})
	m.run(newSource("", 0.3, 0, 5), newSource("", 10, 5, 8), newSource("", 0.6, 8, 11))
}
