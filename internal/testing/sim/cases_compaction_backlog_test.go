package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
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
				// A backlog that the peers share first sheds new actions. Write pressure follows, since it is never repaid.
				var err error
				shedCount, hasPressure := 0, false
				for count := 0; !hasPressure && count < 5000; count++ {
					err = s.putValue(s.getUnusedKey(), 16<<10)
					if hasPressure = err != nil && strings.Contains(err.Error(), "compaction is behind"); err != nil && !hasPressure {
						shedCount++
					}
					time.Sleep(10 * time.Millisecond)
				}
				if !hasPressure || !errors.Is(err, client.ErrRefused) {
					t.Fatalf("the scenario needs write pressure, but a write returned error=%v", err)
				}
				if (shedCount > 0) != isBulkLoad {
					t.Errorf("shed_count=%d before write pressure, expected shedding only if the peers are behind too", shedCount)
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
