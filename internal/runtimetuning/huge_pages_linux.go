package runtimetuning

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages on the next heapBytes of the Go heap. Cache lookups
// miss the TLB at nearly every step otherwise (journal/cpu-cost.md). The runtime has no such setting,
// but it reuses the lowest free addresses first, and the advice stays with them. The allocation touches
// no page.
func adviseHugePages(heapBytes int64) {
	// A kernel without huge pages rejects the advice, which changes nothing.
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
