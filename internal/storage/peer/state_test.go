package peer

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/health"
)

func TestSilenceTimeoutGrowsWithLoad(t *testing.T) {
	const minTimeout = 200 * time.Millisecond
	for name, test := range map[string]struct {
		state             State
		isLocalOverloaded bool
		expected          time.Duration
	}{
		"short round trip":     {state: State{PeakRoundTrip: 20 * time.Millisecond}, expected: minTimeout},
		"long round trip":      {state: State{PeakRoundTrip: 60 * time.Millisecond}, expected: 480 * time.Millisecond},
		"very long round trip": {state: State{PeakRoundTrip: time.Second}, expected: 1600 * time.Millisecond},
		"peer overloaded":      {state: State{Health: health.Status{IsOverloaded: true}}, expected: 1600 * time.Millisecond},
		"node overloaded":      {isLocalOverloaded: true, expected: 1600 * time.Millisecond},
	} {
		if timeout := test.state.computeSilenceTimeout(minTimeout, test.isLocalOverloaded); timeout != test.expected {
			t.Errorf("%s: timeout=%s, expected %s", name, timeout, test.expected)
		}
	}
}
