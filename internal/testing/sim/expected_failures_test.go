package sim_test

// Each test in this file shows a known issue of the README, and fails once that issue is gone.

import (
	"bytes"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// alterLeadersValue writes a value, zeroes it on a node in a way that passes its files' checksums, and makes that node the leader.
func (s *scenario) alterLeadersValue(name string) client.Key {
	key := client.Key{Partition: "altered"}
	s.requireNoError(s.putValue(key, 100))
	s.putValues(20, 16<<10, 10*time.Millisecond)
	s.Crash(name)
	alterStoredValue(s.t, s.Disk(name), s.acknowledged[key])
	s.Restart(name)
	s.TransferLeadership(1, name)
	return key
}

func (s *scenario) requireAlteredValue(key client.Key) {
	s.t.Helper()
	var result *wire.Result
	s.WaitUntil(recoveryTimeout, func() (err error) {
		if result, err = s.Execute(s.FindLeader(1), &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(key.Partition)}); err != nil {
			return err
		}
		return (&wire.AdminResponse{Code: result.Code}).Err()
	})
	if bytes.Equal(result.Value, s.acknowledged[key]) {
		s.t.Errorf("key=%v has its acknowledged value, so the known issue is gone", key)
	}
}

// The row has no checksum of its own. See journal/bugs/damaged-row-is-served.md.
func TestExpectedFailureDamageIsServedUntilPeriodicChecksum(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.requireAlteredValue(s.alterLeadersValue("s0"))
	}, disableController)
}
