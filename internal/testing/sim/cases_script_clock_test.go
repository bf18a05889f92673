package sim_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// fetchScriptTimeMs returns the clock of a script that reads the key p through s0.
func (s *scenario) fetchScriptTimeMs() uint64 {
	s.t.Helper()
	draft := rediscmd.NewReadSet([]byte("p"), func(operation *wire.Operation) *wire.Result {
		result, err := s.Execute("s0", operation)
		s.requireNoError(err)
		_, result.Value, _ = bytes.Cut(result.Value, []byte("\r\n"))
		return result
	}).StartDraft()
	if _, failure := draft.RunCommand(rediscmd.FindCommand([]byte("get")), [][]byte{[]byte("get"), []byte("p")}); failure != nil {
		s.t.Fatalf("failure=%v, expected a reply", failure)
	}
	timeMs, _ := draft.GetTimeMs() // The command has fetched the time.
	return timeMs
}

// The pause is simulated as in TestTTLStartsAfterPauseOfLeadersClocks. A read of an expired row goes through the log.
func TestScriptClockFollowsPauseOfLeadersClocks(t *testing.T) {
	for _, pause := range []time.Duration{120 * time.Millisecond, 900 * time.Millisecond} {
		for _, hasExpiredRow := range []bool{false, true} {
			t.Run(fmt.Sprintf("pause=%v/has_expired_row=%t", pause, hasExpiredRow), func(t *testing.T) {
				runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
					s.TransferLeadership(1, "s0")
					time.Sleep(time.Second)
					if hasExpiredRow {
						_, err := s.Execute("s0", &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), Options: &wire.OperationOptions{TtlMs: 10}})
						s.requireNoError(err)
						time.Sleep(20 * time.Millisecond)
					}
					s.setFilter(func(sent frame) frameAction {
						if sent.from == "s0" && sent.getMethod() == wire.Method_METHOD_HEARTBEAT {
							return dropFrame
						}
						return deliverFrame
					})
					time.Sleep(5 * time.Millisecond)
					s.SetClockOffset("s1", pause)
					s.SetClockOffset("s2", pause)
					minTimeMs := uint64(time.Now().Add(pause).UnixMilli())
					timeMs := s.fetchScriptTimeMs()
					if maxTimeMs := uint64(time.Now().Add(pause).UnixMilli()); timeMs < minTimeMs || timeMs > maxTimeMs {
						t.Errorf("time_ms=%d, expected %d to %d", timeMs, minTimeMs, maxTimeMs)
					}
				}, disableController)
			})
		}
	}
}

func TestScriptReadsBesideOneWrongClock(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.SetClockOffset("s1", time.Hour)
		for _, injectFault := range []func(){func() {}, func() { s.Crash("s2") }} {
			injectFault()
			time.Sleep(time.Second)
			if timeMs, maxTimeMs := s.fetchScriptTimeMs(), uint64(time.Now().UnixMilli()); timeMs > maxTimeMs {
				t.Errorf("time_ms=%d, expected at most %d", timeMs, maxTimeMs)
			}
		}
	}, disableController)
}
