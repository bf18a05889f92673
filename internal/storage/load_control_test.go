package storage

import (
	"testing"
	"time"
)

func TestOnlyUninterruptedPeerOverloadIsSustained(t *testing.T) {
	var history loadControl
	var now time.Duration
	for index, phase := range []struct {
		duration                    time.Duration
		hasOverloadedPeer, expected bool
	}{
		{time.Minute, false, false},
		{sustainedOverloadAge - tickResolution, true, false},
		{tickResolution, false, false},
		{sustainedOverloadAge - tickResolution, true, false},
		{tickResolution, true, true},
		{time.Minute, true, true},
		{tickResolution, false, false},
	} {
		for end := now + phase.duration; now < end; {
			now += tickResolution
			if isSustained := history.recordPeerOverload(now, phase.hasOverloadedPeer); isSustained != phase.expected {
				t.Fatalf("phase=%d, now=%v: recordPeerOverload returned %t, expected %t", index, now, isSustained, phase.expected)
			}
		}
	}
}
