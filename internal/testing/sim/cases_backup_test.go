package sim_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// A hookedStore calls beforeData, whose error is the result, before each read of a data file.
type hookedStore struct {
	objectstore.Store
	beforeData func() error
}

func (s hookedStore) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if strings.HasPrefix(name, "data/") {
		if err := s.beforeData(); err != nil {
			return nil, err
		}
	}
	return s.Store.Get(ctx, name, maxBytes)
}

func (s *scenario) connectBackup(options backup.Options) *backup.Cluster {
	cluster, err := backup.Connect(s.t.Context(), s.Pool, s.StorageAddresses(), options)
	s.requireNoError(err)
	return cluster
}

func (s *scenario) writeBackup(options backup.Options) objectstore.Store {
	s.t.Helper()
	store, err := objectstore.Open(s.t.TempDir(), "")
	s.requireNoError(err)
	_, err = backup.Create(s.t.Context(), s.connectBackup(options), store, backup.CreateOptions{}, &backup.Progress{})
	s.requireNoError(err)
	return store
}

// writeOtherBackup returns the backup of a new cluster after populate. s then expects that cluster's values.
func (s *scenario) writeOtherBackup(populate func(source *scenario)) objectstore.Store {
	source := &scenario{t: s.t, random: s.random, acknowledged: s.acknowledged}
	source.Cluster = sim.Start(s.t, sim.Options{ShardCount: 1, GatewayCount: 1, ConfigureStorage: useLargeEntries})
	source.kv = source.NewClient("c0")
	populate(source)
	defer source.Crash(source.NodeNames()...)
	return source.writeBackup(backup.Options{})
}

func putSmallValues(source *scenario) { source.putValues(8, 10, 0) }

func (s *scenario) restoreFrom(store objectstore.Store, options backup.RestoreOptions) error {
	reader, err := backup.Open(s.t.Context(), store)
	s.requireNoError(err)
	defer reader.Close()
	_, err = backup.Restore(s.t.Context(), s.connectBackup(backup.Options{}), reader, options, &backup.Progress{})
	if err == nil {
		s.waitForGateways()
	}
	return err
}

// waitForGateways returns once the gateways have the current configuration, as the commands do.
func (s *scenario) waitForGateways() {
	s.t.Helper()
	config, configErr := adminclient.FetchConfig(s.t.Context(), s.Pool, s.StorageAddresses())
	status, statusErr := adminclient.FetchStatus(s.t.Context(), s.Pool, s.StorageAddresses())
	s.requireNoError(errors.Join(configErr, statusErr))
	adminclient.WaitForRevision(s.t.Context(), s.Pool, status.GatewayAddresses, config.Revision)
}

// interruptRestore leaves the restore started on every shard.
func (s *scenario) interruptRestore(store objectstore.Store, options backup.RestoreOptions) {
	options.SkipPrecheck = true
	if err := s.restoreFrom(hookedStore{store, func() error { return context.Canceled }}, options); !errors.Is(err, backup.ErrUnfinished) {
		s.t.Fatalf("error=%v, expected an unfinished restore", err)
	}
}

func TestOverlappingRestoreChangesNothingOnceTheOtherHasFinished(t *testing.T) {
	for _, discards := range []bool{false, true} {
		t.Run(fmt.Sprint("discards=", discards), func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
				first := s.writeOtherBackup(putSmallValues)
				second := first
				if discards {
					second = s.writeOtherBackup(putSmallValues)
				}
				s.interruptRestore(first, backup.RestoreOptions{})
				finishFirstAndDelete := sync.OnceValue(func() error {
					return errors.Join(s.restoreFrom(first, backup.RestoreOptions{}), s.deleteAcknowledgedKeys())
				})
				err := s.restoreFrom(hookedStore{second, finishFirstAndDelete}, backup.RestoreOptions{DiscardUnfinished: discards})
				if !errors.Is(err, backup.ErrConflict) || errors.Is(err, backup.ErrUnfinished) || !discards && !strings.Contains(err.Error(), "already been restored") {
					t.Errorf("error=%v, expected a conflict without locks", err)
				}
				for key := range s.acknowledged {
					if _, err := s.kv.Get(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
						t.Fatalf("a get of a deleted key returned error=%v", err)
					}
				}
			})
		})
	}
}

