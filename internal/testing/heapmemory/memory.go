// Package heapmemory replaces the shared memory of package ackstate in tests.
package heapmemory

// Memory is an ackstate.Memory for a simulated machine, whose processes share one address space.
type Memory []byte

// GetBytes implements ackstate.Memory.
func (m Memory) GetBytes() []byte { return m }

// Reserve implements ackstate.Memory.
func (Memory) Reserve(int) error { return nil }

// Close implements ackstate.Memory.
func (Memory) Close() error { return nil }
