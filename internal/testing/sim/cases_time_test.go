package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// https://github.com/valkey-io/valkey/issues/2651
func TestClockStepsNeitherRepeatWritesNorChangeExpiry(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		counter := client.Key{Partition: counterPartition}
		requestIDs := []string{client.NewRequestID(counterPartition), "opaque-id"}
		requireOriginalResults := func() {
			t.Helper()
			for index, requestID := range requestIDs {
				if value, _, err := s.kv.Increment(t.Context(), counter, 1, client.WithRequestID(requestID)); err != nil || value != int64(index+1) {
					t.Fatalf("request_id=%s returned value=%d, error=%v, expected %d", requestID, value, err, index+1)
				}
			}
			if item, err := s.kv.Get(t.Context(), counter); err != nil || string(item.Value) != "2" {
				t.Fatalf("the counter has value=%q, error=%v, expected 2", item.Value, err)
			}
		}
		expectedErrors := map[client.Key]error{}
		putWithTTL := func(ttl time.Duration) client.Key {
			t.Helper()
			key := s.getUnusedKey()
			if _, err := s.kv.Put(t.Context(), key, nil, client.WithTTL(ttl)); err != nil {
				t.Fatal(err)
			}
			expectedErrors[key] = nil
			return key
		}
		requireExpectedState := func() {
			t.Helper()
			// The reads come first, since a write would commit the time for them.
			for key, expected := range expectedErrors {
				if _, err := s.kv.Get(t.Context(), key); !errors.Is(err, expected) {
					t.Fatalf("Get(%v) returned error=%v, expected %v", key, err, expected)
				}
			}
			requireOriginalResults()
		}

		putWithTTL(30 * time.Minute)
		requireOriginalResults()
		for _, offset := range []time.Duration{time.Hour, -time.Hour, 48 * time.Hour, 0} {
			before := putWithTTL(2 * time.Second)
			s.SetClockOffset("s0", offset)
			s.TransferLeadership(1, "s0")
			after := putWithTTL(2 * time.Second)
			requireExpectedState()
			time.Sleep(2500 * time.Millisecond)
			expectedErrors[before], expectedErrors[after] = client.ErrNotFound, client.ErrNotFound
			s.forEachLeader(requireExpectedState)
			s.CompareChecksums()
		}

		// Not even a step of every clock brings back a key that a read has found expired.
		key := putWithTTL(time.Second)
		time.Sleep(1500 * time.Millisecond)
		if _, err := s.kv.Get(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("Get after the TTL returned error=%v", err)
		}
		expectedErrors[key] = client.ErrNotFound
		for _, name := range s.StorageNames() {
			s.SetClockOffset(name, -time.Hour)
		}
		time.Sleep(peerTimeout)
		s.forEachLeader(requireExpectedState)
	}, disableController)
}

func TestDelayedHeartbeatsShortenNoTTL(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		const ttl, heartbeatDelay = 2 * time.Second, 100 * time.Millisecond
		s.TransferLeadership(1, "s0")
		setDelayToLeader := func(delay time.Duration) {
			s.Network.SetLinkLatency("s1", "s0", delay, 0)
			s.Network.SetLinkLatency("s2", "s0", delay, 0)
		}
		setDelayToLeader(heartbeatDelay)
		time.Sleep(time.Second)
		key, startedAt := s.getUnusedKey(), time.Now()
		if _, err := s.kv.Put(t.Context(), key, nil, client.WithTTL(ttl)); err != nil {
			t.Fatal(err)
		}
		setDelayToLeader(0)
		time.Sleep(time.Until(startedAt.Add(ttl - heartbeatDelay/2)))
		if _, err := s.kv.Get(t.Context(), key); err != nil {
			t.Fatalf("Get %s after a put with ttl=%s returned error=%v", time.Since(startedAt), ttl, err)
		}
		time.Sleep(heartbeatDelay)
		if _, err := s.kv.Get(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("Get %s after a put with ttl=%s returned error=%v, expected ErrNotFound", time.Since(startedAt), ttl, err)
		}
	}, disableController)
}

// A partition holds back a heartbeat's response, so the first reading after it is as old as the
// partition. The leader's other peer is down, so that reading decides the time of the next write.
func TestHeldHeartbeatDelaysNoExpiry(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		const ttl, heldFor, nextDelay = 200 * time.Millisecond, 700 * time.Millisecond, 100 * time.Millisecond
		s.TransferLeadership(1, "s0")
		s.Network.Isolate("s2")
		time.Sleep(time.Second)
		key := s.getUnusedKey()
		if _, _, err := s.kv.Increment(t.Context(), key, 1, client.WithTTL(ttl)); err != nil {
			t.Fatal(err)
		}
		s.Network.Block("s1", "s0")
		time.Sleep(heldFor)
		s.Network.SetLinkLatency("s0", "s1", nextDelay, 0)
		s.Network.Unblock("s1", "s0")
		time.Sleep(nextDelay / 10)
		if value, _, err := s.kv.Increment(t.Context(), key, 1); err != nil || value != 1 {
			t.Fatalf("Increment %s after a write with ttl=%s returned value=%d error=%v, expected 1", heldFor, ttl, value, err)
		}
	}, disableController)
}
