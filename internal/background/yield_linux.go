package background

import "golang.org/x/sys/unix"

// yieldCPU lets the kernel run any other thread that waits for this CPU.
func yieldCPU() {
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
}
