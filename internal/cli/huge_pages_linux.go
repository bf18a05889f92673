package cli

import (
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes    = 2 << 20
	prefaultInterval = 250 * time.Millisecond
	// minPrefaultHeapBytes keeps an idle node small.
	minPrefaultHeapBytes = 64 << 20
	// maxPrefaultMarginBytes has room for the largest memtable, beyond holes that are too small for it.
	maxPrefaultMarginBytes = 512 << 20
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
	// The runtime does not release these pages a second time, so they stay resident once prefaulted.
	debug.FreeOSMemory()
	go prefaultHeap(address, uint64(heapBytes), readHeapBytes)
}

// prefaultHeap makes the heap region at address resident ahead of its use, until all of it is. Pebble
// zeroes a new memtable while it blocks every commit, which takes half a second on a VM whose host maps
// memory on first use (journal/apply-cost.md). The runtime never unmaps the heap, and the advice changes
// no content.
func prefaultHeap(address uintptr, regionBytes uint64, readUsedBytes func() uint64) {
	for residentBytes := uint64(0); residentBytes+hugePageBytes <= regionBytes; {
		if residentBytes >= computePrefaultBytes(readUsedBytes()) {
			time.Sleep(prefaultInterval)
			continue
		}
		// Linux before 5.14 lacks this advice.
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, address+uintptr(residentBytes), hugePageBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
			return
		}
		residentBytes += hugePageBytes
	}
}

// readHeapBytes returns the size of the heap, without the pages that the runtime has released.
func readHeapBytes() uint64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	return samples[0].Value.Uint64() + samples[1].Value.Uint64() + samples[2].Value.Uint64()
}

func computePrefaultBytes(usedBytes uint64) uint64 {
	if usedBytes < minPrefaultHeapBytes {
		return 0
	}
	return usedBytes + min(2*usedBytes, maxPrefaultMarginBytes)
}
