package scenario

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime/pprof"

	"github.com/prometheus/procfs"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// cpuTimes holds user plus system CPU seconds by PID. It omits processes that cannot be read.
type cpuTimes map[int]float64

func readCPUTimes(pids []int) cpuTimes {
	times := cpuTimes{}
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		if stat, err := process.Stat(); err == nil {
			times[pid] = stat.CPUTime()
		}
	}
	return times
}

// sumSince returns the CPU seconds that pids used since earlier. It returns NaN if one of them is
// no longer readable, because a partial sum would understate the cost.
func (t cpuTimes) sumSince(earlier cpuTimes, pids []int) (seconds float64) {
	for _, pid := range pids {
		current, exists := t[pid]
		if !exists {
			return math.NaN()
		}
		seconds += current - earlier[pid]
	}
	return seconds
}

// startCPUProfile profiles this process into path. An empty path disables it.
func startCPUProfile(path string) (stop func() error, err error) {
	if path == "" {
		return func() error { return nil }, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return file.Close()
	}, nil
}

// checkDataSize refuses a workload that must exceed the storage nodes' memory but does not.
func checkDataSize(spec *Spec) error {
	ratio := spec.Workload.MinDataToMemoryRatio
	if ratio == 0 || spec.Cluster.EvictTablesEvery > 0 {
		return nil
	}
	memoryMiB := spec.Cluster.StorageMemoryMiB
	if memoryMiB == 0 {
		var err error
		if memoryMiB, err = readMachineMemoryMiB(); err != nil {
			return fmt.Errorf("set cluster.storage_memory_mib; the machine's memory is unknown: %w", err)
		}
	}
	if dataMiB := spec.Workload.EstimateDataBytes() >> 20; float64(dataMiB) < ratio*float64(memoryMiB) {
		return fmt.Errorf("users=%d give %d MiB of data, less than min_data_to_memory_ratio=%v times %d MiB of memory: "+
			"raise users, or limit the storage nodes' memory and set cluster.storage_memory_mib",
			spec.Workload.Users, dataMiB, ratio, memoryMiB)
	}
	return nil
}

func readMachineMemoryMiB() (int64, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	info, err := filesystem.Meminfo()
	if err != nil {
		return 0, err
	}
	if info.MemTotalBytes == nil {
		return 0, errors.New("/proc/meminfo has no MemTotal")
	}
	return int64(*info.MemTotalBytes >> 20), nil
}

// processUsage counts from the start of a process. Reads and writes are those that reach the disk.
type processUsage struct {
	cpuSeconds, readBytes, writtenBytes, peakResidentBytes float64
}

// readMeanUsage returns NaN for every figure if a process cannot be read.
func readMeanUsage(nodes []localcluster.NodeInfo) (mean processUsage) {
	share := 1 / float64(len(nodes))
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID)
		stat, statErr := process.Stat()
		counters, countersErr := process.IO()
		status, statusErr := process.NewStatus()
		if errors.Join(err, statErr, countersErr, statusErr) != nil {
			return processUsage{math.NaN(), math.NaN(), math.NaN(), math.NaN()}
		}
		mean.cpuSeconds += share * stat.CPUTime()
		mean.readBytes += share * float64(counters.ReadBytes)
		mean.writtenBytes += share * float64(counters.WriteBytes)
		mean.peakResidentBytes += share * float64(status.VmHWM)
	}
	return mean
}