func TestDiscardedRestoreLeavesNoTokenOrTenant(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		writeBackupOfTenant := func(tenant string) objectstore.Store {
			return s.writeOtherBackup(func(source *scenario) {
				putSmallValues(source)
				_, token := security.NewToken(tenant, []string{"default"}, time.Now().Add(time.Hour))
				config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default"}}, Tenants: []*wire.Tenant{{Name: tenant, Weight: 2}}}
				s.requireNoError(source.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}}))
				s.requireNoError(source.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ChangeAccess{ChangeAccess: &wire.AccessPolicy{Tokens: []*wire.Token{token}}}}))
			})
		}
		staging, production := writeBackupOfTenant("staging"), writeBackupOfTenant("production")
		s.interruptRestore(staging, backup.RestoreOptions{RestoreTokens: true})
		s.requireNoError(s.restoreFrom(production, backup.RestoreOptions{DiscardUnfinished: true, KeepConfig: true}))
		// The state is that of an interruption between the last unlock and the tokens.
		s.requireNoError(s.restoreFrom(production, backup.RestoreOptions{RestoreTokens: true}))
		if err := s.restoreFrom(production, backup.RestoreOptions{RestoreTokens: true}); !errors.Is(err, backup.ErrConflict) {
			t.Errorf("error=%v, expected a conflict", err)
		}
		config, err := s.connectBackup(backup.Options{}).FetchConfig(t.Context())
		if s.requireNoError(err); len(config.Tenants) > 0 || len(config.Access.GetTokens()) != 1 || config.Access.Tokens[0].Tenant != "production" {
			t.Fatalf("config=%v, expected no tenant and the token of production", config)
		}
	})
}

func TestRestoreThatFillsTheDisksCanBeDiscarded(t *testing.T) {
	runScenario(t, sim.Options{OmitsSyncedCopies: true}, func(t *testing.T, s *scenario) {
		large := s.writeOtherBackup(func(source *scenario) { source.putValues(smallDiskBytes/fillValueBytes, fillValueBytes, 0) })
		clear(s.acknowledged)
		small := s.writeOtherBackup(putSmallValues)
		s.interruptRestore(large, backup.RestoreOptions{})
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetFreeBytes(smallReserveBytes * 7 / 8)
		}
		time.Sleep(5 * time.Second)
		if err := s.restoreFrom(large, backup.RestoreOptions{}); err == nil || !strings.Contains(err.Error(), "disks are full") {
			t.Fatalf("error=%v, expected full disks", err)
		}
		// The space returns only after the discard, which precedes the first read of a file.
		freeSpace := func() error {
			for _, name := range s.StorageNames() {
				s.DiskFaults(name).SetFreeBytes(smallDiskBytes)
			}
			return nil
		}
		s.requireNoError(s.restoreFrom(hookedStore{small, freeSpace}, backup.RestoreOptions{DiscardUnfinished: true, SkipPrecheck: true}))
		s.verifyValues()
	}, useSmallDisk)
}

