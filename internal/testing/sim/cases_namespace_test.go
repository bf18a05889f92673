package sim_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

var copyOptions = backup.RestoreOptions{Namespace: "default", IntoNamespace: "copy"}

// inNamespace returns a scenario with the same cluster and expected values, whose client uses the namespace with name.
func (s *scenario) inNamespace(name string) *scenario {
	return &scenario{Cluster: s.Cluster, t: s.t, random: s.random, acknowledged: s.acknowledged, kv: s.kv.WithNamespace(name)}
}

func (s *scenario) applyNamespaces(names ...string) error {
	config := &wire.ClusterConfig{}
	for _, name := range names {
		config.Namespaces = append(config.Namespaces, &wire.Namespace{Name: name})
	}
	defer s.waitForGateways()
	return s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}})
}

func (s *scenario) dropNamespace(name string) {
	s.t.Helper()
	_, err := s.connectBackup(backup.Options{}).DropNamespace(s.t.Context(), name)
	s.requireNoError(err)
	s.waitForGateways()
}

func (s *scenario) requireNoNamespace(name string) {
	s.t.Helper()
	if _, err := s.kv.WithNamespace(name).Get(s.t.Context(), s.getUnusedKey()); !errors.Is(err, client.ErrNamespaceNotFound) {
		s.t.Fatalf("a get in namespace=%q has error=%v, expected namespace_not_found", name, err)
	}
}

func TestWriteReplayedAfterANamespaceRestoreIsStoredOnce(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 3}, func(t *testing.T, s *scenario) {
		balance, intruder := client.Key{Partition: "user", Sort: "balance"}, client.Key{Partition: "user", Sort: "is_admin"}
		requireIncrement := func(kv *client.Client, requestID string, delta, expected int64) uint64 {
			t.Helper()
			value, version, err := kv.Increment(t.Context(), balance, delta, client.WithRequestID(requestID))
			if err != nil || value != expected {
				t.Fatalf("request_id=%q: value=%d and error=%v, expected %d", requestID, value, err, expected)
			}
			return version
		}
		savedVersion := requireIncrement(s.kv, "deposit", 100, 100)
		store := s.writeBackup(backup.Options{})
		requireIncrement(s.kv, "order", 50, 150)
		lostVersion, err := s.kv.Put(t.Context(), intruder, nil)
		s.requireNoError(errors.Join(err, s.restoreFrom(store, copyOptions)))

		restored := s.kv.WithNamespace("copy")
		if version := requireIncrement(restored, "deposit", 100, 100); version != savedVersion {
			t.Errorf("the retry has version=%d, expected %d", version, savedVersion)
		}
		if version := requireIncrement(restored, "order", 50, 150); version <= lostVersion {
			t.Errorf("the replay has version=%d, expected one above %d", version, lostVersion)
		}
		requireIncrement(restored, "read", 0, 150)
		requireIncrement(s.kv, "read", 0, 150)
		if _, err := restored.Get(t.Context(), intruder); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("a row from after the backup has error=%v", err)
		}
		for _, options := range []backup.RestoreOptions{copyOptions, {Namespace: "default"}} {
			if err := s.restoreFrom(store, options); !errors.Is(err, backup.ErrConflict) {
				t.Errorf("options=%+v: error=%v, expected a conflict", options, err)
			}
		}
	})
}

func TestNamespaceRestoreSurvivesFaultsWhileOthersStayLinearizable(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4, ShardCount: 3}, func(t *testing.T, s *scenario) {
		const valueBytes = 32 << 10
		reader, verify := s.createBackup(valueBytes), s.startWorkload(20*time.Millisecond)
		restoreFor := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := backup.Restore(ctx, s.connectBackup(backup.Options{MaxBytesPerSecond: 4 * valueBytes}), reader, copyOptions,
				&backup.Progress{})
			return err
		}
		if err := restoreFor(5 * time.Second); !errors.Is(err, backup.ErrUnfinished) {
			t.Fatalf("error=%v, expected an unfinished restore", err)
		}
		s.requireNoNamespace("copy")
		if err := s.applyNamespaces("default", "copy"); err == nil || !strings.Contains(err.Error(), "has not finished") {
			t.Errorf("a configuration with the reserved name has error=%v", err)
		}
		outcome := make(chan error, 1)
		go func() { outcome <- restoreFor(time.Hour) }()
		time.Sleep(time.Second)
		s.requireSplit(1)
		crashed := s.FindLeader(2)
		s.Crash(crashed)
		time.Sleep(3 * time.Second)
		s.Restart(crashed)
		drained := s.FindLeader(3)
		s.requireNoError(s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DrainNode{DrainNode: drained}}))
		if len(outcome) > 0 {
			t.Fatal("the restore has ended before the faults")
		}
		s.requireNoError(<-outcome)
		s.waitForGateways()
		s.inNamespace("copy").verifyValues()
		verify()
		s.dropNamespace("copy")
		s.CompareChecksums()
	}, useLargeEntries)
}

