//go:build !linux

package kv

import "runtime"

// yieldCPU lets other goroutines run.
func yieldCPU() { runtime.Gosched() }
