package sim

import (
	"github.com/kiwave/kvgate/internal/ackstate"
	"github.com/kiwave/kvgate/internal/testing/heapmemory"
)

// maxReplicaCount is the number of replicas for which a machine's witness has room.
const maxReplicaCount = 256

// getWitnessMemory returns the memory of nodeID in the machine's current boot.
func (c *Cluster) getWitnessMemory(m *machine, nodeID uint64) ackstate.Memory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if m.witnesses == nil {
		m.witnesses = map[uint64]heapmemory.Memory{}
	}
	if m.witnesses[nodeID] == nil {
		m.witnesses[nodeID] = make(heapmemory.Memory, ackstate.ComputeMemoryBytes(maxReplicaCount))
	}
	return m.witnesses[nodeID]
}

// MoveDiskToOtherHost crashes a storage node, and makes its next processes run on a machine with other memory.
// The result crashes it again and returns it to the first machine, which has not rebooted.
func (c *Cluster) MoveDiskToOtherHost(name string) (moveBack func()) {
	replaceMemory := func(next map[uint64]heapmemory.Memory) (previous map[uint64]heapmemory.Memory) {
		c.Crash(name)
		c.logger.Info("move disk to another host", "node", name)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		previous, c.machines[name].witnesses = c.machines[name].witnesses, next
		return previous
	}
	first := replaceMemory(nil)
	return func() { replaceMemory(first) }
}
