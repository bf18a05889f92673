package ledger

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type fixedDelay time.Duration

func (d fixedDelay) GetSmallRequestDelay(time.Time) time.Duration { return time.Duration(d) }

func TestPacerGapFollowsTheDelayOfSmallRequests(t *testing.T) {
	const sizeBytes = 4 << 20
	for delay, gap := range map[time.Duration]time.Duration{0: 0, time.Millisecond / 2: 64 * time.Millisecond, time.Second: 125 * time.Millisecond} {
		pacer, source, now := &Pacer{}, fixedDelay(delay), time.Now()
		if !pacer.TryStart(now, source, sizeBytes) || pacer.TryStart(now.Add(gap-1), source, sizeBytes) || !pacer.TryStart(now.Add(gap), source, sizeBytes) {
			t.Errorf("delay=%s: expected a gap of %s", delay, gap)
		}
	}
}

func TestPacerAlternatesTenantsAndRefusesLateReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes, timeout = 200 * bytesPerDelay, 900 * time.Millisecond
		pacer, source, startedAt := &Pacer{}, fixedDelay(time.Millisecond/2), time.Now()
		pacer.TryStart(startedAt, source, sizeBytes)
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
