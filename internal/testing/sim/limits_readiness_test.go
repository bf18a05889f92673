package sim_test

import (
	"errors"
	"os"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// readReadinessPeriod returns the period of the storage pods' readiness probe.
func readReadinessPeriod(t *testing.T) time.Duration {
	manifest, err := os.ReadFile("../../../deploy/kubernetes/storage/zone/statefulset.yaml")
	if err != nil {
		t.Fatal(err)
	}
	match := regexp.MustCompile(`(?s)readinessProbe:.*?periodSeconds: (\d+)`).FindSubmatch(manifest)
	if match == nil {
		t.Fatal("the manifest has no readinessProbe with periodSeconds")
	}
	seconds, err := strconv.Atoi(string(match[1]))
	if err != nil {
		t.Fatal(err)
	}
	return time.Duration(seconds) * time.Second
}

// It shows a documented limit. See journal/bugs/stale-readiness-permits-eviction.md.
// The loop stands in for the kubelet of s2, whose last result is all that the disruption budget knows of the shards.
func TestStaleReadinessPermitsSecondEviction(t *testing.T) {
	period := readReadinessPeriod(t)
	runScenario(t, sim.Options{ShardCount: 1}, func(t *testing.T, s *scenario) {
		isReplicated := func() bool {
			status, err := adminclient.FetchStatus(t.Context(), s.Pool, []string{sim.GetAddress("s2")})
			return err == nil && status.UnderReplicatedShardCount == 0
		}
		value := s.incrementOn("g0")
		s.WaitHealthy(recoveryTimeout)
		var isReady atomic.Bool
		stopProbe := s.startLoop(period, func() { isReady.Store(isReplicated()) })
		s.WaitUntil(2*period, func() error {
			if !isReady.Load() {
				return errors.New("s2 is not ready")
			}
			return nil
		})
		s.CutPower("s1")
		time.Sleep(2 * time.Second)
		if isReplicated() {
			t.Fatal("the status does not show the failure of s1")
		}
		if !isReady.Load() {
			t.Fatal("the readiness of s2 shows the failure of s1, so the documented limit is gone")
		}
		stopProbe()

		s.Crash("s2")
		if _, err := s.tryIncrement("g0"); err == nil {
			t.Error("a write succeeded without s1 and s2")
		}
		s.Restart("s2")
		if next := s.incrementOn("g0"); next <= value {
			t.Errorf("counter=%d after the return of s2, expected more than %d", next, value)
		}
	})
}