func TestBackupHasTheFormatOfTheClustersEntryVersion(t *testing.T) {
	for entryVersion, expected := range map[uint32]int{wire.EntryVersion1: 1, wire.EntryVersion3: 3, wire.EntryVersion4: 3,
		wire.EntryVersion5: 4} {
		t.Run(fmt.Sprint("entry_version=", entryVersion), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				store := s.writeBackup(backup.Options{})
				// A resumed backup takes the version from the parts that it keeps.
				for range 2 {
					for object, err := range store.List(t.Context(), "") {
						s.requireNoError(err)
						content, err := store.Get(t.Context(), object.Name, math.MaxInt32)
						if s.requireNoError(err); object.Name != "backup.json" && !strings.HasPrefix(string(content), fmt.Sprintf(`{"format_version":%d,`, expected)) {
							t.Errorf("%s starts with %.20s, expected format_version=%d", object.Name, content, expected)
						}
					}
					s.requireNoError(store.Delete(t.Context(), "manifest.json"))
					_, err := backup.Create(t.Context(), s.connectBackup(backup.Options{}), store, backup.CreateOptions{Resume: true},
						&backup.Progress{})
					s.requireNoError(err)
				}
			}, func(_ string, config *node.StorageConfig) { config.MaxEntryVersion = entryVersion })
		})
	}
}

// Release v0.4.0 does not set AcceptsKeyedRecords, and would omit those records.
func TestEarlierReleaseCannotReadPastKeyedRecord(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		putSmallValues(s)
		for _, acceptsRecords := range []bool{true, false} {
			leaderName, opened, response := s.FindLeader(1), &wire.OpenRangeResponse{}, &wire.ReadRangeResponse{}
			request := &wire.OpenRangeRequest{HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}, AcceptsKeyedRecords: acceptsRecords}
			s.requireNoError(s.Call(leaderName, wire.Method_METHOD_OPEN_RANGE, request, opened))
			s.requireNoError(s.Call(leaderName, wire.Method_METHOD_READ_RANGE, &wire.ReadRangeRequest{SnapshotId: opened.SnapshotId, MaxBytes: 1 << 20}, response))
			if isRefused := strings.Contains(response.Failure.GetDetail().GetMessage(), "upgrade"); isRefused == acceptsRecords {
				t.Errorf("accepts_keyed_records=%t has failure=%v, expected a request to upgrade only without it", acceptsRecords, response.Failure)
			}
		}
	}, disableController)
}

func TestSlowBackupKeepsItsSnapshot(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.putValues(20, 64<<10, 0)
		// The first read takes 80 s of the rate.
		s.writeBackup(backup.Options{MaxBytesPerSecond: 13 << 10})
	}, useLargeEntries)
}

func TestAdministrationOfAnotherClusterIsRefused(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		cluster := s.connectBackup(backup.Options{})
		config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default"}, {Name: "foreign"}}}
		err := s.Administer(&wire.ClusterAdminRequest{ClusterId: cluster.ID() ^ 1, Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}})
		current, fetchErr := cluster.FetchConfig(t.Context())
		if s.requireNoError(fetchErr); err == nil || len(current.Namespaces) != 1 {
			t.Fatalf("error=%v and config=%v, expected no change", err, current)
		}
	})
}

func TestRestoreStartsVersionsAtTheClustersClockIfThatIsLater(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		store := s.writeOtherBackup(putSmallValues)
		for _, name := range s.StorageNames() {
			s.SetClockOffset(name, time.Hour)
		}
		time.Sleep(5 * time.Second)
		minVersion := uint64(time.Now().Add(59 * time.Minute).UnixNano())
		s.requireNoError(s.restoreFrom(store, backup.RestoreOptions{}))
		version, err := s.kv.Put(t.Context(), s.getUnusedKey(), nil)
		if s.requireNoError(err); version < minVersion {
			t.Fatalf("version=%d, expected at least %d", version, minVersion)
		}
	})
}

func (s *scenario) deleteAcknowledgedKeys() (err error) {
	for key := range s.acknowledged {
		err = errors.Join(err, s.kv.Delete(s.t.Context(), key))
	}
	return err
}

