//go:build cgo

// Configures the C allocator, from which Pebble takes its block cache and memtables
// (journal/off-heap-memory.md).

#include <malloc.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { HUGE_PAGE_BYTES = 2 << 20 };

#ifdef __GLIBC__
// Runs before the Go runtime starts its threads, each of which would otherwise get an arena.
__attribute__((constructor)) static void configure_allocator(void) {
	// An arena reuses only its own free blocks, so every arena can grow to the size of the whole cache.
	mallopt(M_ARENA_MAX, 1);
	// A fixed threshold keeps each memtable in a mapping of its own, which needs no zeroing and
	// returns to the system when it is freed.
	mallopt(M_MMAP_THRESHOLD, HUGE_PAGE_BYTES);
	mallopt(M_TRIM_THRESHOLD, 2 * HUGE_PAGE_BYTES);
}
#endif

void *__real_calloc(size_t count, size_t size);

// The linker's --wrap option routes calloc here. A memtable gets transparent huge pages, because a
// search of its skip list otherwise misses the TLB at nearly every step.
void *__wrap_calloc(size_t count, size_t size) {
	char *memory = __real_calloc(count, size);
	if (memory != NULL && count * size >= HUGE_PAGE_BYTES) {
		size_t page_offset = (uintptr_t)memory % (size_t)getpagesize();
		// A kernel without huge pages rejects the advice, which changes nothing.
		(void)madvise(memory - page_offset, count * size + page_offset, MADV_HUGEPAGE);
	}
	return memory;
}
