package witness

import (
	"encoding/binary"
	"testing"
)

func TestOpenKeepsRecordsOfFirstLayout(t *testing.T) {
	memory := NewHeapMemory(5)
	words := []uint64{
		0x6b76_7769_746e_0001, 77, 3, 4,
		1, 10, 1, 3, 5, 4, 100, 2, 4, 4, 99,
		2, 20, 2, 2, 6, 6, 199, 3, 7, 6, 200,
		3, 0, 1, 3, 8, 8, 300, 3, 8, 8, 299,
		4, 40, 0, 3, 9, 9, 400, 3, 9, 9, 399,
	}
	if _, err := binary.Encode(memory, binary.NativeEndian, words); err != nil {
		t.Fatal(err)
	}
	for _, expectedGeneration := range []uint64{4, 5} {
		opened, err := Open(memory)
		if err != nil {
			t.Fatal(err)
		}
		if id, generation := opened.GetIdentity(); id != 77 || generation != expectedGeneration {
			t.Errorf("id=%d, generation=%d, expected 77 and %d", id, generation, expectedGeneration)
		}
		for shardID, expected := range map[uint64]Record{
			1: {Generation: 3, Term: 5, LogTerm: 4, LogIndex: 100}, 2: {Generation: 3, Term: 7, LogTerm: 6, LogIndex: 200}, 3: {}, 4: {},
		} {
			if _, record := opened.ClaimSlot(shardID, 10*shardID); record != expected {
				t.Errorf("shard_id=%d: record=%+v, expected %+v", shardID, record, expected)
			}
		}
	}
}
