package cli

import (
	"bytes"
	"os"
	"testing"
	"testing/synctest"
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
	synctest.Test(t, func(t *testing.T) {
		sampleCount := 0
		prefaultHeap(address, uint64(len(region)), func() uint64 {
			if sampleCount++; sampleCount > 10 {
				return minPrefaultHeapBytes
			}
			if countAbsentPages() < len(pageStates)/2 {
				t.Errorf("absent_page_count=%d of %d with an idle heap", countAbsentPages(), len(pageStates))
			}
			return minPrefaultHeapBytes - 1
		})
	})
	if absentPageCount := countAbsentPages(); absentPageCount != 0 || region[0] != 7 {
		t.Fatalf("absent_page_count=%d and first_byte=%d, expected 0 and 7", absentPageCount, region[0])
	}
}
