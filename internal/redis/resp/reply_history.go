package resp

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// replyHistoryLength and replyHistoryDuration bound the replies that a rank is estimated from.
	replyHistoryLength   = 64
	replyHistoryDuration = 300 * time.Millisecond
)

// replyHistory has the times of the latest replies to admitted input, on all connections. It is safe for concurrent use.
//
// A client with a pool sends the steps of one action on different connections. All that connects a step to the
// one before is that it arrives soon after that one's reply, whereas a new action arrives at any time.
type replyHistory struct {
	mutex sync.Mutex
	// times is a ring, in which the next reply replaces the element at nextIndex.
	times     [replyHistoryLength]time.Time
	nextIndex int
}

func (h *replyHistory) recordReply(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.times[h.nextIndex], h.nextIndex = now, (h.nextIndex+1)%replyHistoryLength
}

// computeRank returns the fraction of the recent past that followed a reply more closely than receivedAt does.
// For new actions that is uniform from 0 to 1, as a level expects, and for later steps it is low. Without a reply
// within replyHistoryDuration it is random.
func (h *replyHistory) computeRank(receivedAt time.Time) float64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var latestAge, previousAge, closerTime time.Duration
	for offset := 1; offset <= replyHistoryLength && previousAge < replyHistoryDuration; offset++ {
		age := receivedAt.Sub(h.times[(h.nextIndex+replyHistoryLength-offset)%replyHistoryLength])
		if age <= previousAge {
			continue
		}
		if latestAge == 0 {
			latestAge = age
		}
		if age < replyHistoryDuration {
			closerTime += min(age-previousAge, latestAge)
		}
		previousAge = min(age, replyHistoryDuration)
	}
	if closerTime == 0 {
		return rand.Float64()
	}
	return float64(closerTime) / float64(previousAge)
}
