package cli

import (
	"bytes"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestPrefaultWaitsForLoadAndKeepsContent(t *testing.T) {
	region, err := unix.Mmap(-1, 0, 4*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(region) })
	if err := unix.Madvise(region[:1], unix.MADV_POPULATE_WRITE); err != nil {
		t.Skipf("the kernel lacks MADV_POPULATE_WRITE: %v", err)
	}
	region[0] = 7
	address, pageStates := uintptr(unsafe.Pointer(&region[0])), make([]byte, len(region)/os.Getpagesize())
	countAbsentPages := func() int {
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, uintptr(len(region)), uintptr(unsafe.Pointer(&pageStates[0]))); errno != 0 {
			t.Fatal(errno)
		}
		return bytes.Count(pageStates, []byte{0})
	}
	prefaulter := heapPrefaulter{address: address, regionBytes: uint64(len(region))}
	prefault := func(usedBytes, releasedBytes uint64) (absentPageCount int) {
		if err := prefaulter.prefault(usedBytes, releasedBytes); err != nil {
			t.Fatal(err)
		}
		return countAbsentPages()
	}
	if absentPageCount := prefault(minPrefaultHeapBytes-1, 0); absentPageCount < len(pageStates)/2 {
		t.Errorf("absent_page_count=%d of %d with an idle heap", absentPageCount, len(pageStates))
	}
	if absentPageCount := prefault(minPrefaultHeapBytes, 0); absentPageCount != 0 || region[0] != 7 {
		t.Fatalf("absent_page_count=%d and first_byte=%d, expected 0 and 7", absentPageCount, region[0])
	}
	if err := unix.Madvise(region[hugePageBytes:], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	if absentPageCount := prefault(minPrefaultHeapBytes, 2*maxReleasedBytes); absentPageCount != 0 {
		t.Fatalf("absent_page_count=%d after a release, expected 0", absentPageCount)
	}
}
