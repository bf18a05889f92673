package sim_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// A compactionGateFS blocks compactions, but not flushes, while isClosed is set.
type compactionGateFS struct {
	vfs.FS
	isClosed *atomic.Bool
}

func (fs compactionGateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	for category == "pebble-compaction" && fs.isClosed.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return fs.FS.Create(name, category)
}

// The compactions of s0 stop. In a bulk load those of its peers fall behind too, a little later.
func TestLeaderWithCompactionBacklogHandsOverOnlyToPeersWithoutOne(t *testing.T) {
	t.Parallel()
	for _, isBulkLoad := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_bulk_load=%v", isBulkLoad), func(t *testing.T) {
			var isLeaderBlocked, arePeersBlocked atomic.Bool
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				defer isLeaderBlocked.Store(false)
				defer arePeersBlocked.Store(false)
				s.TransferLeadership(1, "s0")
				isLeaderBlocked.Store(true)
				s.putValues(12, 16<<10, 10*time.Millisecond)
				arePeersBlocked.Store(isBulkLoad)
				var err error
				for count := 0; err == nil && count < 200; count++ {
					err = s.putValue(s.getUnusedKey(), 16<<10)
					time.Sleep(10 * time.Millisecond)
				}
				if !errors.Is(err, client.ErrRefused) {
					t.Fatalf("the scenario needs write pressure, but a write returned error=%v", err)
				}
				time.Sleep(5 * time.Second)
				if leaderName := s.FindLeader(1); (leaderName == "s0") != isBulkLoad {
					t.Errorf("leader=%s after 5 s of write pressure on s0", leaderName)
				}
				time.Sleep(7 * time.Second)
				if s.FindLeader(1) == "s0" {
					t.Error("leader=s0 after 12 s of write pressure, expected a node without pressure")
				}
			}, disableController, func(name string, config *node.StorageConfig) {
				isClosed := &arePeersBlocked
				if name == "s0" {
					isClosed = &isLeaderBlocked
				}
				config.FS = compactionGateFS{config.FS, isClosed}
			})
		})
	}
}

// A slowReadFS delays each read of a table by latency.
type slowReadFS struct {
	vfs.FS
	latency *atomic.Int64
}

type slowReadFile struct {
	vfs.File
	latency *atomic.Int64
}

func (fs slowReadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !selectTables(name) {
		return file, err
	}
	return slowReadFile{file, fs.latency}, nil
}

func (f slowReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(f.latency.Load()))
	return f.File.ReadAt(buffer, offset)
}

// The node has 2 request workers.
func TestCachedReadDoesNotWaitForDiskReads(t *testing.T) {
	const readLatency, coldKeyCount = 100 * time.Millisecond, 8
	var latency atomic.Int64
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.putValues(coldKeyCount, 16<<10, 10*time.Millisecond)
		coldKeys := slices.Collect(maps.Keys(s.acknowledged))
		// These values displace the first ones from the memtables and the caches.
		s.putValues(48, 16<<10, 10*time.Millisecond)
		time.Sleep(time.Second)
		measureGet := func(partition string) time.Duration {
			startedAt := time.Now()
			if _, err := s.Execute("s0", &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(partition)}); err != nil {
				t.Errorf("the get of partition=%s failed: %v", partition, err)
			}
			return time.Since(startedAt)
		}
		measureGet("cached")

		latency.Store(int64(readLatency))
		defer latency.Store(0)
		var coldGets sync.WaitGroup
		var slowGetCount atomic.Int64
		for _, key := range coldKeys {
			coldGets.Go(func() {
				if measureGet(key.Partition) >= readLatency {
					slowGetCount.Add(1)
				}
			})
		}
		time.Sleep(readLatency / 10)
		if elapsed := measureGet("cached"); elapsed > readLatency/4 {
			t.Errorf("a cached get took %v beside %d disk reads of %v", elapsed, coldKeyCount, readLatency)
		}
		if coldGets.Wait(); slowGetCount.Load() < coldKeyCount/2 {
			t.Errorf("the scenario needs disk reads, but only %d of %d gets waited for one", slowGetCount.Load(), coldKeyCount)
		}
	}, disableController, func(_ string, config *node.StorageConfig) { config.FS = slowReadFS{config.FS, &latency} })
}
