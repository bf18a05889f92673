package resp

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// Replies leave in groups, as those of one frame do. New actions arrive at random times between them.
func TestRanksAreUniformForNewActionsAndLowForLaterSteps(t *testing.T) {
	const thinkTime, threshold = 100 * time.Microsecond, 0.2
	for _, meanInterval := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, time.Second} {
		var history replyHistory
		random := rand.New(rand.NewPCG(1, 0))
		drawInterval := func() time.Duration { return time.Duration(random.ExpFloat64() * float64(meanInterval)) }
		repliedAt, arrivedAt := time.Unix(1, 0), time.Unix(1, 0)
		var newRanks, laterRanks []float64
		for range 20_000 {
			for range 1 + random.IntN(4) {
				history.recordReply(repliedAt)
			}
			laterRanks = append(laterRanks, history.computeRank(repliedAt.Add(thinkTime)))
			for repliedAt = repliedAt.Add(drawInterval()); arrivedAt.Before(repliedAt); arrivedAt = arrivedAt.Add(drawInterval()) {
				newRanks = append(newRanks, history.computeRank(arrivedAt))
			}
		}
		computeAdmittedRatio := func(ranks []float64) (ratio float64) {
			for _, rank := range ranks {
				if rank < threshold {
					ratio += 1 / float64(len(ranks))
				}
			}
			return ratio
		}
		if newRatio, laterRatio := computeAdmittedRatio(newRanks), computeAdmittedRatio(laterRanks); math.Abs(newRatio-threshold) > 0.04 || laterRatio < 0.99 {
			t.Errorf("mean_interval=%s: ranks below %g have new_ratio=%.3f and later_ratio=%.3f, expected about %[2]g and 1", meanInterval, threshold, newRatio, laterRatio)
		}
	}
}
