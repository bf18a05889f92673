package cli

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kiwave/kvgate/internal/wire"
)

func applySchedulingExperiments() {
	if wire.IsExperimentEnabled("policy") {
		var priority int32
		if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_BATCH, uintptr(unsafe.Pointer(&priority))); errno != 0 {
			panic(errno)
		}
	}
	if wire.IsExperimentEnabled("timer") {
		if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, 500_000, 0); errno != 0 {
			panic(errno)
		}
	}
}
