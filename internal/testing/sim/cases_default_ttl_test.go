package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func (s *scenario) setNamespaces(namespaces ...*wire.Namespace) {
	s.t.Helper()
	_, err := adminclient.ApplyConfig(s.t.Context(), s.Pool, s.StorageAddresses(), 0, &wire.ClusterConfig{Namespaces: namespaces}, 0)
	s.requireNoError(err)
}

func TestDefaultTTLEndsTheCachingOfAWrittenField(t *testing.T) {
	runCacheScenario(t, sim.Options{}, func(t *testing.T, s cacheScenario) {
		s.write(sim.NewRedisOperation([]byte(cachedPrefix), "hset cached old 1 kept 1"))
		s.setNamespaces(&wire.Namespace{Name: "default", CachedPrefixes: []string{cachedPrefix}, DefaultTtlMs: 500})
		time.Sleep(2 * time.Second)
		s.fill(newGet(cachedPrefix, "old"))
		s.write(sim.NewRedisOperation([]byte(cachedPrefix), "hset cached old 2"))
		time.Sleep(time.Second)
		if result, _ := s.read(newGet(cachedPrefix, "old")); result.Code != wire.CodeNotFound {
			t.Errorf("stale read: result=%v, expected the field to have expired", result)
		}
		s.requireValue(newGet(cachedPrefix, "kept"), "1")
	})
}

// The replicas learn of the namespace at different times, and one replays the log after the setting has changed.
func TestDefaultTTLAppliesFromTheFirstWriteOnEveryReplica(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		store := s.kv.WithNamespace("sessions")
		s.setNamespaces(&wire.Namespace{Name: "default"}, &wire.Namespace{Name: "sessions", DefaultTtlMs: 3_600_000})
		getKey := func(index int) client.Key { return client.Key{Partition: fmt.Sprint("session:", index)} }
		for index := range 40 {
			s.WaitUntil(5*time.Second, func() error {
				_, err := store.Put(t.Context(), getKey(index), nil)
				return err
			})
		}
		s.setNamespaces(&wire.Namespace{Name: "default"}, &wire.Namespace{Name: "sessions"})
		time.Sleep(time.Second)
		_, err := store.Put(t.Context(), getKey(40), nil)
		s.requireNoError(err)
		s.Crash("s1")
		s.Restart("s1")
		s.WaitHealthy(recoveryTimeout)
		s.CompareChecksums()
		for index := range 41 {
			if item, err := store.Get(t.Context(), getKey(index)); errors.Is(err, client.ErrNotFound) || item.ExpiresAt.IsZero() != (index == 40) {
				t.Errorf("index=%d has expires_at=%v and error=%v", index, item.ExpiresAt, err)
			}
		}
	})
}
