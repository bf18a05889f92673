package ackstate

// HeapMemory is a Memory for a simulated machine, whose processes share one address space.
type HeapMemory []byte

// NewHeapMemory returns memory for slotCount replicas.
func NewHeapMemory(slotCount int) HeapMemory {
	return make(HeapMemory, headerBytes+slotCount*slotBytes)
}

// GetBytes implements Memory.
func (m HeapMemory) GetBytes() []byte { return m }

// Reserve implements Memory.
func (HeapMemory) Reserve(int) error { return nil }

// Close implements Memory.
func (HeapMemory) Close() error { return nil }
