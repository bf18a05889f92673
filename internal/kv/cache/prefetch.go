//go:build amd64 || arm64

package cache

import "unsafe"

// prefetchAddress starts to load the cache line of address, and does not wait for it. A lookup spends most of its
// time in misses of the processor's caches, and those of a request's lookups can overlap (journal/row-cache.md).
//
//go:noescape
func prefetchAddress(address unsafe.Pointer)

func prefetch[T any](value *T) {
	prefetchAddress(unsafe.Pointer(value)) //nolint:gosec // The pointer is not dereferenced.
}
