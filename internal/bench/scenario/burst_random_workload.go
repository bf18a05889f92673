package scenario

import (
	"math"

	"github.com/kiwave/kvgate/internal/bench/workload"
)

const (
	// maxActionBytes keeps an unloaded action well within search.max_action_p99.
	maxActionBytes = 1 << 20
	// maxRedisWrites does the same for pipelines, whose writes must take effect in order.
	maxRedisWrites = 16
	// maxDrawnDataBytes keeps the preload at a few seconds.
	maxDrawnDataBytes = 32 << 20
)

// drawWorkload varies chat or flat. Redis clients support only the operations of flat.
func (d drawer) drawWorkload(clientKind string) (workload.Spec, error) {
	name := drawOneOf(d, "chat", "flat")
	if clientKind == redisClientKind {
		name = "flat"
	}
	spec, err := workload.LoadSpec(name)
	if err != nil {
		return spec, err
	}
	callCount := d.drawCount(1, 600)
	action := &spec.Action
	action.Stages = d.drawCount(1, min(callCount, 20))
	action.WriteStages = 1 + d.IntN(min(action.Stages, 4))
	action.Writes = math.Round(float64(callCount) * drawOneOf(d, 0, 0.02, 0.05, 0.05, 0.2, 0.5))
	if clientKind == redisClientKind {
		action.Writes = min(action.Writes, maxRedisWrites)
	}
	action.Gets = float64(callCount) - action.Writes
	spec.Shared.ZipfExponent = drawOneOf(d, 0, 0.99, 1.2)
	if clientKind != redisClientKind && d.drawBool(0.2) {
		// Single calls, of which each goroutine makes about as many as there would be stages.
		action.Goroutines = min(callCount/action.Stages, 30)
		action.Gets = min(action.Gets, float64(action.Goroutines*20))
	}
	if name == "flat" {
		valueBytes := d.drawCount(32, min(maxActionBytes/callCount, 512<<10))
		spec.Shared.Size = workload.SizeSpec{Bytes: valueBytes, Spread: drawOneOf(d, 0, 0.5)}
		spec.Shared.Keys = min(d.drawCount(1000, 50_000), maxDrawnDataBytes/valueBytes)
		return spec, nil
	}
	action.Scans = float64(callCount / 100)
	action.StartsWithWrite = d.drawBool(0.3)
	// An action with a large mean has no tail, which alone could exceed search.max_action_p99.
	if callCount > 300 || action.Goroutines > 0 {
		action.TailFraction = 0
	}
	spec.Settings.Size.Bytes = d.drawCount(32, 1000)
	spec.Sessions.Size.Bytes = d.drawCount(100, 4000)
	spec.Messages.Size.Bytes = d.drawCount(100, 4000)
	spec.Users = min(400, int(int64(spec.Users)*maxDrawnDataBytes/spec.EstimateDataBytes()))
	return spec, nil
}

// estimateCapacity returns the rate at which the capacity search starts on 32 CPUs. An error only lengthens the search.
func estimateCapacity(spec *workload.Spec) float64 {
	const getsPerSecond, getsPerRequest, getsPerWrite, bytesPerGet = 400_000, 15, 10, 1000
	action := &spec.Action
	requestCount := float64(action.Stages)
	if action.Goroutines > 0 {
		requestCount = (action.Gets + action.Writes) / 2
	}
	callCost := (action.Gets + getsPerWrite*action.Writes) * (1 + float64(spec.Shared.Size.Bytes)/bytesPerGet)
	return math.Ceil(getsPerSecond / (getsPerRequest*requestCount + callCost))
}
