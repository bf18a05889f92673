//go:build !linux

package runtimetuning

type heapRegion struct{}

func mapHeapRegion(int64) *heapRegion { return &heapRegion{} }

func (*heapRegion) setHugePages(bool) bool { return false }

func (*heapRegion) startPrefault() {}
