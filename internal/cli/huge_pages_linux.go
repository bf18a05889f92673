package cli

import (
	"runtime"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// maxPrefaultBytes covers the addresses at which the memtables are allocated.
	maxPrefaultBytes = 1 << 30
	// A node is in use once its live heap exceeds this fraction of its budget. An idle one stays small.
	inUseHeapFraction = 1.0 / 16
	inUseCheckPeriod  = 500 * time.Millisecond
)

// adviseHugePages asks for transparent huge pages on the next heapBytes of the heap. Memtable and cache
// lookups miss the TLB at nearly every step otherwise (journal/cpu-cost.md). The runtime has no such
// setting, but it reuses the lowest free addresses first, and the advice stays with them. The
// allocation touches no page.
func adviseHugePages(heapBytes int64) {
	region := make([]byte, heapBytes)
	// A kernel without huge pages rejects the advice, which changes nothing.
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE)
	address := uintptr(unsafe.Pointer(unsafe.SliceData(region)))
	runtime.GC()
	go prefaultHeap(address, min(heapBytes, maxPrefaultBytes))
}

// prefaultHeap makes a range of the heap resident once the node is in use, at half of one CPU. The runtime
// zeroes a new memtable while Pebble blocks all writes, and in a virtual machine the first write to
// 128 MiB can take 500 ms (journal/pacing.md).
func prefaultHeap(address uintptr, sizeBytes int64) {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for metrics.Read(liveHeap); float64(liveHeap[0].Value.Uint64()) < inUseHeapFraction*float64(sizeBytes); metrics.Read(liveHeap) {
		time.Sleep(inUseCheckPeriod)
	}
	for offset := int64(0); offset+hugePageBytes <= sizeBytes; offset += hugePageBytes {
		startedAt := time.Now()
		// This changes no content, and the runtime never unmaps its heap. Kernels before 5.14 reject it.
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, address+uintptr(offset), hugePageBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
			return
		}
		time.Sleep(time.Since(startedAt))
	}
}