func TestDroppedNamespaceServesNothingAndItsNameStartsEmpty(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
		putSmallValues(s)
		s.requireNoError(s.applyNamespaces("default", "kept"))
		kept := &scenario{t: t, random: s.random, acknowledged: map[client.Key][]byte{}, kv: s.kv.WithNamespace("kept")}
		putSmallValues(kept)
		s.Crash("s2")
		s.dropNamespace("default")
		s.requireNoNamespace("default")
		s.Restart("s2")
		// A gateway with an outdated configuration sends these.
		for key := range s.acknowledged {
			for _, operationType := range []wire.OperationType{wire.OpGet, wire.OpPut} {
				result, err := s.Execute(s.FindLeader(s.FindShard(key.Partition)),
					&wire.Operation{Type: operationType, PartitionKey: []byte(key.Partition)})
				if err != nil || result.Code != wire.CodeUnavailable {
					t.Fatalf("type=%v: result=%v and error=%v, expected a refusal", operationType, result, err)
				}
			}
		}
		s.requireNoError(s.applyNamespaces("default", "kept"))
		for key := range s.acknowledged {
			if _, err := s.kv.Get(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
				t.Fatalf("a get in the new namespace has error=%v", err)
			}
		}
		kept.verifyValues()
		s.WaitHealthy(recoveryTimeout)
		s.CompareChecksums()
	})
}

func TestDropEndsARunningRestore(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
		store, options := s.writeOtherBackup(putSmallValues), copyOptions
		options.SkipPrecheck = true
		err := s.restoreFrom(hookedStore{store, func() error { s.dropNamespace("copy"); return nil }}, options)
		if !errors.Is(err, backup.ErrConflict) || !strings.Contains(err.Error(), "discarded") {
			t.Fatalf("error=%v, expected a discarded restore", err)
		}
		s.requireNoNamespace("copy")
		s.requireNoError(s.restoreFrom(store, options))
		s.inNamespace("copy").verifyValues()
	})
}

// A writeHookedStore calls beforeData before each write of a data file.
type writeHookedStore struct {
	objectstore.Store
	beforeData func()
}

func (s writeHookedStore) Put(ctx context.Context, name string, content []byte) error {
	if strings.HasPrefix(name, "data/") {
		s.beforeData()
	}
	return s.Store.Put(ctx, name, content)
}

func TestCopiesHaveNoPartOfANamespaceThatIsPublishedOrDroppedMeanwhile(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 4}, func(t *testing.T, s *scenario) {
		s.putValues(40, 10, 0)
		first := s.writeBackup(backup.Options{})
		s.requireNoError(s.restoreFrom(first, backup.RestoreOptions{IntoNamespace: "dropped"}))
		s.interruptRestore(first, copyOptions)
		store, err := objectstore.Open(t.TempDir(), "")
		s.requireNoError(err)
		change := sync.OnceFunc(func() {
			s.requireNoError(s.restoreFrom(first, copyOptions))
			s.dropNamespace("dropped")
		})
		options := backup.Options{Parallelism: 1}
		_, err = backup.Create(t.Context(), s.connectBackup(options), writeHookedStore{store, change}, backup.CreateOptions{},
			&backup.Progress{})
		s.requireNoError(err)

		s.dropNamespace("default")
		if err := s.exportWhile(func() { s.dropNamespace("copy") }); !errors.Is(err, backup.ErrConflict) {
			t.Errorf("an export of a namespace that is dropped meanwhile has error=%v", err)
		}
		s.requireNoError(s.restoreFrom(store, backup.RestoreOptions{}))
		s.verifyValues()
		config, err := s.connectBackup(options).FetchConfig(t.Context())
		if s.requireNoError(err); len(config.Namespaces) != 1 {
			t.Fatalf("namespaces=%v, expected only default", config.Namespaces)
		}
	})
}

