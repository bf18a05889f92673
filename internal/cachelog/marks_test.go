package cachelog

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// testMarks records the keys that are appended. The shard's limit is minShardKeysPerWindow.
type testMarks struct {
	*Marks
	now      time.Time
	appended []Key
}

func (m *testMarks) acquire(keys ...Key) Claim {
	return m.Acquire(m.now, keys, clusterKeysPerWindow, func(key Key) *Receipt {
		m.appended = append(m.appended, key)
		return NewReceipt()
	})
}

func TestMarkLastsUntilItsLastWriteAndSharesItsInvalidation(t *testing.T) {
	m := &testMarks{Marks: NewMarks()}
	partition := NewPartitionKey(1, []byte("flags"))
	row, other := partition.WithRow([]byte("a")), partition.WithRow([]byte("b"))
	first, second := m.acquire(row), m.acquire(row, row)
	if first[row] != second[row] || len(m.appended) != 1 {
		t.Fatalf("appended=%v, expected one shared invalidation", m.appended)
	}
	first[row].Settle(0, 0)
	third := m.acquire(row)
	if third[row] == first[row] {
		t.Fatal("a write shares an invalidation that has failed")
	}
	for _, claim := range []Claim{first, second, third} {
		if !m.IsMarked(m.now, row) || !m.IsMarked(m.now, partition) || m.IsMarked(m.now, other) {
			t.Fatalf("marks=%v, expected the row and a part of its partition", m.marks)
		}
		m.Release(m.now, claim)
	}
	if len(m.marks)+len(m.rowCounts) > 0 {
		t.Errorf("marks=%v and row_counts=%v after the last release", m.marks, m.rowCounts)
	}
}

func TestBurstHoldsItsPartitionOrShard(t *testing.T) {
	partition := NewPartitionKey(1, []byte("flags"))
	for held, newKey := range map[Key]func(name []byte) Key{
		partition: partition.WithRow,
		ShardKey:  func(name []byte) Key { return NewPartitionKey(1, name).WithRow(nil) },
	} {
		m := &testMarks{Marks: NewMarks()}
		for index := range 10_000 {
			m.now = m.now.Add(time.Millisecond)
			m.Release(m.now, m.acquire(newKey(fmt.Append(nil, index))))
		}
		if len(m.appended) > minShardKeysPerWindow+1 || slices.Index(m.appended, held) != len(m.appended)-1 {
			t.Errorf("held=%v: %d keys are appended, expected only those before the held one", held, len(m.appended))
		}
		if !m.IsMarked(m.now, partition) || m.IsMarked(m.now, NewPartitionKey(2, nil)) != (held == ShardKey) {
			t.Errorf("held=%v: marks=%v during the burst", held, m.marks)
		}
		if m.IsMarked(m.now.Add(holdDuration), partition) {
			t.Errorf("held=%v: marks=%v after the burst", held, m.marks)
		}
	}
}
