package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// listCommittedRows returns the keys and versions of a partition, in the order of a scan.
func (f *fixture) listCommittedRows(rows *view, partitionKey string, reverse bool) (listed []string) {
	_, err := rows.openIterator()
	requireNoError(f.t, err)
	prefix := testNamespace.locatePartition([]byte(partitionKey)).encodeRowKey(nil)
	rows.cursor.start(prefix, layout.GetPrefixEnd(prefix), reverse, unlimitedKeyCount)
	defer rows.cursor.stop()
	for {
		position, err := rows.cursor.readNext()
		if requireNoError(f.t, err); position.state != cursorAtRow {
			return listed
		}
		listed = append(listed, fmt.Sprintf("%x=%d", position.key, position.row.Version))
	}
}

func TestPartitionFilterChangesNoScanAndSavesBlocks(t *testing.T) {
	const partitionCount = 600
	random, f := rand.New(rand.NewPCG(1, 0)), newVersionedFixture(t, wire.MaxEntryVersion)
	for round := range 5 {
		for range []int{1500, 100, 100, 100, 100}[round] {
			partitionKey, rowCount := formatPartitionKey(random.IntN(partitionCount)), 1+random.IntN(4)
			if random.IntN(200) == 0 {
				rowCount = 2 * maxPointDeletions
			}
			f.apply(generateOperations(rowCount, func(int) *wire.Operation {
				switch sortKey := formatSortKey(random.IntN(4 * rowCount)); {
				case random.IntN(8) == 0:
					return newOperation(wire.OpDelete, partitionKey, sortKey)
				case rowCount == 1 && random.IntN(4) == 0:
					return newOperation(wire.OpDeleteRange, partitionKey, "")
				default:
					return newPut(partitionKey, sortKey, generateText(random, random.IntN(600)))
				}
			})...)
		}
		if requireNoError(t, f.store.Flush()); round == 0 {
			f.compactAllTables()
		}
	}
	plain, filtered := view{db: f.store.db}, view{db: f.store.db, cursor: storedCursor{skipsOtherHashes: true}}
	for range 2 * partitionCount {
		partitionKey, reverse := formatPartitionKey(random.IntN(partitionCount+50)), random.IntN(2) == 0
		for range 1 + random.IntN(2) {
			expected := f.listCommittedRows(&plain, partitionKey, reverse)
			if actual := f.listCommittedRows(&filtered, partitionKey, reverse); fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Fatalf("partition_key=%s reverse=%t: rows=%v, expected %v", partitionKey, reverse, actual, expected)
			}
		}
	}
	// Compactions vary the number of levels, but a partition without rows needs no block of any.
	plain.cursor.iterator.ResetStats()
	filtered.cursor.filtered.iterator.ResetStats()
	for index := range partitionCount {
		f.listCommittedRows(&plain, formatPartitionKey(partitionCount+index), false)
		f.listCommittedRows(&filtered, formatPartitionKey(partitionCount+index), false)
	}
	plainBytes := plain.cursor.iterator.Stats().InternalStats.BlockBytes
	filteredBytes := filtered.cursor.filtered.iterator.Stats().InternalStats.BlockBytes
	if requireNoError(t, filtered.closeIterator(plain.closeIterator(nil))); filteredBytes > plainBytes/2 {
		t.Errorf("block_bytes=%d, expected at most half of the %d without the filter", filteredBytes, plainBytes)
	}
}
