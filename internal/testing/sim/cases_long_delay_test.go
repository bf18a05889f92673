package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

func TestLongHeartbeatDelayShortensNoTTL(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		const ttl, maxHeartbeatDelay = 3 * time.Second, 700 * time.Millisecond
		s.TransferLeadership(1, "s0")
		setDelayToLeader := func(delay time.Duration) {
			s.Network.SetLinkLatency("s1", "s0", delay, 0)
			s.Network.SetLinkLatency("s2", "s0", delay, 0)
		}
		for delay := 100 * time.Millisecond; delay <= maxHeartbeatDelay; delay += 200 * time.Millisecond {
			setDelayToLeader(delay)
			time.Sleep(2 * time.Second)
		}
		key, startedAt := s.getUnusedKey(), time.Now()
		if _, err := s.kv.Put(t.Context(), key, nil, client.WithTTL(ttl)); err != nil {
			t.Fatal(err)
		}
		setDelayToLeader(0)
		time.Sleep(time.Until(startedAt.Add(ttl - 600*time.Millisecond)))
		if _, err := s.kv.Get(t.Context(), key); err != nil {
			t.Fatalf("Get %s after a put with ttl=%s returned error=%v", time.Since(startedAt), ttl, err)
		}
	}, disableController)
}
