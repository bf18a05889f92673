package storage

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/health"
)

func TestSilenceTimeoutGrowsWithLoad(t *testing.T) {
	const minTimeout = 200 * time.Millisecond
	for name, test := range map[string]struct {
		state             peerState
		isLocalOverloaded bool
		expected          time.Duration
	}{
		"short round trip":     {state: peerState{peakRoundTrip: 20 * time.Millisecond}, expected: minTimeout},
		"long round trip":      {state: peerState{peakRoundTrip: 60 * time.Millisecond}, expected: 480 * time.Millisecond},
		"very long round trip": {state: peerState{peakRoundTrip: time.Second}, expected: 1600 * time.Millisecond},
		"peer overloaded":      {state: peerState{health: health.Status{IsOverloaded: true}}, expected: 1600 * time.Millisecond},
		"node overloaded":      {isLocalOverloaded: true, expected: 1600 * time.Millisecond},
	} {
		if timeout := test.state.computeSilenceTimeout(minTimeout, test.isLocalOverloaded); timeout != test.expected {
			t.Errorf("%s: timeout=%s, expected %s", name, timeout, test.expected)
		}
	}
}
