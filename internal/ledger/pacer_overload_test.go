package ledger

import (
	"testing"
	"testing/synctest"
	"time"
)

const (
	// With testDelay, a read of testReadBytes has a gap of testGap.
	testDelay     = fixedDelay(time.Millisecond / 2)
	testReadBytes = 40 * bytesPerDelay
	testGap       = 20 * time.Millisecond
	testTimeout   = 2 * time.Second
)

// submitRead passes a read through pacer as a server does. It returns the wait, and the retry hint of a refusal.
func submitRead(pacer *Pacer, tenant *Tenant, request any) (wait, retryAfter time.Duration) {
	startedAt, turns := time.Now(), make(chan bool, 1)
	read := &PacedRead{Tenant: tenant, SizeBytes: testReadBytes, Deadline: startedAt.Add(testTimeout), Request: request, Resume: func(isTurn bool) { turns <- isTurn }}
	if pacer.TryStart(startedAt, testDelay, testReadBytes) || pacer.Enqueue(testDelay, read) && <-turns {
		return time.Since(startedAt), 0
	}
	return time.Since(startedAt), pacer.RecordRefusal(time.Now(), testDelay, read)
}

type readOutcome struct{ wait, retryAfter time.Duration }

// startReads submits readCount reads, one in each interval. The returned function waits for their outcomes.
func startReads(pacer *Pacer, tenant *Tenant, request any, readCount int, interval time.Duration) func() []readOutcome {
	results := make(chan readOutcome, readCount)
	for index := range readCount {
		time.AfterFunc(time.Duration(index)*interval, func() {
			wait, retryAfter := submitRead(pacer, tenant, request)
			results <- readOutcome{wait, retryAfter}
		})
	}
	return func() (outcomes []readOutcome) {
		for range readCount {
			outcomes = append(outcomes, <-results)
		}
		return outcomes
	}
}

func TestPacerRefusesAtOnceWhatWouldExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, refusedCount := newWarmPacer(time.Now()), 0
		for _, outcome := range startReads(pacer, &Tenant{}, nil, 70, 0)() {
			if outcome.retryAfter == 0 {
				continue
			}
			if refusedCount++; outcome != (readOutcome{0, RetryAfter}) {
				t.Errorf("got %+v, expected an immediate refusal that permits a retry", outcome)
			}
		}
		if expected := 70 - int(testTimeout/2/testGap) - 2; refusedCount != expected {
			t.Errorf("refusedCount=%d, expected %d", refusedCount, expected)
		}
	})
}

func TestOverloadedTenantGetsShortQueueAndFinalRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, duration = testGap / 3, 4 * time.Second
		pacer, heavy := newWarmPacer(time.Now()), &Tenant{}
		waitForOnset := startReads(pacer, heavy, nil, int(3*time.Second/interval), interval)
		time.Sleep(3 * time.Second)
		waitForHeavy := startReads(pacer, heavy, nil, int(duration/interval), interval)
		servedCount := 0
		for _, outcome := range waitForHeavy() {
			if outcome.retryAfter == 0 {
				servedCount++
			}
			if outcome.wait > maxOverloadedWait+testGap || outcome.retryAfter != 0 && outcome.retryAfter < testTimeout {
				t.Fatalf("got %+v, expected a short wait, and no hint within timeout=%s", outcome, testTimeout)
			}
		}
		if expected := int(duration/testGap) - 2; servedCount < expected {
			t.Errorf("servedCount=%d, expected the full pace of %d", servedCount, expected)
		}
		waitForOnset()
		requireServed := func(description string, tenant *Tenant, request any) {
			t.Helper()
			for _, outcome := range startReads(pacer, tenant, request, 20, 0)() {
				if outcome.retryAfter != 0 {
					t.Fatalf("%s: got %+v, expected no refusal", description, outcome)
				}
			}
		}
		time.Sleep(2 * testGap)
		requireServed("one batch of the overloaded tenant", heavy, new(int))
		requireServed("another tenant", &Tenant{}, nil)
		time.Sleep(refusalLifetime / 2)
		requireServed("after the overload", heavy, nil)
	})
}
