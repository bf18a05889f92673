//go:build !cgo

package runtimetuning

// HasOffHeapAllocator is false because Pebble allocates on the Go heap in a build without cgo.
const HasOffHeapAllocator = false
