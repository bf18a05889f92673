package scenario

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	goroutineMetric = "go_goroutines"
	// generatorName is the name and the role of this process, which runs the SDK's clients.
	generatorName = "kvbench"
	// raftLogDirectory is relative to a storage node's data directory.
	raftLogDirectory = "node/log"
	bytesPerMiB      = 1 << 20
)

// processSample is the resource use of one process at the end of a quiet period.
type processSample struct {
	Name       string  `json:"name"`
	Role       string  `json:"role"`
	PID        int     `json:"pid"`
	RSSMiB     float64 `json:"rss_mib"`
	Goroutines float64 `json:"goroutines"`
	// Connections counts the open sockets, listeners included.
	Connections float64 `json:"connections"`
	RaftLogMiB  float64 `json:"raft_log_mib,omitempty"`
	// DiskMiB includes the data set, which grows by design.
	DiskMiB float64 `json:"disk_mib,omitempty"`
}

// resourceSampler fails if a value is unreadable, because a missing value would pass every limit.
type resourceSampler struct {
	*fleetMonitor
	processes fault.Processes
}

func newResourceSampler(processes fault.Processes) (*resourceSampler, error) {
	monitor, err := newFleetMonitor(processes.Manifest(), nil)
	return &resourceSampler{monitor, processes}, err
}

// sampleProcesses returns the manifest's nodes in order, then this process.
func (s *resourceSampler) sampleProcesses(ctx context.Context) (samples []processSample, err error) {
	for _, node := range s.processes.Manifest().Nodes {
		sample, err := s.sampleNode(ctx, node)
		if err != nil {
			return nil, fmt.Errorf("sample %s: %w", node.Name, err)
		}
		samples = append(samples, sample)
	}
	generator := processSample{Name: generatorName, Role: generatorName, PID: os.Getpid(), Goroutines: float64(runtime.NumGoroutine())}
	err = generator.readProcFiles()
	return append(samples, generator), err
}

func (s *resourceSampler) sampleNode(ctx context.Context, node localcluster.NodeInfo) (sample processSample, err error) {
	sample = processSample{Name: node.Name, Role: node.Role, PID: node.PID}
	if err := sample.readProcFiles(); err != nil {
		return sample, err
	}
	var found bool
	if sample.Goroutines, found = s.scrapeCounter(ctx, node.AdminAddress, goroutineMetric); !found {
		return sample, fmt.Errorf("admin_address=%s did not return %s", node.AdminAddress, goroutineMetric)
	}
	if node.Role != localcluster.RoleStorage {
		return sample, nil
	}
	if sample.RaftLogMiB, err = measureDirectoryMiB(filepath.Join(node.DataDir, raftLogDirectory)); err != nil {
		return sample, err
	}
	sample.DiskMiB, err = measureDirectoryMiB(node.DataDir)
	return sample, err
}

func (s *processSample) readProcFiles() error {
	process, err := procfs.NewProc(s.PID)
	if err != nil {
		return err
	}
	stat, statErr := process.Stat()
	targets, err := process.FileDescriptorTargets()
	s.RSSMiB = float64(stat.ResidentMemory()) / bytesPerMiB
	for _, target := range targets {
		if strings.HasPrefix(target, "socket:") {
			s.Connections++
		}
	}
	return errors.Join(statErr, err)
}

// measureDirectoryMiB skips the files that are deleted meanwhile.
func measureDirectoryMiB(directory string) (sizeMiB float64, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				sizeMiB += float64(info.Size()) / bytesPerMiB
			}
		}
		if errors.Is(err, fs.ErrNotExist) && path != directory {
			return nil
		}
		return err
	})
	return sizeMiB, err
}
