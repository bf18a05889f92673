package runtimetuning

import (
	"golang.org/x/sys/unix"

	"github.com/kiwave/kvgate/internal/fdlimit"
)

// growDescriptorTable gives the kernel's table of file descriptors its final size, at 8 bytes for each. The kernel otherwise
// doubles it on demand, and each doubling blocks accept and open for an RCU grace period of 15 to 45 ms, just as a burst
// opens its connections. It blocks for one such period.
func growDescriptorTable() {
	highestDescriptor := min(fdlimit.GetLimit(), fdlimit.FullLimit) - 1
	// After a failure, the table still grows on demand.
	if duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highestDescriptor); err == nil {
		_ = unix.Close(duplicate)
	}
}
