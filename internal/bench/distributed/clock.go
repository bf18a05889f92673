package distributed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxClockReferences bounds the probes. One reference is enough, but a fault may hide or restart it.
	maxClockReferences  = 6
	clockSampleInterval = 2 * time.Second
	clockProbeTimeout   = 2 * time.Second
)

// ClockSamples has a generator's round trips by the ID of the gateway process that answered.
type ClockSamples map[uint64][]history.ClockSample

// ClockReferences are the gateways whose monotonic clocks order the operations of all generators.
type ClockReferences struct {
	// Addresses are host:port of gateways. Only the first few are used.
	Addresses []string
	// Network defaults to transport.TCP.
	Network transport.Network
}

// sampleClocks probes the references until ctx ends. Local times are relative to origin.
func (r *ClockReferences) sampleClocks(ctx context.Context, origin time.Time) ClockSamples {
	samples := ClockSamples{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, address := range r.Addresses[:min(len(r.Addresses), maxClockReferences)] {
		probes.Go(func() {
			channel := transport.NewChannel(address, transport.ChannelOptions{Network: r.Network})
			defer channel.Close()
			// The first round trips include the dial, and a short run has few others.
			for delay := 10 * time.Millisecond; ctx.Err() == nil; delay = min(2*delay, clockSampleInterval) {
				if gatewayID, sample := probeClock(ctx, channel, origin); gatewayID != 0 {
					mutex.Lock()
					samples[gatewayID] = append(samples[gatewayID], sample)
					mutex.Unlock()
				}
				_ = fault.Sleep(ctx, delay/2+rand.N(delay))
			}
		})
	}
	probes.Wait()
	// Two addresses may lead to one gateway.
	for _, roundTrips := range samples {
		slices.SortFunc(roundTrips, func(left, right history.ClockSample) int { return cmp.Compare(left.SentAt, right.SentAt) })
	}
	return samples
}

// probeClock returns gatewayID 0 on failure.
func probeClock(ctx context.Context, channel *transport.Channel, origin time.Time) (gatewayID uint64, sample history.ClockSample) {
	ctx, cancel := context.WithTimeout(ctx, clockProbeTimeout)
	defer cancel()
	load, sentAt := &wire.Load{}, time.Since(origin)
	if err := channel.Call(ctx, wire.Method_METHOD_PROBE, &wire.ProbeRequest{}, load); err != nil {
		channel.Reset()
		return 0, sample
	}
	return load.GatewayId, history.ClockSample{SentAt: sentAt, ReceivedAt: time.Since(origin), Reference: time.Duration(load.UptimeUs) * time.Microsecond}
}

// ClockAlignment describes the generators' clocks relative to the chosen reference.
type ClockAlignment struct {
	// MaxError is the largest uncertainty of an operation's time, in either direction.
	MaxError time.Duration
	// MaxSkew is the difference between the earliest and the latest generator's start.
	MaxSkew time.Duration
	// Failure is why the histories cannot be ordered, or nil.
	Failure error

	clocks []*history.Clock
	origin time.Duration
}

// mergeHistories converts the histories to the reference with the smallest error. Without a reference
// that every generator reached, it returns an empty history.
func mergeHistories(results []*Result) (*history.History, ClockAlignment) {
	results = slices.DeleteFunc(slices.Clone(results), func(result *Result) bool { return result.History == nil })
	parts := make([]*history.History, len(results))
	if len(results) <= 1 {
		for index, result := range results {
			parts[index] = result.History
		}
		return history.Merge(parts), ClockAlignment{}
	}
	best := ClockAlignment{Failure: fmt.Errorf("generator %d reached no reference", results[0].Index)}
	for _, gatewayID := range slices.Sorted(maps.Keys(results[0].Clocks)) {
		if candidate := alignClocks(results, gatewayID); best.Failure != nil || (candidate.Failure == nil && candidate.MaxError < best.MaxError) {
			best = candidate
		}
	}
	if best.Failure != nil {
		best.Failure = errors.Join(errors.New("no gateway's clock orders all generators; they need the same --clock-references"), best.Failure)
		return history.Merge(nil), best
	}
	for index, result := range results {
		parts[index] = best.clocks[index].ConvertHistory(result.History, best.origin)
	}
	return history.Merge(parts), best
}

func alignClocks(results []*Result, gatewayID uint64) (alignment ClockAlignment) {
	var starts []time.Duration
	for _, result := range results {
		clock, err := history.NewClock(result.Clocks[gatewayID])
		if err != nil {
			return ClockAlignment{Failure: fmt.Errorf("generator %d, gateway_id=%x: %w", result.Index, gatewayID, err)}
		}
		earliest, latest := clock.Convert(0)
		starts, alignment.clocks = append(starts, (earliest+latest)/2), append(alignment.clocks, clock)
		alignment.MaxError = max(alignment.MaxError, clock.ComputeMaxError(result.History))
	}
	alignment.origin, alignment.MaxSkew = slices.Min(starts), slices.Max(starts)-slices.Min(starts)
	return alignment
}
