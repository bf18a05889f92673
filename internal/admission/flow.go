package admission

import (
	"math"
	"time"
)

const (
	// The gains of each flow's proportional-integral loop, in levels per unit of error and levels per
	// second and unit of error. journal/admission.md has the tuning.
	proportionalGain = 0.4
	integralGain     = 2
	// Above backlogError the error is a backlog and not noise. It adds backlogGain to the proportional
	// gain, and counts no further in the integral, which would overshoot while the backlog drains.
	backlogError = 1.5
	backlogGain  = 1
	// minError bounds how fast a level falls.
	minError = -2.5
	// shareExponent spares light flows: one with half the heaviest flow's share is shed only above
	// 2^shareExponent times the target delay. In equilibrium all shed flows have equal shares.
	shareExponent = 5
	// shedShareBonus overstates the share of a flow that is already shed, so that a random peak of a
	// quiet flow does not make it the heaviest.
	shedShareBonus = 0.5
	// usageTimeConstant smooths the admitted calls of a flow.
	usageTimeConstant = 250 * time.Millisecond
)

// flow is traffic that is shed as one: a tenant at one priority, or a hot partition.
type flow struct {
	// usage is an exponentially decaying sum of the admitted calls.
	usage float64
	// level is Shedding.Level, and integral the part of it that persists at the target delay.
	level, integral float64
	starts          startRate
}

// estimateDemand includes what the level refuses, here or upstream.
func (f *flow) estimateDemand() float64 { return f.usage * math.Exp(f.integral) }

// inflateShare applies shedShareBonus.
func (f *flow) inflateShare(share float64) float64 {
	return share * (1 + shedShareBonus*min(f.integral/math.Ln2, 1))
}

// controlStep is the input of every flow's loop in one window.
type controlStep struct {
	delayError, maxShare, seconds float64
}

// adjustLevel runs one step of the loop for a flow with share.
func (f *flow) adjustLevel(step controlStep, share float64) {
	flowError := minError
	if share > 0 {
		flowError = max(step.delayError-shareExponent*math.Log(step.maxShare/share), minError)
	}
	change := integralGain * min(flowError, backlogError) * step.seconds
	if change < 0 {
		// A high level must not take longer to clear than a low one.
		change *= max(f.integral/2, 1)
	}
	f.integral = min(max(f.integral+change, 0), maxLevel)
	proportional := proportionalGain*flowError + backlogGain*max(flowError-backlogError, 0)
	f.level = min(max(f.integral+proportional, 0), maxLevel)
}
