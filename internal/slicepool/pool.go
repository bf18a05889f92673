// Package slicepool reuses short slices. Capacities are powers of two, so a slice holds less than
// twice the memory of its length, whatever lengths were requested before.
package slicepool

import (
	"math/bits"
	"sync"
	"unsafe"
)

// maxPooledBytes bounds a pooled slice. Longer ones are rare, and are allocated at their exact length.
const maxPooledBytes = 32 << 10

// Pool holds unused slices of T. The zero value is an empty pool. It is safe for concurrent use.
type Pool[T any] struct {
	// classes[i] holds pointers to arrays of 1<<i elements. A slice header would need an allocation.
	classes [16]sync.Pool
}

// findClass returns the class of a slice of length elements, or -1 if it is not pooled.
func findClass[T any](length int) int {
	var element T
	class := bits.Len(uint(length - 1))
	if length == 0 || max(unsafe.Sizeof(element), 1)<<class > maxPooledBytes {
		return -1
	}
	return class
}

// Get returns a slice of length elements. They are zero unless the pool is used with PutUncleared.
func (p *Pool[T]) Get(length int) []T {
	class := findClass[T](length)
	if class < 0 || disabled {
		return make([]T, length)
	}
	if first, found := p.classes[class].Get().(*T); found {
		return unsafe.Slice(first, 1<<class)[:length]
	}
	return make([]T, length, 1<<class)
}

// Put clears slice and keeps it. Nothing else may refer to its array, and the elements beyond its
// length must be zero.
func (p *Pool[T]) Put(slice []T) {
	if disabled {
		return
	}
	clear(slice)
	p.PutUncleared(slice)
}

// PutUncleared is Put for a pool whose users overwrite all elements.
func (p *Pool[T]) PutUncleared(slice []T) {
	if class := findClass[T](cap(slice)); class >= 0 && cap(slice) == 1<<class && !disabled {
		p.classes[class].Put(unsafe.SliceData(slice))
	}
}
