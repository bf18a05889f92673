package sim_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// abandonShard loses the voters of a shard, and forgets the values of the data shards that they alone held, which it returns.
func (s *scenario) abandonShard(shardID uint64) (dataShardIDs []uint64) {
	lostNames := slices.Collect(maps.Keys(s.GetReplicas(shardID)))
	shardIDByKey := map[client.Key]uint64{}
	for key := range s.acknowledged {
		shardIDByKey[key] = s.FindShard(key.Partition)
	}
	s.Crash(lostNames...)
	time.Sleep(3 * time.Second)
	_, err := adminclient.TrustSurvivors(s.t.Context(), s.Pool, s.StorageAddresses(), lostNames)
	orphaned, isOrphaned := errors.AsType[*placement.NoSurvivorError](err)
	if !isOrphaned {
		s.t.Fatalf("error=%v, expected shards without a survivor", err)
	}
	_, err = adminclient.TrustSurvivors(s.t.Context(), s.Pool, s.StorageAddresses(), lostNames, orphaned.ShardIDs...)
	s.requireNoError(err)
	maps.DeleteFunc(s.acknowledged, func(key client.Key, _ []byte) bool { return slices.Contains(orphaned.ShardIDs, shardIDByKey[key]) })
	return slices.DeleteFunc(orphaned.ShardIDs, func(shardID uint64) bool { return shardID == wire.MetadataShardID })
}

func TestBackupAndExportCopyWhatSurvivesAbandonedShards(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		shardCount  int
		lostShardID uint64
		// includesDataShard means that a data shard has the same voters as lostShardID.
		includesDataShard bool
	}{{1, wire.MetadataShardID, false}, {5, wire.MetadataShardID, false}, {5, 1, true}, {12, wire.MetadataShardID, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: 6, ShardCount: test.shardCount}, func(t *testing.T, s *scenario) {
				s.putValues(40, 10, 0)
				abandonedIDs := s.abandonShard(test.lostShardID)
				if test.includesDataShard != (len(abandonedIDs) > 0) || len(s.acknowledged) == 0 {
					t.Fatalf("setup: abandoned shard_ids=%v, row_count=%d", abandonedIDs, len(s.acknowledged))
				}
				// A second transfer would wait for a mutex, which stops the simulated clock.
				options := backup.Options{Parallelism: 1, SkipsAbandonedShards: len(abandonedIDs) > 0}
				if options.SkipsAbandonedShards {
					store, err := objectstore.Open(t.TempDir(), "")
					s.requireNoError(err)
					cluster := s.connectBackup(backup.Options{})
					_, backupErr := backup.Create(t.Context(), cluster, store, backup.CreateOptions{}, &backup.Progress{})
					if exportErr := jsonl.Export(t.Context(), cluster, "", io.Discard, &backup.Progress{}); !errors.Is(backupErr, backup.ErrConflict) || !errors.Is(exportErr, backup.ErrConflict) {
						t.Errorf("backup error=%v, export error=%v, expected conflicts", backupErr, exportErr)
					}
				}
				var progress backup.Progress
				s.requireNoError(jsonl.Export(t.Context(), s.connectBackup(options), "", io.Discard, &progress))
				if rowCount := progress.GetStatus().RowCount; rowCount != int64(len(s.acknowledged)) {
					t.Errorf("exported row_count=%d, expected %d", rowCount, len(s.acknowledged))
				}

				store := s.writeBackup(options)
				reader, err := backup.Open(t.Context(), store)
				s.requireNoError(err)
				defer reader.Close()
				if actual := reader.Summary().AbandonedShardIDs; !slices.Equal(actual, abandonedIDs) {
					t.Errorf("abandoned_shard_ids=%v, expected %v", actual, abandonedIDs)
				}
				if err := s.restoreFrom(store, backup.RestoreOptions{}); !errors.Is(err, backup.ErrConflict) {
					t.Errorf("the restore into the same cluster has error=%v, expected a conflict", err)
				}
				s.Crash(s.NodeNames()...)
				target := &scenario{t: t, acknowledged: s.acknowledged, Cluster: sim.Start(t, sim.Options{ShardCount: 2, GatewayCount: 1})}
				target.kv = target.NewClient("c0")
				target.requireNoError(target.restoreFrom(store, backup.RestoreOptions{}))
				target.verifyValues()
			})
		})
	}
}

// The surviving node's cached configuration may be outdated, so the backup must wait for the metadata shard.
func TestBackupWaitsForOutageAtItsStart(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.Crash("s0", "s1")
		if _, err := backup.Connect(t.Context(), s.Pool, s.StorageAddresses(), backup.Options{RetryTimeout: time.Second}); !errors.Is(err, backup.ErrUnavailable) {
			t.Errorf("error=%v, expected an unavailable cluster", err)
		}
		time.AfterFunc(12*time.Second, func() { s.Restart("s0", "s1") })
		s.writeBackup(backup.Options{})
	})
}
