package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// To a node, a pause that stops its monotonic clock is a step of every wall clock.
func TestTTLStartsAfterPauseOfMonotonicClocks(t *testing.T) {
	const pause, ttl = 3 * time.Second, 2 * time.Second
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		leaderName := s.FindLeader(1)
		time.Sleep(time.Second)
		for _, name := range s.StorageNames() {
			s.SetClockOffset(name, pause)
		}
		minExpiryMs := uint64(time.Now().Add(pause + ttl).UnixMilli())
		var result *wire.Result
		s.WaitUntil(recoveryTimeout, func() (err error) {
			result, err = s.Execute(leaderName, &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), Options: &wire.OperationOptions{TtlMs: uint64(ttl.Milliseconds())}})
			if err == nil {
				err = (&wire.AdminResponse{Code: result.Code}).Err()
			}
			return err
		})
		if result.ExpiresAtMs < minExpiryMs {
			t.Fatalf("expires_at_ms=%d, expected at least %d", result.ExpiresAtMs, minExpiryMs)
		}
	}, disableController)
}

func TestCurrentRequestIDIsValidBesideSlowClock(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.Crash("s2")
		// The clock of s0 has stood still for 3 hours.
		const elapsed = 3 * time.Hour
		s.SetClockOffset("s1", elapsed)
		time.Sleep(time.Second)
		for offset, expected := range map[time.Duration]wire.Code{elapsed: wire.CodeOK, 2 * elapsed: wire.CodeInvalidArgument} {
			requestID := wire.NewRequestID(time.Now().Add(offset), wire.HashKey([]byte("p")))
			if result, err := s.Execute("s0", &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), RequestId: requestID}); err != nil || result.Code != expected {
				t.Errorf("offset=%s: result=%v, error=%v, expected code=%v", offset, result, err, expected)
			}
		}
	}, disableController)
}
