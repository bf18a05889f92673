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
	// maxReleasedBytes is how much the runtime may release before the region is prefaulted again.
	maxReleasedBytes = 16 << 20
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
	// The garbage collector's headroom lies above the cache.
	regionBytes := heapBytes + min(heapBytes/4, maxPrefaultMarginBytes)
	region := make([]byte, regionBytes)
	// A kernel without huge pages rejects the advice, which changes nothing.
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE)
	address := uintptr(unsafe.Pointer(unsafe.SliceData(region)))
	debug.FreeOSMemory()
	go func() {
		prefaulter := heapPrefaulter{address: address, regionBytes: uint64(regionBytes)}
		// Linux before 5.14 lacks the advice.
		for prefaulter.prefault(readHeapBytes()) == nil {
			time.Sleep(prefaultInterval)
		}
	}()
}

// A heapPrefaulter keeps a heap region resident ahead of its use. Pebble zeroes a new memtable while it
// blocks every commit, which takes up to two seconds on a VM whose host maps memory on first use
// (journal/apply-cost.md). The runtime never unmaps the heap, and the advice changes no content.
type heapPrefaulter struct {
	address                    uintptr
	regionBytes, residentBytes uint64
	// minReleasedBytes is the lowest sample since the region's start was last prefaulted.
	minReleasedBytes uint64
}

func (p *heapPrefaulter) prefault(usedBytes, releasedBytes uint64) error {
	if releasedBytes > p.minReleasedBytes+maxReleasedBytes {
		// The runtime has released free pages, such as an old memtable's. It does not do so again until they are reused.
		p.residentBytes, p.minReleasedBytes = 0, releasedBytes
	}
	p.minReleasedBytes = min(p.minReleasedBytes, releasedBytes)
	for ; p.residentBytes+hugePageBytes <= min(p.regionBytes, computePrefaultBytes(usedBytes)); p.residentBytes += hugePageBytes {
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, p.address+uintptr(p.residentBytes), hugePageBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
			return errno
		}
	}
	return nil
}

// readHeapBytes returns the size of the heap, and apart from it the pages that the runtime has released.
func readHeapBytes() (usedBytes, releasedBytes uint64) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	return samples[0].Value.Uint64() + samples[1].Value.Uint64() + samples[2].Value.Uint64(), samples[3].Value.Uint64()
}

func computePrefaultBytes(usedBytes uint64) uint64 {
	if usedBytes < minPrefaultHeapBytes {
		return 0
	}
	return usedBytes + min(2*usedBytes, maxPrefaultMarginBytes)
}
