//go:build cgo

package runtimetuning

// #cgo linux LDFLAGS: -Wl,--wrap=calloc
import "C"

// HasOffHeapAllocator reports whether Pebble keeps its block cache and memtables outside the Go heap,
// where they do not lengthen garbage collections. On Linux, allocator_linux.c configures that allocator.
const HasOffHeapAllocator = true
