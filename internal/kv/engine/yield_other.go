//go:build !linux

package engine

import "runtime"

// yieldCPU lets other goroutines run.
func yieldCPU() { runtime.Gosched() }
