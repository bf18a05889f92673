package kv

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// It shows a known issue of the README, and fails once that is gone. The later writes of the batch may have applied before the outage.
func TestExpectedFailureDayLongOutageDropsPreparedWrite(t *testing.T) {
	for outage, expectedCode := range map[time.Duration]wire.Code{
		wire.RequestIDRetention - time.Minute: wire.CodeOK, wire.RequestIDRetention + 2*time.Hour: wire.CodeRequestIDExpired,
	} {
		f := newFixture(t)
		requireCode(t, f.applyIn(testNamespaceID, newPreparedSet("key", newNativeID(f.timeMs, "key")))[0], wire.CodeOK)
		f.advanceTime(outage)
		requireCode(t, f.applyIn(testNamespaceID, f.shard.State().Intents[0].BuildCompletion(true))[0], expectedCode)
		if intents := f.shard.State().Intents; len(intents) > 0 {
			t.Errorf("outage=%s: intents=%v, expected none", outage, intents)
		}
	}
}
