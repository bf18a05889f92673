package sim_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// failoverTimeout is the detection of a disk fault plus a few election timeouts.
const failoverTimeout = diskStallTimeout + 4*peerTimeout

// blockingHandler blocks its callers while unblocked holds an open channel.
type blockingHandler struct {
	slog.Handler
	unblocked *atomic.Pointer[chan struct{}]
}

func (h blockingHandler) Handle(ctx context.Context, record slog.Record) error {
	if unblocked := h.unblocked.Load(); unblocked != nil && record.Level >= slog.LevelInfo {
		<-*unblocked
	}
	return h.Handler.Handle(ctx, record)
}

func (h blockingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return blockingHandler{h.Handler.WithAttrs(attributes), h.unblocked}
}

func readGauge(t *testing.T, registry *prometheus.Registry, name string) float64 {
	t.Helper()
	families, err := registry.Gather()
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].GetGauge().GetValue()
		}
	}
	t.Fatalf("gauge=%s is missing (error=%v)", name, err)
	return 0
}

// https://github.com/cockroachdb/cockroach/issues/32736
func TestLeaderWithStalledDiskIsReplaced(t *testing.T) {
	t.Parallel()
	for _, blocksLogOutput := range []bool{false, true} {
		t.Run(fmt.Sprintf("blocks_log_output=%t", blocksLogOutput), func(t *testing.T) {
			registry := prometheus.NewRegistry()
			var logUnblocked atomic.Pointer[chan struct{}]
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				lease := client.Key{Partition: "lease"}
				if _, err := s.kv.Put(t.Context(), lease, nil, client.WithTTL(5*time.Minute)); err != nil {
					t.Fatal(err)
				}
				verify := s.startWorkload(500 * time.Millisecond)
				unblocked := make(chan struct{})
				resume := sync.OnceFunc(func() { s.DiskFaults("s0").Resume(); close(unblocked) })
				defer resume()
				if blocksLogOutput {
					logUnblocked.Store(&unblocked)
				}
				s.DiskFaults("s0").Stall()
				requireWritesDuringStall(t, s, registry)
				requireNoLeaderActionAfter(t, s, resume)
				if _, err := s.kv.Get(t.Context(), lease); err != nil {
					t.Errorf("a key with an unexpired TTL: %v", err)
				}
				verify()
				s.verifyValues()
			}, disableController, func(name string, config *node.StorageConfig) {
				if name == "s0" {
					config.Registerer, config.Logger = registry, slog.New(blockingHandler{config.Logger.Handler(), &logUnblocked})
				}
			})
		})
	}
}

func requireWritesDuringStall(t *testing.T, s *scenario, registry *prometheus.Registry) {
	stalledAt := time.Now()
	for time.Since(stalledAt) < failoverTimeout {
		_ = s.putValue(s.getUnusedKey(), 1<<10) // Writes may fail until the failover.
	}
	if elapsed, leaderName := time.Since(stalledAt), s.FindLeader(1); leaderName == "s0" || elapsed > failoverTimeout+peerTimeout {
		t.Fatalf("leader=%s after a stall of %v, expected a failover within %v", leaderName, elapsed, failoverTimeout)
	}
	const pendingBytesGauge, outstandingCallsGauge = "kvgate_storage_log_pending_bytes", "kvgate_storage_outstanding_calls"
	pendingBytes, outstandingCalls := readGauge(t, registry, pendingBytesGauge), readGauge(t, registry, outstandingCallsGauge)
	s.putValues(240, 1<<10, 250*time.Millisecond)
	if current := readGauge(t, registry, pendingBytesGauge); pendingBytes == 0 || current > pendingBytes+4<<10 {
		t.Errorf("%s grew from %v to %v during the stall", pendingBytesGauge, pendingBytes, current)
	}
	if current := readGauge(t, registry, outstandingCallsGauge); current > outstandingCalls {
		t.Errorf("%s grew from %v to %v during the stall", outstandingCallsGauge, outstandingCalls, current)
	}
}