type hookedWriter func()

func (w hookedWriter) Write(content []byte) (int, error) {
	w()
	return io.Discard.Write(content)
}

// exportWhile calls change at the first output of an export.
func (s *scenario) exportWhile(change func()) error {
	return jsonl.Export(s.t.Context(), s.connectBackup(backup.Options{Parallelism: 1}), "", hookedWriter(sync.OnceFunc(change)),
		&backup.Progress{})
}

func TestWorkersInAnyOrderMakeOneBackupAndOneRestore(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 5}, func(t *testing.T, s *scenario) {
		s.putValues(60, 10, 0)
		store, err := objectstore.Open(t.TempDir(), "")
		s.requireNoError(err)
		// Worker 3 is a duplicate before the end, and worker 1 after it.
		numbers, firstComplete := []int{3, 1, 3, 2, 1}, 3
		for index, number := range numbers {
			if _, err := backup.Open(t.Context(), store); index == firstComplete &&
				!strings.Contains(fmt.Sprint(err), "not finished: [2]") {
				t.Fatalf("error=%v, expected the missing worker", err)
			}
			options := backup.CreateOptions{Worker: backup.Worker{Number: number, Count: 3}}
			result, err := backup.Create(t.Context(), s.connectBackup(backup.Options{}), store, options, &backup.Progress{})
			if s.requireNoError(err); result.IsComplete != (index >= firstComplete) {
				t.Fatalf("backup run %d has is_complete=%t", index, result.IsComplete)
			}
		}
		reader, err := backup.Open(t.Context(), store)
		s.requireNoError(err)
		defer reader.Close()
		for index, number := range numbers {
			if index <= firstComplete {
				s.requireNoNamespace("copy")
			}
			options := copyOptions
			options.Worker = backup.Worker{Number: number, Count: 3}
			result, err := backup.Restore(t.Context(), s.connectBackup(backup.Options{}), reader, options, &backup.Progress{})
			if s.requireNoError(err); result.IsComplete != (index >= firstComplete) {
				t.Fatalf("restore run %d has is_complete=%t", index, result.IsComplete)
			}
		}
		s.waitForGateways()
		s.inNamespace("copy").verifyValues()
	})
}

func TestNamespaceThatHasLostTheEndOfItsRestoreIsNotCopied(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		source, options := s.writeOtherBackup(putSmallValues), copyOptions
		s.addReadyStorage()
		s.TransferLeadership(1, "s1")
		options.SkipPrecheck = true
		// s0 keeps the start of the restore, and gets no later entry of shard 1.
		s.requireNoError(s.restoreFrom(hookedStore{source, func() error {
			time.Sleep(time.Second)
			s.setFilter(func(sent frame) frameAction {
				if sent.to == "s0" && hasRaftMessage(sent, func(message *wire.RaftMessage) bool { return len(message.Entries) > 0 }) {
					return dropFrame
				}
				return deliverFrame
			})
			return nil
		}}, options))
		s.loseAllButLaggingSurvivor()
		store, err := objectstore.Open(t.TempDir(), "")
		s.requireNoError(err)
		_, backupErr := backup.Create(t.Context(), s.connectBackup(backup.Options{}), store, backup.CreateOptions{}, &backup.Progress{})
		for _, err := range []error{backupErr, s.exportWhile(func() {})} {
			if !errors.Is(err, backup.ErrConflict) || !strings.Contains(err.Error(), "repeat that restore") {
				t.Errorf("error=%v, expected a request to repeat the restore", err)
			}
		}
		s.requireNoError(s.restoreFrom(source, options))
		s.inNamespace("copy").verifyValues()
		s.writeBackup(backup.Options{})
	}, disableController, useLargeEntries)
}
