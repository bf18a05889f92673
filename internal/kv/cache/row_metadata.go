package cache

import "github.com/kiwave/kvgate/internal/kv/layout"

// A follower serves no reads, so each condition, delete and increment there would take a seek. Those need only a row's
// version, its expiry time and the length of its value, or a short value. So after a few seeks in one partition, a write
// loads that metadata of all its rows (journal/storage-cost.md).
const (
	// maxMetadataValueBytes keeps the value of any counter.
	maxMetadataValueBytes = 24
	// MetadataLoadGetCount sets the limits of such a load, as the number of gets does for one with values.
	MetadataLoadGetCount = MaxGetsPerLoad / 2
	// seeksBeforeMetadataLoad is the number of seeks that cost about as much as the load.
	seeksBeforeMetadataLoad = MinGetsPerLoad - 1
)

// A seekCounter counts the single rows of one partition that were filled since its stripe last filled one of another.
type seekCounter struct {
	// partitionTag has the high bits of the partition's ID.
	partitionTag uint16
	count        uint16
}

// getSeekCounterLocked returns the counter of the stripe of rowKey, and the tag of its partition.
func (c *Shard) getSeekCounterLocked(rowKey []byte) (counter *seekCounter, partitionTag uint16) {
	return &c.seekCounters[layout.GetPartitionHash(rowKey)%cacheStripeCount], uint16(getPartitionID(rowKey) >> 48)
}

// countSeekLocked starts again after a large value, which a load would have to read too.
func (c *Shard) countSeekLocked(rowKey []byte, valueBytes int) {
	counter, tag := c.getSeekCounterLocked(rowKey)
	if counter.partitionTag != tag || valueBytes > MaxValueBytes {
		*counter = seekCounter{partitionTag: tag}
	}
	counter.count = min(counter.count+1, seeksBeforeMetadataLoad)
}

// RowMetadata is a row that may lack its value.
type RowMetadata struct {
	// Row has no value if IsValueOmitted is set.
	Row            layout.Row
	ValueBytes     int
	IsValueOmitted bool
}

// MetadataStatus is the result of a call to GetRowMetadata.
type MetadataStatus int

const (
	// MetadataMissing means that no cached range has the row.
	MetadataMissing MetadataStatus = iota
	// MetadataWorthLoading also means that the caller should load the partition without its values.
	MetadataWorthLoading
	// MetadataFound means that the result is the committed row, absent or not.
	MetadataFound
)

// GetRowMetadata looks up a row among the cached ranges only. One caller with mayLoad gets MetadataWorthLoading per series of seeks.
func (c *Shard) GetRowMetadata(rowKey []byte, mayLoad bool) (metadata RowMetadata, status MetadataStatus) {
	stripe := c.getStripe(rowKey)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.epoch.Load()%2 == 1 {
		return metadata, MetadataMissing
	}
	prefix, sortKey := layout.SplitRowKey(rowKey)
	partition := stripe.findPartitionLocked(prefix)
	if partition == nil {
		if counter, tag := c.getSeekCounterLocked(rowKey); mayLoad && *counter == (seekCounter{tag, seeksBeforeMetadataLoad}) {
			counter.count = 0
			return metadata, MetadataWorthLoading
		}
		return metadata, MetadataMissing
	}
	if !partition.coversSortKey(sortKey) {
		return metadata, MetadataMissing
	}
	partition.markReferenced()
	if found := partition.Rows.findRecordByKey(sortKey); found != nil {
		metadata.IsValueOmitted = !found.decodeRow(&metadata.Row)
		metadata.ValueBytes = found.getValueBytes()
	}
	return metadata, MetadataFound
}