func requireNoLeaderActionAfter(t *testing.T, s *scenario, resume func()) {
	leaderName := s.FindLeader(1)
	term := s.GetReplicas(1)[leaderName].Term
	s.setFilter(func(sent frame) frameAction {
		if sent.from == "s0" && hasRaftMessage(sent, isLeaderMessage) {
			t.Errorf("the resumed node acts as a leader: %v", sent.listPeerMessages())
		}
		return deliverFrame
	})
	defer s.setFilter(nil)
	resume()
	s.putValues(20, 100, 150*time.Millisecond)
	for name, replica := range s.GetReplicas(1) {
		if replica.Term != term || replica.Serving != (name == leaderName) || !replica.CaughtUp {
			t.Errorf("node=%s reports %v, expected it caught up with leader=%s in term=%d", name, replica, leaderName, term)
		}
	}
}

// selectTables limits a disk's latency and stalls to Pebble's tables, which it syncs without a mutex.
func selectTables(path string) bool {
	return strings.Contains(path, "/pebble/") && strings.HasSuffix(path, ".sst")
}

// The Raft log of s0 works, but its state machine cannot flush. Sequential writes take it only to write
// pressure. A burst is admitted before that, and blocks one Raft worker in a write stall.
func TestLeaderWithStalledStateMachineIsReplaced(t *testing.T) {
	t.Parallel()
	const valueBytes = 16 << 10
	for _, burstWriteCount := range []int{0, 4} {
		t.Run(fmt.Sprintf("burst_write_count=%d", burstWriteCount), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				s.DiskFaults("s0").SetDelayFilter(selectTables)
				s.DiskFaults("s0").Stall()
				var burst sync.WaitGroup
				defer burst.Wait()
				for range burstWriteCount {
					put := &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("burst"), Value: make([]byte, 1<<20)}
					burst.Go(func() { _, _ = s.Execute("s0", put) }) // Any outcome is valid.
				}
				time.Sleep(100 * time.Millisecond)
				var failedAt time.Time
				for writtenBytes := 0; writtenBytes < 1<<20; time.Sleep(5 * time.Millisecond) {
					startedAt := time.Now()
					err := s.putValue(s.getUnusedKey(), valueBytes)
					if err == nil {
						writtenBytes += valueBytes
					} else if failedAt = cmp.Or(failedAt, startedAt); time.Since(failedAt) > failoverTimeout {
						t.Fatalf("writes have failed for %v: %v", time.Since(failedAt), err)
					}
				}
				// The controller must not move the leadership back.
				s.putValues(50, 100, 100*time.Millisecond)
				if leaderName := s.FindLeader(1); leaderName == "s0" {
					t.Errorf("leader=%s, expected a node whose state machine works", leaderName)
				}
				s.DiskFaults("s0").Resume()
				s.WaitHealthy(recoveryTimeout)
				s.verifyValues()
				s.CompareChecksums()
			}, func(_ string, config *node.StorageConfig) { config.WorkerCount = 4 })
		})
	}
}

// Each table takes s2 two seconds, so it sustains a small fraction of the write rate.
func TestSlowFollowerCausesNoRefusal(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		slowDown := func(name string, latency time.Duration) {
			s.DiskFaults(name).SetDelayFilter(selectTables)
			s.DiskFaults(name).SetSyncLatency(latency)
		}
		slowDown("s2", 2*time.Second)
		s.putValues(200, 16<<10, 25*time.Millisecond)
		if replicas := s.GetReplicas(1); replicas["s2"].AppliedIndex+100 > replicas["s0"].AppliedIndex {
			t.Fatalf("the scenario needs s2 to lag: %v", replicas)
		}

		// A majority under pressure is an overload, and must cause refusals.
		slowDown("s1", 2*time.Second)
		var err error
		for attempt := 0; err == nil && attempt < 100; attempt++ {
			err = s.putValue(s.getUnusedKey(), 16<<10)
			time.Sleep(25 * time.Millisecond)
		}
		if !errors.Is(err, client.ErrRefused) {
			t.Errorf("with two slow followers a write returned error=%v, expected a refusal", err)
		}
		slowDown("s1", 0)
		slowDown("s2", 0)
		s.WaitUntil(recoveryTimeout, func() error { return s.putValue(s.getUnusedKey(), 100) })
		s.CompareChecksums()
		s.verifyValues()
	}, disableController)
}

