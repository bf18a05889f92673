// Package runtimetuning configures the Go runtime and the C allocator for a process's role: garbage
// collection, scheduler slots, the monitor thread, huge pages and the descriptor table. Every setting is
// process-wide, so only a command calls it.
package runtimetuning
