package sim_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func (s *scenario) applyOpaqueIDPolicy(policy string) {
	s.t.Helper()
	namespace := &wire.Namespace{Name: "default"}
	s.requireNoError(namespace.SetOpaqueIDPolicy(policy))
	config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{namespace}}
	_, err := adminclient.ApplyConfig(s.t.Context(), s.Pool, s.StorageAddresses(), 0, config, 0)
	s.requireNoError(err)
	time.Sleep(5 * time.Second)
}

func TestNamespaceSettingDecidesHowLongOpaqueIDsLast(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		requireIncrement := func(requestID string, expected int64, expectedErr error) {
			t.Helper()
			value, _, err := s.kv.Increment(t.Context(), client.Key{Partition: "user", Sort: requestID}, 1, client.WithRequestID(requestID))
			if !errors.Is(err, expectedErr) || err == nil && value != expected {
				t.Fatalf("request_id=%s: value=%d and error=%v, expected %d and %v", requestID, value, err, expected, expectedErr)
			}
		}
		setClocks := func(offset time.Duration) {
			for _, name := range s.StorageNames() {
				s.SetClockOffset(name, offset)
			}
			time.Sleep(15 * time.Second)
			s.WaitHealthy(recoveryTimeout)
		}
		requireIncrement("permanent", 1, nil)
		s.applyOpaqueIDPolicy("72h")
		requireIncrement("retained", 1, nil)
		s.applyOpaqueIDPolicy(wire.OpaqueIDsRejected)
		requireIncrement("rejected", 0, client.ErrInvalidArgument)
		requireIncrement("retained", 1, nil)
		s.incrementOn(s.StorageNames()...)

		s.applyOpaqueIDPolicy(wire.OpaqueIDsPermanent)
		setClocks(71 * time.Hour)
		requireIncrement("retained", 0, client.ErrResultExpired)
		s.RestartWithEmptyDisk("s1")
		setClocks(80 * time.Hour)
		s.CompareChecksums()
		requireIncrement("retained", 2, nil)
		requireIncrement("permanent", 0, client.ErrResultExpired)
		requireIncrement("rejected", 1, nil)
		s.CompareChecksums()
	})
}

func TestColdReadOfOneWriteDelaysNoOther(t *testing.T) {
	const readLatency = 15 * time.Millisecond
	runScenario(t, sim.Options{ShardCount: 1}, func(t *testing.T, s *scenario) {
		s.putValues(200, 16<<10, 10*time.Millisecond)
		time.Sleep(15 * time.Second)
		keys := slices.Collect(maps.Keys(s.acknowledged))
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetReadLatency(readLatency)
			defer s.DiskFaults(name).SetReadLatency(0)
		}
		var coldCount int
		var slowestCold, slowestPut time.Duration
		stop := s.startLoop(50*time.Millisecond, func() {
			startedAt := time.Now()
			coldCount++
			_, err := s.kv.Put(t.Context(), keys[coldCount%len(keys)], nil, client.IfAbsent(), client.WithRequestID(fmt.Sprint("id-", coldCount)))
			if slowestCold = max(slowestCold, time.Since(startedAt)); !errors.Is(err, client.ErrConditionFailed) {
				t.Errorf("error=%v, expected a failed condition", err)
			}
		})
		for range 500 {
			startedAt := time.Now()
			_, err := s.kv.Put(t.Context(), client.Key{Partition: "other"}, []byte("value"))
			s.requireNoError(err)
			slowestPut = max(slowestPut, time.Since(startedAt))
		}
		if stop(); slowestCold < readLatency || slowestPut >= readLatency {
			t.Errorf("slowest_put=%s and slowest_conditional_put=%s, expected only the latter to wait for a read of %s",
				slowestPut, slowestCold, readLatency)
		}
	}, disableController)
}
