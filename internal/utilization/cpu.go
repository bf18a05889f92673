package utilization

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// Below minContendedCPUs, the other users of the machine do not matter.
const minContendedCPUs = 0.02

// cpuUse is in CPUs, which are seconds per second.
type cpuUse struct {
	// used is the process's own. waiting is the time that its threads were runnable without a CPU, and idle the time that
	// nobody used the CPUs on which it may run. Both are 0 if they are unknown.
	used, waiting, idle float64
	// limit is the most that the process may use.
	limit float64
}

// computeBusyRatio returns used over what the process could have got. On shared CPUs that is used plus idle. But the scheduler
// favors a process that needs little, so that one is only as busy as the time for which it runs or waits.
func (u cpuUse) computeBusyRatio() float64 {
	busyRatio := u.used / u.limit
	if u.waiting > 0 && u.used > 0 {
		busyRatio = max(busyRatio, min(u.used/(u.used+u.idle), u.used+u.waiting))
	}
	return min(busyRatio, 1)
}

// A machineReading has cumulative seconds from procfs.
type machineReading struct {
	waitingSeconds, idleSeconds float64
	// quota is the cgroup's limit in CPUs.
	quota float64
}

type cpuMeter struct {
	readAt      time.Time
	processTime time.Duration
	// machine is nil unless it was read at readAt.
	machine *machineReading
}

// measureBusyRatio covers the time since the previous call.
func (m *cpuMeter) measureBusyRatio(now time.Time, processTime time.Duration, cpuCount int) float64 {
	previous, seconds := *m, now.Sub(m.readAt).Seconds()
	*m = cpuMeter{readAt: now, processTime: processTime}
	use := cpuUse{used: (m.processTime - previous.processTime).Seconds() / seconds, limit: float64(cpuCount)}
	if use.used >= minContendedCPUs {
		// Without procfs, the process counts as alone on its CPUs.
		m.machine, _ = readMachine("/", os.Getpid())
	}
	if m.machine != nil {
		use.limit = min(use.limit, m.machine.quota)
	}
	if m.machine != nil && previous.machine != nil {
		// A sum falls when a thread ends or the affinity changes.
		use.waiting = max(m.machine.waitingSeconds-previous.machine.waitingSeconds, 0) / seconds
		use.idle = max(m.machine.idleSeconds-previous.machine.idleSeconds, 0) / seconds
	}
	return use.computeBusyRatio()
}

// readMachine reads proc and sys below rootDirectory.
func readMachine(rootDirectory string, processID int) (*machineReading, error) {
	files, err := procfs.NewFS(filepath.Join(rootDirectory, "proc"))
	if err != nil {
		return nil, err
	}
	process, err := files.Proc(processID)
	if err != nil {
		return nil, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return nil, err
	}
	machine, err := files.Stat()
	if err != nil {
		return nil, err
	}
	reading := &machineReading{quota: readQuota(rootDirectory, process)}
	for _, cpu := range status.CpusAllowedList {
		reading.idleSeconds += machine.CPU[int64(cpu)].Idle + machine.CPU[int64(cpu)].Iowait
	}
	threads, err := files.AllThreads(processID)
	for _, thread := range threads {
		// A thread that has ended adds nothing.
		scheduled, _ := thread.Schedstat()
		reading.waitingSeconds += float64(scheduled.WaitingNanoseconds) / float64(time.Second)
	}
	return reading, err
}

// readQuota returns the CPU limit of the process's cgroup v2, or infinity. GOMAXPROCS rounds that limit up, to at least 2.
func readQuota(rootDirectory string, process procfs.Proc) float64 {
	groups, _ := process.Cgroups()
	for _, group := range groups {
		if group.HierarchyID != 0 {
			continue
		}
		content, _ := os.ReadFile(filepath.Join(rootDirectory, "sys/fs/cgroup", group.Path, "cpu.max"))
		var quotaUs, periodUs float64
		if _, err := fmt.Sscan(string(content), &quotaUs, &periodUs); err == nil {
			return quotaUs / periodUs
		}
	}
	return math.Inf(1)
}
