package cache

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// The rows grow and shrink through many rebuilds. A value that a get has returned must never change.
func TestIndexedRowsMatchModel(t *testing.T) {
	rows, random, expected := new(RowList).BuildIndex(), rand.New(rand.NewPCG(1, 2)), map[string]layout.Row{}
	var returned []layout.Row
	for step := range uint64(6000) {
		sortKey, changed := strconv.Itoa(random.IntN(300)), layout.Row{}
		if delete(expected, sortKey); random.IntN(10) < []int{9, 1}[step/1000%2] {
			sizeBytes := []int{0, 10, 300, 3000, MaxValueBytes + 1}[random.IntN(5)]
			changed = layout.Row{Version: step + 1, ExpiresAtMs: step, IsHashExpiry: step%2 == 0, Value: bytes.Repeat([]byte{byte(step + 1)}, sizeBytes)}
			expected[sortKey] = changed
		}
		rows.setRow([]byte(sortKey), changed)

		sortKey = strconv.Itoa(random.IntN(300))
		actual, isKnown := rows.GetRow([]byte(sortKey))
		if latest := expected[sortKey]; isKnown != (len(latest.Value) <= MaxValueBytes) || actual.Version != latest.Version ||
			actual.ExpiresAtMs != latest.ExpiresAtMs || actual.IsHashExpiry != latest.IsHashExpiry || isKnown && !bytes.Equal(actual.Value, latest.Value) {
			t.Fatalf("step=%d: sort_key=%s has is_known=%t and version=%d, expected the row of version=%d", step, sortKey, isKnown, actual.Version, latest.Version)
		}
		returned = append(returned, actual)
		if step%50 == 0 && !slices.Equal(listSortKeys(&rows), slices.Sorted(maps.Keys(expected))) {
			t.Fatalf("step=%d: sort_keys=%v, expected the %d present ones in order", step, listSortKeys(&rows), len(expected))
		}
		if rows.rowCount != len(expected) || rows.chunkBytes > 2*rows.getUsefulBytes() {
			t.Fatalf("step=%d: row_count=%d in chunk_bytes=%d, expected %d in at most %d", step, rows.rowCount, rows.chunkBytes, len(expected), 2*rows.getUsefulBytes())
		}
	}
	for _, row := range returned {
		if bytes.Count(row.Value, []byte{byte(row.Version)}) != len(row.Value) {
			t.Fatalf("the value of version=%d has changed", row.Version)
		}
	}
}

func listSortKeys(rows *IndexedRows) (sortKeys []string) {
	for _, slotIndex := range rows.order {
		if current := rows.getRecord(rows.slots[slotIndex]); !current.isAbsent() {
			sortKeys = append(sortKeys, string(current.getSortKey()))
		}
	}
	return sortKeys
}
