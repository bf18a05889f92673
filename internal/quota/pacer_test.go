package quota

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type fixedDelay time.Duration

func (d fixedDelay) GetSmallRequestDelay(time.Time) time.Duration { return time.Duration(d) }

// newWarmPacer returns a pacer whose slow start has ended.
func newWarmPacer(now time.Time) *Pacer { return &Pacer{startedAt: now} }

func TestPacerStartsSlowlyAfterAnIdlePeriod(t *testing.T) {
	const delay = time.Millisecond / 20
	pacer, now := &Pacer{}, time.Now()
	countReads := func(duration time.Duration) (count int) {
		for end := now.Add(duration); now.Before(end); now = now.Add(delay) {
			if pacer.TryStart(now, fixedDelay(delay), 100*bytesPerDelay) {
				count++
			}
		}
		return count
	}
	for range 2 {
		if first, _, later := countReads(100*time.Millisecond), countReads(slowStartDuration), countReads(100*time.Millisecond); first != 2 || later != 20 {
			t.Errorf("%d reads in the first 100 ms and %d in later ones, expected 2 and 20", first, later)
		}
		now = now.Add(slowStartDuration)
	}
}

func TestPacerGapFollowsTheDelayOfSmallRequests(t *testing.T) {
	const sizeBytes = 4 << 20
	for delay, gap := range map[time.Duration]time.Duration{0: 0, time.Millisecond / 2: 64 * time.Millisecond, time.Second: 125 * time.Millisecond} {
		source, now := fixedDelay(delay), time.Now()
		pacer := newWarmPacer(now)
		if !pacer.TryStart(now, source, sizeBytes) || pacer.TryStart(now.Add(gap-1), source, sizeBytes) || !pacer.TryStart(now.Add(gap), source, sizeBytes) {
			t.Errorf("delay=%s: expected a gap of %s", delay, gap)
		}
	}
}

func TestPacerAlternatesTenantsAndRefusesLateReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes, timeout = 200 * bytesPerDelay, 700 * time.Millisecond
		pacer, source, startedAt := newWarmPacer(time.Now()), fixedDelay(time.Millisecond/2), time.Now()
		pacer.TryStart(startedAt, source, sizeBytes)
		// No overdue read may start out of turn.
		pacer.overdueUntil = startedAt.Add(time.Second)
		tenants, events := map[string]*Tenant{"heavy": {}, "light": {}}, make(chan string, 5)
		for _, name := range []string{"heavy", "heavy", "heavy", "heavy", "light"} {
			pacer.Enqueue(source, &PacedRead{Tenant: tenants[name], SizeBytes: sizeBytes, Deadline: startedAt.Add(timeout), Resume: func(isTurn bool) {
				events <- fmt.Sprint(name, " ", isTurn, " ", time.Since(startedAt))
			}})
		}
		expected := []string{"heavy true 100ms", "light true 200ms", "heavy true 300ms", "heavy true 400ms", "heavy false 475ms"}
		if actual := []string{<-events, <-events, <-events, <-events, <-events}; !slices.Equal(actual, expected) {
			t.Errorf("got %q, expected %q", actual, expected)
		}
	})
}
