package sim_test

// Each test in this file shows a known issue of the README, and fails once that issue is gone.

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/controller"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A gateway of an earlier release has no method that returns its cluster state.
func TestExpectedFailureTrustSurvivorsLosesConfigOfOldGateway(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		time.Sleep(3 * time.Second)
		s.Crash("s0")
		namespaceCount := len(s.addNamespace("chat").Namespaces)
		time.Sleep(5 * time.Second)
		s.Crash("s1", "s2")
		s.Restart("s0")
		s.RestartWithEmptyDisk("s1")
		time.Sleep(3 * time.Second)

		var filter frameFilter
		filter.setFilter(func(sent frame) frameAction {
			if sent.to == "g0" && sent.getMethod() == wire.Method_METHOD_WATCH_CLUSTER_STATE {
				binary.BigEndian.PutUint16(sent.encoded[6:], math.MaxUint16)
			}
			return deliverFrame
		})
		pool := transport.NewPool(transport.ChannelOptions{Network: filteredNetwork{s.Network.Host(sim.OperatorHost), &filter}})
		defer pool.Close()
		result, err := controller.TrustSurvivors(t.Context(), pool, s.StorageAddresses(), []string{"s1", "s2"})
		if err != nil || !slices.Equal(result.GatewaysWithLostConfig, []string{sim.GetAddress("g0")}) {
			t.Errorf("result=%+v, error=%v, expected g0 among the gateways with a lost configuration", result, err)
		}
		if len(s.fetchConfig().Namespaces) == namespaceCount {
			t.Error("the namespace is kept, so the known issue is gone")
		}
	})
}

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