// resolvePut requires a final outcome for the putValue of key that returned putErr, and reports whether
// it was applied. An applied value counts as acknowledged from then on.
func (s *scenario) resolvePut(key client.Key, putErr error) bool {
	s.t.Helper()
	failure, _ := errors.AsType[*client.Error](putErr)
	outcome, err := s.kv.Resolve(s.t.Context(), failure.RequestID, key.Partition)
	if err != nil || !outcome.Final {
		s.t.Fatalf("Resolve of key=%v returned outcome=%+v, error=%v, expected a final outcome", key, outcome, err)
	}
	if outcome.Applied {
		s.acknowledged[key] = s.unresolved[key]
	}
	return outcome.Applied
}

// https://github.com/cockroachdb/pebble/issues/3427
func TestFullDisksRefuseWritesAndRecover(t *testing.T) {
	const reserveBytes, valueBytes, interval = 2 << 20, 16 << 10, 25 * time.Millisecond
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.DiskFaults("s0").SetFreeBytes(reserveBytes + 256<<10)
		s.putValues(200, valueBytes, interval)
		if !s.requireReport("s0").DiskFull {
			t.Fatal("the scenario needs s0 to report a full disk")
		}

		s.DiskFaults("s1").SetFreeBytes(reserveBytes + 256<<10)
		s.DiskFaults("s2").SetFreeBytes(reserveBytes + 256<<10)
		var refusedKeys, fencedKeys []client.Key
		hasUnknownOutcome := false
		for range 200 {
			key := s.getUnusedKey()
			switch err := s.putValue(key, valueBytes); {
			case errors.Is(err, client.ErrRefused):
				refusedKeys = append(refusedKeys, key)
			case errors.Is(err, client.ErrOutcomeUnknown) && !hasUnknownOutcome:
				// The leader whose disk fills first hands over, possibly with one write in flight.
				hasUnknownOutcome = true
				if !s.resolvePut(key, err) {
					fencedKeys = append(fencedKeys, key)
				}
			case err != nil:
				t.Fatalf("Put returned error=%v, expected success or a refusal", err)
			}
			if time.Sleep(interval); len(refusedKeys) == 5 {
				break
			}
		}
		if len(refusedKeys) == 0 {
			t.Fatal("no write was refused on three full disks")
		}
		s.verifyValues()
		absentKeys := slices.Concat(refusedKeys, fencedKeys)
		for key := range s.acknowledged {
			if s.unresolved[key] != nil {
				continue // A resolved write has to outlast the recovery.
			}
			if err := s.kv.Delete(t.Context(), key); err != nil {
				t.Fatalf("Delete on full disks: %v", err)
			}
			delete(s.acknowledged, key)
			if absentKeys = append(absentKeys, key); len(absentKeys) == 20 {
				break
			}
		}

		for _, name := range s.StorageNames() {
			if count, err := s.DiskFaults(name).InjectedErrorCount(), s.Storage(name).Err(); count > 0 || err != nil {
				t.Errorf("node=%s got ENOSPC %d times and has error=%v", name, count, err)
			}
			s.DiskFaults(name).SetFreeBytes(-1)
		}
		s.WaitUntil(2*time.Second, func() error { return s.putValue(s.getUnusedKey(), valueBytes) })
		s.WaitHealthy(recoveryTimeout)
		s.CompareChecksums()
		s.verifyValues()
		for _, key := range absentKeys {
			if _, err := s.kv.Get(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("Get of the refused, fenced or deleted key=%v returned error=%v", key, err)
			}
		}
	}, func(_ string, config *node.StorageConfig) {
		config.DiskReserveBytes, config.LogRetainBytes = reserveBytes, 256<<10
	})
}
