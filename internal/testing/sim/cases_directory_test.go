package sim_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// requireStopped requires the node to stop within a second, and to keep its data.
func (s *scenario) requireStopped(name string) {
	s.t.Helper()
	time.Sleep(time.Second)
	if err := s.Storage(name).Err(); err == nil || errors.Is(err, storage.ErrRejoin) {
		s.t.Fatalf("node=%s has error=%v, expected it to stop without a quarantine", name, err)
	}
}

func TestNodeStopsWhenItsFilesAreDeleted(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"/node", "/node/log", "/node/state"} {
		t.Run(directory, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				s.putValues(5, 100, 0)
				if err := s.Disk("s0").RemoveAll(sim.DataDirectory + directory); err != nil {
					t.Fatal(err)
				}
				s.requireStopped("s0")
				s.putValues(5, 100, 0)
				s.RestartWithEmptyDisk("s0")
				s.WaitHealthy(recoveryTimeout)
				s.forEachLeader(s.verifyValues)
			})
		})
	}
}

func TestNodeStopsWhenItCannotWriteItsDirectory(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scenario){
		"read_only": func(s *scenario) { s.DiskFaults("s0").FailCreates(syscall.EROFS) },
		"cluster_state_sync": func(s *scenario) {
			s.DiskFaults("s0").SetFailureFilter(func(path string) bool { return strings.Contains(path, "identity") })
			s.DiskFaults("s0").FailSyncs(syscall.EIO)
			s.AddStorage()
			time.Sleep(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
				s.putValues(5, 100, 0)
				injectFault(s)
				s.requireStopped("s0")
				s.Restart("s0")
				s.WaitHealthy(recoveryTimeout)
				s.verifyValues()
			})
		})
	}
}

func TestLackOfFileDescriptorsStopsNoNode(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.DiskFaults("s0").FailCreates(syscall.EMFILE)
		time.Sleep(3 * time.Second)
		if err := s.CheckHealthy(); err != nil || s.requireReport("s0").DiskFull {
			t.Errorf("error=%v, report=%v, expected a healthy node", err, s.requireReport("s0"))
		}
	})
}

func TestDiskWithoutInodesCountsAsFull(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.DiskFaults("s0").FailCreates(syscall.ENOSPC)
		time.Sleep(2 * time.Second)
		s.putValues(5, 100, time.Second)
		if isFull, leaderName := s.requireReport("s0").DiskFull, s.FindLeader(1); !isFull || leaderName == "s0" || s.CheckHealthy() == nil {
			t.Fatalf("disk_full=%t, leader=%s, expected s0 to be a full follower, and the status to show a problem", isFull, leaderName)
		}
		s.DiskFaults("s0").FailCreates(nil)
		s.WaitHealthy(recoveryTimeout)
		s.forEachLeader(s.verifyValues)
	})
}

// sizelessFS reports 0 blocks, as ramfs does.
type sizelessFS struct{ vfs.FS }

func (sizelessFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestFileSystemWithoutSizeServes(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.putValues(200, 16<<10, 25*time.Millisecond)
		s.verifyValues()
	}, func(_ string, config *node.StorageConfig) { config.FS = sizelessFS{config.FS} })
}
