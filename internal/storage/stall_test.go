package storage

import (
	"testing"
	"time"
)

// measureStallDetection returns the time after which an operation that never ends counts as a stall.
func measureStallDetection(tickInterval time.Duration, peerBlockedTimes ...time.Duration) time.Duration {
	var detector stallDetector
	detector.observeTick(time.Hour, 0)
	for age := tickInterval; ; age += tickInterval {
		if detector.observeTick(time.Hour+age, age); detector.blockedTime > detector.computeTimeout(time.Second, peerBlockedTimes) {
			return age
		}
	}
}

func TestStallTimeoutGrowsWithLoad(t *testing.T) {
	for name, test := range map[string]struct{ detectedAfter, expected time.Duration }{
		"no peer":          {measureStallDetection(tickResolution), time.Second + tickResolution},
		"one healthy peer": {measureStallDetection(tickResolution, 5*time.Second, time.Millisecond), time.Second + tickResolution},
		"slow peers":       {measureStallDetection(tickResolution, 200*time.Millisecond, 300*time.Millisecond), 3200*time.Millisecond + tickResolution},
		"blocked peers":    {measureStallDetection(tickResolution, time.Minute, time.Minute), 10*time.Second + tickResolution},
		// The timeout is 16 times the delay of 100 ms, and a fifth of the time counts.
		"starved process": {measureStallDetection(5 * tickResolution), 8*time.Second + 5*tickResolution},
	} {
		if test.detectedAfter != test.expected {
			t.Errorf("%s: detected after %s, expected %s", name, test.detectedAfter, test.expected)
		}
	}
}

func TestPauseDuringSyncIsNoStall(t *testing.T) {
	var detector stallDetector
	detector.observeTick(time.Second, time.Millisecond)
	detector.observeTick(time.Minute, time.Minute-time.Second)
	if detector.blockedTime > 2*tickResolution || detector.starvedUntil <= time.Minute {
		t.Errorf("blocked_time=%s, starved_until=%s, expected at most %s and more than 1m", detector.blockedTime, detector.starvedUntil, 2*tickResolution)
	}
}
