package cache

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	cacheLineBytes = 64
	// prefetchedEntryBytes covers the header, the key and a short value. The processor prefetches the rest of a long one.
	prefetchedEntryBytes = 5 * cacheLineBytes
)

func prefetchEntry(entry []byte) {
	for offset := 0; offset < min(len(entry), prefetchedEntryBytes); offset += cacheLineBytes {
		prefetch(&entry[offset])
	}
}

// Buffers is the reusable memory of one user of the cache.
type Buffers struct {
	key, values []byte
}

// encodeKey returns the key of a row in the rowTable.
func (b *Buffers) encodeKey(stripe *cacheStripe, prefix, sortKey []byte) []byte {
	b.key = append(append(binary.BigEndian.AppendUint64(b.key[:0], stripe.generation.Load()), prefix...), sortKey...)
	return b.key
}

// computeRowHash returns the hash of a row in the rowTable.
func computeRowHash(partitionID, sortKeyHash uint64) uint64 {
	return partitionID + sortKeyHash
}

// A Get is one element of a call to Shard.GetRows, which sets the fields after SortKey.
type Get struct {
	SortKey []byte
	// Row may be absent. It is meaningful only if IsHit is set.
	Row   layout.Row
	IsHit bool
	// IsBuffered means that the value is valid only until the Buffers are used again.
	IsBuffered  bool
	sortKeyHash uint64
}

// PrefetchIndex prepares a get, and returns the argument of PrefetchRow. Both are optional.
func (c *Shard) PrefetchIndex(partitionHash uint64, namespaceID uint32, sortKey []byte) (rowHash uint64) {
	prefetch(c.getStripeByHash(partitionHash))
	rowHash = computeRowHash(makePartitionID(partitionHash, namespaceID), xxhash.Sum64(sortKey))
	c.rows.prefetchIndex(rowHash)
	return rowHash
}

// PrefetchRow is the second step in preparing a get. It should follow PrefetchIndex of several.
func (c *Cache) PrefetchRow(rowHash uint64) {
	c.rows.prefetchEntry(rowHash)
}

// GetRows looks up rows of the partition with prefix. The hits are of one moment. After a miss, the
// caller may pass epoch to FillRow with a row from an iterator that it opens afterwards.
func (c *Shard) GetRows(prefix []byte, gets []Get, buffers *Buffers) (epoch uint64) {
	stripe, partitionID := c.getStripe(prefix), getPartitionID(prefix)
	for index := range gets {
		get := &gets[index]
		*get = Get{SortKey: get.SortKey, sortKeyHash: xxhash.Sum64(get.SortKey)}
	}
	if epoch = stripe.epoch.Load(); epoch%2 == 1 {
		return epoch
	}
	if stripe.mayHavePartition(partitionID) {
		stripe.getPartitionRows(prefix, gets)
	}
	if len(gets) > 1 {
		c.prefetchSingleRows(partitionID, gets)
	}
	buffers.values = buffers.values[:0]
	for index := range gets {
		if get := &gets[index]; !get.IsHit {
			c.getSingleRow(buffers.encodeKey(stripe, prefix, get.SortKey), computeRowHash(partitionID, get.sortKeyHash), get, buffers)
		}
	}
	if stripe.epoch.Load() != epoch {
		for index := range gets {
			gets[index].IsHit = false
		}
	}
	return epoch
}

func (s *cacheStripe) getPartitionRows(prefix []byte, gets []Get) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	partition := s.findPartitionLocked(prefix)
	if partition == nil || !partition.IsComplete && partition.Upper == nil {
		return
	}
	rows := &partition.Rows
	for index := range gets {
		prefetch(&rows.slots[rows.getSlotIndex(gets[index].sortKeyHash)])
	}
	for index := range gets {
		rows.prefetchRecord(gets[index].sortKeyHash)
	}
	for index := range gets {
		if get := &gets[index]; partition.coversSortKey(get.SortKey) {
			_, found := rows.findRecord(get.SortKey, get.sortKeyHash)
			get.IsHit = found == nil || found.decodeRow(&get.Row)
			partition.markReferenced()
		}
	}
}

// prefetchSingleRows overlaps the memory accesses of the gets that their partition has not answered.
func (c *Cache) prefetchSingleRows(partitionID uint64, gets []Get) {
	for index := range gets {
		if get := &gets[index]; !get.IsHit {
			c.rows.prefetchIndex(computeRowHash(partitionID, get.sortKeyHash))
		}
	}
	for index := range gets {
		if get := &gets[index]; !get.IsHit {
			c.rows.prefetchEntry(computeRowHash(partitionID, get.sortKeyHash))
		}
	}
}

func (c *Cache) getSingleRow(key []byte, rowHash uint64, get *Get, buffers *Buffers) {
	start := len(buffers.values)
	buffers.values, get.IsHit = c.rows.appendValue(buffers.values, key, rowHash)
	if get.Row = (layout.Row{}); len(buffers.values) > start {
		var err error
		get.Row, err = layout.DecodeRow(buffers.values[start:])
		get.IsHit, get.IsBuffered = err == nil, true
	}
}

// GetRow is GetRows for one row, whose value may be in buffers.
func (c *Shard) GetRow(rowKey []byte, buffers *Buffers) (cached layout.Row, epoch uint64, found bool) {
	prefix, sortKey := layout.SplitRowKey(rowKey)
	gets := [1]Get{{SortKey: sortKey}}
	if epoch = c.GetRows(prefix, gets[:], buffers); !gets[0].IsHit {
		return layout.Row{}, epoch, false
	}
	return gets[0].Row, epoch, true
}

// FillRow stores a row that was read in epoch, unless a commit may have changed it since.
func (c *Shard) FillRow(rowKey []byte, stored layout.Row, epoch uint64, buffers *Buffers) {
	filled := c.locateRow(rowKey, stored)
	filled.stripe.mutex.Lock()
	if filled.stripe.isCurrent(epoch) {
		c.setSingleRow(&filled, true, buffers)
		c.countSeekLocked(rowKey, len(stored.Value))
	}
	filled.stripe.mutex.Unlock()
	c.evictPartitions()
}

// A locatedRow is a row with what the caches need to find it.
type locatedRow struct {
	stripe  *cacheStripe
	key     []byte
	rowHash uint64
	row     layout.Row
}

func (c *Shard) locateRow(rowKey []byte, row layout.Row) locatedRow {
	prefix, sortKey := layout.SplitRowKey(rowKey)
	return locatedRow{c.getStripe(rowKey), rowKey, computeRowHash(getPartitionID(prefix), xxhash.Sum64(sortKey)), row}
}

func (c *Cache) setSingleRow(located *locatedRow, mayAdd bool, buffers *Buffers) {
	if !mayAdd && !c.rows.mayHaveKey(located.rowHash) {
		return
	}
	header := located.row.AppendHeader(make([]byte, 0, layout.MaxRowHeaderBytes))
	c.rows.setValue(buffers.encodeKey(located.stripe, located.key, nil), located.rowHash, header, located.row.Value, mayAdd)
}
