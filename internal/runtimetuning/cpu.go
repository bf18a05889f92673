package runtimetuning

import (
	"os"
	"runtime"
	"syscall"
	"time"
)

// blockedThreadCount is how many threads of a storage node are usually in a disk call. Such a thread
// keeps its scheduler slot for up to 10 ms, which would leave a CPU idle while requests wait.
const blockedThreadCount = 2

// addSchedulerSlots returns the CPUs that the process may use, and adds scheduler slots for
// blocked threads unless GOMAXPROCS is set.
func addSchedulerSlots() (cpuCount int) {
	cpuCount = runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(cpuCount + blockedThreadCount)
	}
	return cpuCount
}

// ReadProcessCPUTime returns the user and system time of the process so far.
func ReadProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