func TestRestoreDeletesTheTargetsRecordsAndFences(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
		store, key := s.writeBackup(backup.Options{}), s.getUnusedKey()
		requestIDs := []string{"opaque", s.kv.NewRequestID(key.Partition), "fenced"}
		_, err := s.kv.Resolve(t.Context(), "fenced", key.Partition)
		s.requireNoError(err)
		for _, requestID := range requestIDs[:2] {
			_, _, err := s.kv.Increment(t.Context(), key, 10, client.WithRequestID(requestID))
			s.requireNoError(errors.Join(err, s.kv.Delete(t.Context(), key)))
		}
		s.requireNoError(s.restoreFrom(store, backup.RestoreOptions{}))
		for index, requestID := range requestIDs {
			if value, _, err := s.kv.Increment(t.Context(), key, 1, client.WithRequestID(requestID)); err != nil || value != int64(index+1) {
				t.Fatalf("request_id=%q: value=%d and error=%v, expected %d", requestID, value, err, index+1)
			}
		}
		s.CompareChecksums()
	})
}

func TestRestoreReplacesAnEmptiedEarlierOne(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
		monday := s.writeOtherBackup(putSmallValues)
		s.requireNoError(s.restoreFrom(monday, backup.RestoreOptions{}))
		s.requireNoError(s.deleteAcknowledgedKeys())
		clear(s.acknowledged)
		tuesday, key := s.writeOtherBackup(putSmallValues), s.getUnusedKey()
		putKey := func() error { _, err := s.kv.Put(t.Context(), key, nil); return err }
		if err := s.restoreFrom(hookedStore{tuesday, putKey}, backup.RestoreOptions{}); !errors.Is(err, backup.ErrConflict) {
			t.Fatalf("error=%v, expected a conflict with the put", err)
		}
		if err := s.restoreFrom(tuesday, backup.RestoreOptions{}); !errors.Is(err, backup.ErrConflict) {
			t.Fatalf("error=%v, expected a refusal of the client's row", err)
		}
		s.requireNoError(s.kv.Delete(t.Context(), key))
		s.requireNoError(s.restoreFrom(tuesday, backup.RestoreOptions{}))
		s.verifyValues()
	})
}

func TestRestoreRefusesAClusterThatIsNotUpgraded(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		err := s.restoreFrom(s.writeBackup(backup.Options{}), backup.RestoreOptions{})
		_, dropErr := s.connectBackup(backup.Options{}).DropNamespace(t.Context(), "default")
		for _, err := range []error{err, dropErr} {
			if !errors.Is(err, backup.ErrConflict) || !strings.Contains(err.Error(), "upgrade every storage node") {
				t.Errorf("error=%v, expected a request to upgrade", err)
			}
		}
	}, func(_ string, config *node.StorageConfig) { config.MaxEntryVersion = wire.EntryVersion4 })
}

// A release before entry version 5 has locked the whole shard.
func TestRestoreDiscardsTheLockOfAnEarlierRelease(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		store := s.writeOtherBackup(putSmallValues)
		row := &wire.BackupRow{NamespaceId: 1, PartitionKey: []byte("partial"), Version: 1}
		for _, step := range []*wire.RestoreStep{
			{BackupId: 7, Action: &wire.RestoreStep_Lock{Lock: &wire.RestoreLock{}}},
			{BackupId: 7, Action: &wire.RestoreStep_Load{Load: &wire.BackupEntries{Rows: []*wire.BackupRow{row}}}},
		} {
			value, err := step.MarshalVT()
			s.requireNoError(err)
			options := &wire.OperationOptions{HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}}
			if result, err := s.Execute(s.FindLeader(1),
				&wire.Operation{Type: wire.OpRestore, Value: value, Options: options}); err != nil || result.Code != wire.CodeOK {
				t.Fatalf("result=%v, error=%v", result, err)
			}
		}
		if err := s.restoreFrom(store, backup.RestoreOptions{}); !errors.Is(err, backup.ErrConflict) {
			t.Fatalf("error=%v, expected a conflict", err)
		}
		s.requireNoError(s.restoreFrom(store, backup.RestoreOptions{DiscardUnfinished: true}))
		s.verifyValues()
	})
}
