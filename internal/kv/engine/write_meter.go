package engine

import (
	"math"
	"time"
)

// writeRateTimeConstant smooths the recent write rate. It spans two of the batches in which a follower applies entries.
const writeRateTimeConstant = 200 * time.Millisecond

// The time constants of the slow means of a writeMeter, in memtables.
const (
	smoothedRateTimeConstant = 1.0 / 8
	depthTimeConstant        = 3
	meanRateTimeConstant     = pressureSublevelCount - backlogSublevelCount
	// integralTimeConstant spans about nine cycles of level 0. With fewer, the rate overshoots while the level first fills.
	integralTimeConstant = 3 * meanRateTimeConstant
)

// targetDepth is where the loop holds level 0. It leaves room for the sublevels that arrive during one compaction, and for
// the loop's overshoot, before the current count has to brake.
const targetDepth = 14

// A writeMeter estimates the write rate that compactions can sustain: the mean rate so far, corrected by the
// depth of level 0. Admitting that rate is a proportional-integral loop, which holds the depth at targetDepth
// (journal/write-admission.md).
//
// Rates are in memtables per second. The slow means age by the memtables written, not by time, because a
// memtable adds one sublevel. The loop is therefore equally damped at every write rate and memtable size.
type writeMeter struct {
	advancedAt           time.Duration
	recentRate, meanRate float64
	// integralRate is the mean from which the sustainable rate is estimated.
	integralRate float64
	// smoothedRate is recentRate without the peaks that are too short to deepen level 0.
	smoothedRate float64
	// meanDepth is smoothed over most of a cycle of level 0, which fills and is then compacted.
	meanDepth float64
}

// updateRates takes the memtables that were written since the previous call.
func (m *writeMeter) updateRates(now time.Duration, memTableCount, depth float64) {
	elapsedSeconds := (now - m.advancedAt).Seconds()
	if elapsedSeconds <= 0 {
		return
	}
	m.advancedAt = now
	moveMean(&m.recentRate, memTableCount/elapsedSeconds, elapsedSeconds/writeRateTimeConstant.Seconds())
	// The means also age while writes are shed, or shedding would keep them from falling.
	age := max(m.recentRate, m.meanRate) * elapsedSeconds
	moveMean(&m.meanRate, m.recentRate, age/meanRateTimeConstant)
	moveMean(&m.integralRate, m.recentRate, age/integralTimeConstant)
	moveMean(&m.smoothedRate, m.recentRate, age/smoothedRateTimeConstant)
	moveMean(&m.meanDepth, depth, age/depthTimeConstant)
	if depth < compactionSublevelCount {
		m.meanDepth = min(m.meanDepth, backlogSublevelCount)
	}
}

// computeDebtRatio returns the recent rate over the sustainable one. It is 0 without a backlog, whatever the rate.
func (m *writeMeter) computeDebtRatio(sublevelCount int64) float64 {
	backlog := m.meanDepth - backlogSublevelCount
	if backlog <= 0 || m.integralRate == 0 {
		return 0
	}
	// The cost of compactions varies over minutes. The square root lets the depth absorb that, instead of the admitted rate.
	const targetRatio = float64(targetDepth-backlogSublevelCount) / (pressureSublevelCount - targetDepth)
	meanCorrection := math.Sqrt(backlog / max(pressureSublevelCount-m.meanDepth, 1) / targetRatio)
	// The mean lags, so the current sublevels take over as they approach write pressure.
	currentCorrection := backlog / max(2*float64(pressureSublevelCount-1-sublevelCount), 1)
	return min(m.recentRate, m.smoothedRate) / m.integralRate * max(meanCorrection, currentCorrection)
}

// computeRelativeRate returns the recent rate over the mean one, or 1 if that is less.
func (m *writeMeter) computeRelativeRate() float64 {
	if m.recentRate >= m.meanRate {
		return 1
	}
	return m.recentRate / m.meanRate
}

// moveMean advances an exponential moving average by age, which is in time constants.
func moveMean(mean *float64, sample, age float64) {
	*mean -= (sample - *mean) * math.Expm1(-age)
}
