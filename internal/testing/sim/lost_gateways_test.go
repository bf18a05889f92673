package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestLostGatewaysStayInTheStatusUntilTheyReturnOrAreDismissed(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 4, ShardCount: 3}, func(t *testing.T, s *scenario) {
		waitForLostGateways := func(names ...string) (lost []*wire.KnownGateway) {
			t.Helper()
			s.WaitUntil(recoveryTimeout, func() error {
				status, err := s.GetStatus()
				if lost = status.GetLostGateways(); err == nil && !slices.EqualFunc(lost, names, func(gateway *wire.KnownGateway, name string) bool {
					return gateway.Address == s.GetAdvertisedAddress(name)
				}) {
					return fmt.Errorf("lost_gateways=%v, expected %v", lost, names)
				}
				return err
			})
			return lost
		}
		time.Sleep(3 * time.Second)
		if err := s.Gateway("g3").Shutdown(t.Context()); err != nil {
			t.Fatal(err)
		}
		s.Crash("g2")
		s.CutPower("g1")
		time.Sleep(30 * time.Second)
		expected := waitForLostGateways("g1", "g2")

		// A restart of every storage node changes the metadata leader and erases the nodes' registries.
		s.Crash(s.StorageNames()...)
		s.Restart(s.StorageNames()...)
		if lost := waitForLostGateways("g1", "g2"); !slices.EqualFunc(lost, expected, (*wire.KnownGateway).EqualVT) {
			t.Errorf("lost_gateways=%v after the restart, expected %v", lost, expected)
		}
		s.Restart("g2")
		waitForLostGateways("g1")
		dismissal := &wire.DismissGateways{Addresses: []string{s.GetAdvertisedAddress("g1")}}
		if err := s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DismissGateways{DismissGateways: dismissal}}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		waitForLostGateways()

		// An earlier drain must not hide a later crash at the same address.
		s.Restart("g1", "g3")
		time.Sleep(5 * time.Second)
		s.Crash("g3")
		waitForLostGateways("g3")
		s.Restart("g3")
	})
}
