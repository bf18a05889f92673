package ackstate

import (
	"testing"

	"github.com/kiwave/kvgate/internal/testing/heapmemory"
)

func requireOpen(t *testing.T, memory Memory) *File {
	t.Helper()
	opened, err := Open(memory)
	if err != nil {
		t.Fatal(err)
	}
	return opened
}

func requireRecord(t *testing.T, w *File, shardID, replicaID uint64, expected Record) *Slot {
	t.Helper()
	slot, record := w.ClaimSlot(shardID, replicaID)
	if slot == nil || record != expected {
		t.Fatalf("shard_id=%d replica_id=%d has slot=%p, record=%+v, expected %+v", shardID, replicaID, slot, record, expected)
	}
	return slot
}

func TestNextProcessReadsLastCompleteRecord(t *testing.T) {
	memory := make(heapmemory.Memory, ComputeMemoryBytes(1))
	first := requireOpen(t, memory)
	slot := requireRecord(t, first, 0, 1, Record{})
	for index := range uint64(3) {
		slot.Store(Record{1, 2, 2, index, 5, 6})
	}
	// The process is killed in the middle of the next Store.
	slot.records[slot.current.Load()%2].logIndex.Store(99)

	second := requireOpen(t, memory)
	requireRecord(t, second, 0, 1, Record{1, 2, 2, 2, 5, 6})
	firstID, _ := first.GetIdentity()
	if id, generation := second.GetIdentity(); id != firstID || generation != 2 {
		t.Errorf("id=%x, generation=%d, expected %x and 2", id, generation, firstID)
	}
}

func TestReusedSlotHasNoRecord(t *testing.T) {
	memory := make(heapmemory.Memory, ComputeMemoryBytes(2))
	w := requireOpen(t, memory)
	released, unclaimed := requireRecord(t, w, 1, 1, Record{}), requireRecord(t, w, 2, 1, Record{})
	released.Store(Record{1, 1, 1, 1, 5, 6})
	unclaimed.Store(Record{1, 1, 1, 1, 5, 6})
	if slot, _ := w.ClaimSlot(3, 1); slot != nil {
		t.Fatal("memory for two slots returned a third")
	}
	w.ReleaseSlot(released)
	requireRecord(t, w, 3, 1, Record{})

	// Another replica of shard 2 does not inherit the record, and neither does one that is created after the load.
	w.ReleaseSlot(released)
	w = requireOpen(t, memory)
	requireRecord(t, w, 2, 2, Record{})
	w.ReleaseUnclaimedSlots()
	requireRecord(t, w, 2, 1, Record{})
}

func TestUnknownLayoutGetsNewIdentity(t *testing.T) {
	memory := make(heapmemory.Memory, ComputeMemoryBytes(1))
	first := requireOpen(t, memory)
	requireRecord(t, first, 1, 1, Record{}).Store(Record{1, 1, 1, 1, 5, 6})
	memory[0]++
	second := requireOpen(t, memory)
	requireRecord(t, second, 1, 1, Record{})
	if second.id == first.id {
		t.Errorf("id=%x was kept", second.id)
	}
}
