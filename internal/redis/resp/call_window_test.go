package resp

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// fillWindow starts rounds of operationCount operations until the window refuses one, and finishes them with result after duration.
func fillWindow(w *callWindow, now *time.Time, operationCount int, duration time.Duration, result *wire.Result) (roundCount int) {
	var rounds []windowRound
	for *now = now.Add(time.Millisecond); w.admits(operationCount) && len(rounds) < 3000; {
		rounds = append(rounds, w.startRound(*now, operationCount))
	}
	*now = now.Add(duration)
	for _, round := range rounds {
		w.finishRound(*now, round, DefaultTimeout, []*wire.Result{result})
	}
	return len(rounds)
}

func TestWindowHalvesWhileRoundsTimeOutAndRecovers(t *testing.T) {
	w, now, timedOut := newCallWindow(), time.Now(), wire.NewFailure(wire.CodeDeadlineExceeded, "no answer")
	for _, expectedCount := range []int{128, 64, 32, 16, 8, 4, 4} {
		if roundCount := fillWindow(w, &now, maxPendingCalls, DefaultTimeout, timedOut); roundCount != expectedCount {
			t.Fatalf("round_count=%d, expected %d", roundCount, expectedCount)
		}
	}
	if roundCount := fillWindow(w, &now, 1, DefaultTimeout, timedOut); roundCount != 3000 {
		t.Errorf("round_count=%d of single commands during an outage, expected all 3000", roundCount)
	}
	roundCount := 0
	for range 40 {
		roundCount = fillWindow(w, &now, maxPendingCalls, time.Millisecond, &wire.Result{})
	}
	if roundCount <= minWaitingCount {
		t.Errorf("round_count=%d on a fast cluster, expected more than %d", roundCount, minWaitingCount)
	}
}

func TestFullWindowAdmitsShortPipelines(t *testing.T) {
	w := newCallWindow()
	for w.admits(maxPendingCalls) {
		w.startRound(time.Now(), maxPendingCalls)
	}
	if !w.admits(100) {
		t.Error("a pipeline of 100 commands was refused beside those of 1,024")
	}
}
