//go:build cgo

// Configures the C allocator, from which Pebble takes its block cache and memtables
// (journal/off-heap-memory.md).

#include <malloc.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum {
	HUGE_PAGE_BYTES = 2 << 20,
	// The heap grows by many huge pages at a time, because the one at its end cannot be used.
	HEAP_GROWTH_BYTES = 8 * HUGE_PAGE_BYTES,
	// A smaller allocation can be the C library's own, in a process that has no block cache.
	MIN_BLOCK_BYTES = 8 << 10,
	// A smaller allocation can be a block with one value, which is filled at once.
	MIN_PREFAULT_BYTES = 4 * HUGE_PAGE_BYTES,
	// The value of sleepRatio in huge_pages_linux.go.
	SLEEP_RATIO = 15,
};

#ifdef __GLIBC__
// Runs before the Go runtime starts its threads, each of which would otherwise get an arena.
__attribute__((constructor)) static void configure_allocator(void) {
	// An arena reuses only its own free blocks, so every arena can grow to the size of the whole cache.
	mallopt(M_ARENA_MAX, 1);
	// A fixed threshold keeps each memtable in a mapping of its own, which needs no zeroing and
	// returns to the system when it is freed.
	mallopt(M_MMAP_THRESHOLD, HUGE_PAGE_BYTES);
	mallopt(M_TRIM_THRESHOLD, 2 * HEAP_GROWTH_BYTES);
	mallopt(M_TOP_PAD, HEAP_GROWTH_BYTES);
}
#endif

void *__real_calloc(size_t count, size_t size);

static void advise_huge_pages(uintptr_t start, uintptr_t end) {
	start -= start % (uintptr_t)getpagesize();
	// A kernel without huge pages rejects the advice, which changes nothing.
	(void)madvise((void *)start, end - start, MADV_HUGEPAGE);
}

struct address_range {
	uintptr_t start, end;
};

// The advice changes no content, so it is harmless after the memory has been freed.
static void *prefault_pages(void *argument) {
	struct address_range *range = argument;
	uintptr_t page = range->start - range->start % HUGE_PAGE_BYTES + HUGE_PAGE_BYTES;
	for (; page + HUGE_PAGE_BYTES <= range->end; page += HUGE_PAGE_BYTES) {
		struct timespec before, after;
		clock_gettime(CLOCK_THREAD_CPUTIME_ID, &before);
		if (madvise((void *)page, HUGE_PAGE_BYTES, MADV_POPULATE_WRITE) != 0) {
			break;
		}
		clock_gettime(CLOCK_THREAD_CPUTIME_ID, &after);
		usleep(SLEEP_RATIO * ((after.tv_sec - before.tv_sec) * 1000000 + (after.tv_nsec - before.tv_nsec) / 1000));
	}
	free(range);
	return NULL;
}

// Does for a memtable, or a new part of the C heap, what heapRegion.prefaultPages does for the Go heap.
static void start_prefault(uintptr_t start, uintptr_t end) {
	struct address_range *range = malloc(sizeof *range);
	if (range == NULL) {
		return;
	}
	*range = (struct address_range){start, end};
	// The thread inherits the mask, and must leave all signals to the Go runtime.
	sigset_t all_signals, previous_signals;
	sigfillset(&all_signals);
	pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
	pthread_t thread;
	if (pthread_create(&thread, NULL, prefault_pages, range) == 0) {
		pthread_detach(thread);
	} else {
		free(range);
	}
	pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
}

// The linker's --wrap option routes calloc here. A memtable gets transparent huge pages, because a
// search of its skip list otherwise misses the TLB at nearly every step. So does each new part of the
// heap, because a read into a growing block cache otherwise spends most of its time in page faults.
void *__wrap_calloc(size_t count, size_t size) {
	static atomic_uintptr_t advised_heap_end;
	void *memory = __real_calloc(count, size);
	if (memory == NULL || count * size < MIN_BLOCK_BYTES) {
		return memory;
	}
	uintptr_t start = (uintptr_t)memory, heap_end = (uintptr_t)sbrk(0);
	if (count * size >= HUGE_PAGE_BYTES) {
		advise_huge_pages(start, start + count * size);
		if (count * size >= MIN_PREFAULT_BYTES) {
			start_prefault(start, start + count * size);
		}
	} else if (start < heap_end) {
		uintptr_t previous_end = atomic_exchange(&advised_heap_end, heap_end);
		if (previous_end != heap_end) {
			advise_huge_pages(start, heap_end);
		}
		// A read would otherwise fault each new page under the allocator's lock. The heap's first part
		// is not prefaulted, because a node with little data never uses it (journal/burst.md).
		if (previous_end != 0 && previous_end < heap_end) {
			start_prefault(previous_end, heap_end);
		}
	}
	return memory;
}
