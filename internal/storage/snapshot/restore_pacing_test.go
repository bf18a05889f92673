package snapshot

import (
	"testing"
	"time"
)

type uncongestedHost struct{ Host }

func (uncongestedHost) IsCongested() bool { return false }

func TestRestoreIsPacedOnlyBesideForegroundRequests(t *testing.T) {
	const minBytesPerSecond = 1 << 20
	transfers, now := NewTransfers(Config{BytesPerSecond: yieldDivisor * minBytesPerSecond}, uncongestedHost{}), time.Now()
	for range minLatencySampleCount {
		transfers.ObserveRequest(time.Millisecond)
	}
	if pause := transfers.ChargeRestore(now, 100*minBytesPerSecond); pause != 0 {
		t.Errorf("pause=%s before any window with requests, expected 0", pause)
	}
	transfers.restores.hasLoaded.Store(false)
	transfers.SampleLatency(time.Second, 0)
	// The limiter's burst is a tenth of a second.
	if pause := transfers.ChargeRestore(time.Now(), 2*minBytesPerSecond); pause.Round(100*time.Millisecond) != 1900*time.Millisecond {
		t.Errorf("pause=%s beside requests, expected 1.9s", pause)
	}
}
