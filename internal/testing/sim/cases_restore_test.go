package sim_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// useLargeEntries saves the thousands of fragments of a load step.
func useLargeEntries(_ string, config *node.StorageConfig) {
	config.MaxEntryBytes, config.LogSegmentBytes, config.LogRetainBytes = 2<<20, 1<<20, 16<<20
}

// createBackup returns a backup of another cluster, whose values s then expects.
func (s *scenario) createBackup(valueBytes int) *backup.Reader {
	source := sim.Start(s.t, sim.Options{ShardCount: 1, GatewayCount: 1, ConfigureStorage: useLargeEntries})
	writer := &scenario{t: s.t, kv: source.NewClient("c0"), random: s.random, acknowledged: s.acknowledged}
	writer.putValues(48, valueBytes, 0)
	store, err := objectstore.Open(s.t.TempDir(), "")
	s.requireNoError(err)
	cluster, err := backup.Connect(s.t.Context(), source.Pool, source.StorageAddresses(), backup.Options{})
	s.requireNoError(err)
	_, err = backup.Create(s.t.Context(), cluster, store, backup.CreateOptions{}, &backup.Progress{})
	s.requireNoError(err)
	source.Crash(source.NodeNames()...)
	reader, err := backup.Open(s.t.Context(), store)
	s.requireNoError(err)
	s.t.Cleanup(reader.Close)
	return reader
}

// restoreBackup takes about 3 s for a backup of createBackup(valueBytes).
func (s *scenario) restoreBackup(reader *backup.Reader, valueBytes int) error {
	cluster, err := backup.Connect(s.t.Context(), s.Pool, s.StorageAddresses(), backup.Options{MaxBytesPerSecond: int64(16 * valueBytes)})
	if err == nil {
		_, err = backup.Restore(s.t.Context(), cluster, reader, backup.RestoreOptions{}, &backup.Progress{})
	}
	return err
}

func (s *scenario) loseAllButLaggingSurvivor() {
	s.CutPower("s1", "s2")
	s.Network.ResetConnections("s0", "s1")
	s.Network.Heal()
	s.setFilter(nil)
	time.Sleep(5 * time.Second)
	_, err := s.trustSurvivors("s1", "s2")
	s.requireNoError(err)
}

// The survivor has the lock and lacks the first load step of a part, whose other steps and mark follow.
func TestRestoreNoticesLoadsThatTrustSurvivorsDiscards(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		const valueBytes = 64 << 10
		reader := s.createBackup(valueBytes)
		s.addReadyStorage()
		s.TransferLeadership(1, "s1")
		outcome := make(chan error, 1)
		go func() { outcome <- s.restoreBackup(reader, valueBytes) }()
		time.Sleep(500 * time.Millisecond)
		s.Partition([]string{"s0"}, []string{"s1", "s2"})
		time.Sleep(2 * time.Second)
		if replicas := s.GetReplicas(1); replicas["s1"].CommitIndex <= replicas["s0"].LastLogIndex {
			t.Fatalf("the scenario needs a committed load that s0 lacks in replicas=%v", replicas)
		}
		s.loseAllButLaggingSurvivor()
		if err := <-outcome; !errors.Is(err, backup.ErrUnfinished) || !strings.Contains(err.Error(), "shard_id=1 has lost entries") {
			t.Fatalf("the restore returned error=%v, expected one that names the shard", err)
		}
		s.requireNoError(s.restoreBackup(reader, valueBytes))
		s.verifyValues()
	}, disableController, useLargeEntries)
}

// Shard 2 keeps its unlock and a client's write, and shard 1 goes back to before or after its lock.
func TestRepeatedRestoreReloadsShardThatLostItsUnlock(t *testing.T) {
	for name, delay := range map[string]time.Duration{"lock is lost": 0, "lock survives": 500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: 2}, func(_ *testing.T, s *scenario) {
				const valueBytes = 100
				reader := s.createBackup(valueBytes)
				s.addReadyStorage()
				s.TransferLeadership(1, "s1")
				s.TransferLeadership(2, "s0")
				time.AfterFunc(delay, func() {
					s.setFilter(func(sent frame) frameAction {
						if sent.to == "s0" && hasRaftMessage(sent, func(message *wire.RaftMessage) bool { return len(message.Entries) > 0 }) {
							return dropFrame
						}
						return deliverFrame
					})
				})
				s.requireNoError(s.restoreBackup(reader, valueBytes))
				var overwritten client.Key
				for key := range s.acknowledged {
					if s.FindShard(key.Partition) == 2 {
						overwritten = key
					}
				}
				s.requireNoError(s.putValue(overwritten, 10))
				s.loseAllButLaggingSurvivor()
				s.requireNoError(s.restoreBackup(reader, valueBytes))
				s.verifyValues()
			}, disableController, useLargeEntries)
		})
	}
}
