package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// requireTTLStart puts a key through s0, and checks that its TTL starts during the call by a clock that is offset ahead.
func (s *scenario) requireTTLStart(offset time.Duration) {
	s.t.Helper()
	const ttl = 2 * time.Second
	minExpiryMs := uint64(time.Now().Add(offset + ttl).UnixMilli())
	result, err := s.Execute("s0", &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), Options: &wire.OperationOptions{TtlMs: uint64(ttl.Milliseconds())}})
	maxExpiryMs := uint64(time.Now().Add(offset + ttl).UnixMilli())
	if err != nil || result.Code != wire.CodeOK || result.ExpiresAtMs < minExpiryMs || result.ExpiresAtMs > maxExpiryMs {
		s.t.Errorf("result=%v, error=%v, expected expires_at_ms from %d to %d", result, err, minExpiryMs, maxExpiryMs)
	}
}

// A pause that stops both clocks of the leader leaves its wall clock and its estimates of the others behind by the same
// time. To the nodes, that is a step of the followers' clocks.
func TestTTLStartsAfterPauseOfLeadersClocks(t *testing.T) {
	for _, pause := range []time.Duration{120 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				time.Sleep(time.Second)
				// The put precedes the next heartbeat.
				s.setFilter(func(sent frame) frameAction {
					if sent.from == "s0" && sent.getMethod() == wire.Method_METHOD_HEARTBEAT {
						return dropFrame
					}
					return deliverFrame
				})
				time.Sleep(5 * time.Millisecond)
				s.SetClockOffset("s1", pause)
				s.SetClockOffset("s2", pause)
				s.requireTTLStart(pause)
			}, disableController)
		})
	}
}

func TestTTLIgnoresOneFollowerThatIsAheadOrSilent(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		for _, name := range []string{"s1", "s2"} {
			time.Sleep(5 * time.Second)
			s.SetClockOffset(name, time.Hour)
			s.requireTTLStart(0)
			s.SetClockOffset(name, 0)
			time.Sleep(5 * time.Second)
			s.Network.Block(name, "s0")
			s.requireTTLStart(0)
			s.Network.Unblock(name, "s0")
		}
	}, disableController)
}
