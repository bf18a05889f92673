package history

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"
)

// driftDivisor bounds the difference in rate between two monotonic clocks to 0.1%. NTP slews a clock by
// at most half of that, and an oscillator errs by a tenth of it.
const driftDivisor = 1000

// ClockSample is one round trip to a reference clock. At some instant from SentAt to ReceivedAt, which
// are times of a recorder's history, the reference showed Reference.
type ClockSample struct{ SentAt, ReceivedAt, Reference time.Duration }

// Clock converts the times of one history to intervals of a reference clock. It assumes nothing about
// the clocks' offset or about the delay of either direction.
type Clock struct{ bounds []offsetBounds }

// offsetBounds contain the reference's time minus the history's, at time takenAt of the history.
type offsetBounds struct{ takenAt, low, high time.Duration }

func (b offsetBounds) extrapolateTo(instant time.Duration) offsetBounds {
	drift := (instant-b.takenAt).Abs()/driftDivisor + 1
	return offsetBounds{instant, b.low - drift, b.high + drift}
}

func (b offsetBounds) intersect(other offsetBounds) offsetBounds {
	other = other.extrapolateTo(b.takenAt)
	return offsetBounds{b.takenAt, max(b.low, other.low), min(b.high, other.high)}
}

// NewClock takes samples in the order of SentAt. It returns an error if they contradict each other,
// which means that one of the clocks has stopped or jumped.
func NewClock(samples []ClockSample) (*Clock, error) {
	if len(samples) == 0 {
		return nil, errors.New("no round trip to the reference clock succeeded")
	}
	bounds := make([]offsetBounds, len(samples))
	for index, sample := range samples {
		// The reference's resolution is a microsecond.
		slack := (sample.ReceivedAt-sample.SentAt)/driftDivisor + time.Microsecond
		bounds[index] = offsetBounds{sample.SentAt, sample.Reference - sample.ReceivedAt - slack, sample.Reference - sample.SentAt + slack}
		if index > 0 {
			bounds[index] = bounds[index].intersect(bounds[index-1])
		}
	}
	for index := len(bounds) - 2; index >= 0; index-- {
		bounds[index] = bounds[index].intersect(bounds[index+1])
	}
	if index := slices.IndexFunc(bounds, func(b offsetBounds) bool { return b.low > b.high }); index >= 0 {
		return nil, fmt.Errorf("the round trips near time=%s show that a clock stopped or jumped", bounds[index].takenAt)
	}
	return &Clock{bounds}, nil
}

// Convert returns the earliest and the latest time that the reference can have shown at instant.
func (c *Clock) Convert(instant time.Duration) (earliest, latest time.Duration) {
	next := sort.Search(len(c.bounds)-1, func(index int) bool { return c.bounds[index].takenAt >= instant })
	offset := c.bounds[next].extrapolateTo(instant).intersect(c.bounds[max(next-1, 0)])
	return instant + offset.low, instant + offset.high
}

// ComputeMaxError returns half of the widest interval to which a time of h converts.
func (c *Clock) ComputeMaxError(h *History) (maxError time.Duration) {
	for _, operation := range h.Operations {
		for _, instant := range []time.Duration{operation.Start, operation.End} {
			earliest, latest := c.Convert(instant)
			maxError = max(maxError, (latest-earliest)/2)
		}
	}
	return maxError
}

// ConvertHistory returns h in the time of the reference, minus origin. Every operation contains its
// true interval, so a correct cluster causes no violation. The cost is that Check takes two operations
// as concurrent unless more than the sum of their errors separates them.
func (c *Clock) ConvertHistory(h *History, origin time.Duration) *History {
	converted := *h
	converted.Operations, converted.Notes = make([]*Operation, len(h.Operations)), slices.Clone(h.Notes)
	for index, operation := range h.Operations {
		widened := *operation
		earliest, _ := c.Convert(operation.Start)
		_, latest := c.Convert(operation.End)
		widened.Start, widened.End = earliest-origin, latest-origin
		converted.Operations[index] = &widened
	}
	for index, note := range h.Notes {
		earliest, _ := c.Convert(note.Time)
		converted.Notes[index].Time = earliest - origin
	}
	return &converted
}
