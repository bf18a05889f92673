package resp

import (
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// The window starts with room for minWaitingCount full rounds, and always has room for a few.
	initialWindowOperations = minWaitingCount * maxPendingCalls
	minWindowOperations     = 4 * maxPendingCalls
)

// A callWindow bounds the operations that wait for the cluster. The controller learns of a delay only from rounds that have
// been served, so it would admit any number of pipelines that start together, and more once they all time out.
// It does no I/O and reads no clock, and is safe for concurrent use. See journal/bugs/long-pipelines-time-out.md.
type callWindow struct {
	mutex                             sync.Mutex
	limit, operationCount, roundCount int
	// reducedAt keeps the rounds that started under the previous limit from reducing it again.
	reducedAt time.Time
}

// A windowRound is a round trip that counts in a callWindow.
type windowRound struct {
	startedAt      time.Time
	operationCount int
}

func newCallWindow() *callWindow { return &callWindow{limit: initialWindowOperations} }

// admits reports whether a new pipeline of commandCount commands may start. In a full window, that is one within an equal share of it.
func (w *callWindow) admits(commandCount int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.operationCount < w.limit || commandCount*w.roundCount < w.limit/2
}

func (w *callWindow) countRounds() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.roundCount
}

func (w *callWindow) startRound(now time.Time, operationCount int) windowRound {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.roundCount++
	w.operationCount += operationCount
	return windowRound{now, operationCount}
}

// finishRound adapts the limit, so that rounds take between an eighth and a quarter of timeout while the window is full. It
// returns the number of rounds that still wait.
func (w *callWindow) finishRound(now time.Time, round windowRound, timeout time.Duration, results []*wire.Result) (roundCount int) {
	unservedCount := 0
	for _, result := range results {
		if isUnserved(result.Code) {
			unservedCount++
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch elapsed := now.Sub(round.startedAt); {
	case unservedCount > 0 && unservedCount < len(results):
		// The wait for a shard that does not answer says nothing about the load.
	case elapsed > timeout/4 && round.startedAt.After(w.reducedAt) && w.operationCount > minWindowOperations:
		w.limit = max(min(w.limit, w.operationCount)/2, minWindowOperations)
		w.reducedAt = now
	case elapsed < timeout/8 && unservedCount == 0:
		w.limit = max(w.limit, min(w.limit+(round.operationCount+7)/8, max(initialWindowOperations, 2*w.operationCount)))
	}
	w.roundCount--
	w.operationCount -= round.operationCount
	return w.roundCount
}
