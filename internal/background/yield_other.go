//go:build !linux

package background

import "runtime"

// yieldCPU lets other goroutines run.
func yieldCPU() { runtime.Gosched() }
