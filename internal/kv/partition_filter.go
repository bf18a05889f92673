package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// Bloom filters serve only gets, so a scan would read a block from every level, and from every sublevel of level 0. The index
// entry of a block therefore has a one-byte fingerprint of each hash in it, and a scan skips the blocks without its own.
// An empty list means any hash. The name and the fingerprint are part of the on-disk format. See journal/cold-reads.md.
const (
	partitionPropertyName = "kvgate.partitions"
	// maxBlockFingerprints bounds the false positives at an eighth, and keeps an index entry from more than doubling.
	maxBlockFingerprints = 32
)

// getHashFingerprint takes the lowest byte of the hash of a row key, in which neighbors are independent.
func getHashFingerprint(rowKey []byte) byte {
	return rowKey[layout.PositionBytes]
}

// isOneHash reports whether every key from lower up to upper is a row of the same hash.
func isOneHash(lower, upper []byte) bool {
	if len(lower) < rowPrefixBytes || lower[0] != tableRows {
		return false
	}
	hashPrefix := lower[:rowPrefixBytes]
	return bytes.HasPrefix(upper, hashPrefix) || len(upper) <= rowPrefixBytes && bytes.Equal(upper, layout.GetPrefixEnd(hashPrefix))
}

// A partitionCollector computes the property of a table's blocks.
type partitionCollector struct {
	fingerprints []byte
}

func newPartitionCollector() pebble.BlockPropertyCollector { return &partitionCollector{} }

func (*partitionCollector) Name() string { return partitionPropertyName }

func (c *partitionCollector) AddPointKey(key pebble.InternalKey, _ []byte) error {
	count := len(c.fingerprints)
	if len(key.UserKey) < rowPrefixBytes || key.UserKey[0] != tableRows || count > maxBlockFingerprints {
		return nil
	}
	if fingerprint := getHashFingerprint(key.UserKey); count == 0 || c.fingerprints[count-1] != fingerprint {
		c.fingerprints = append(c.fingerprints, fingerprint)
	}
	return nil
}

func (c *partitionCollector) FinishDataBlock(buffer []byte) ([]byte, error) {
	if len(c.fingerprints) <= maxBlockFingerprints {
		buffer = append(buffer, c.fingerprints...)
	}
	c.fingerprints = c.fingerprints[:0]
	return buffer, nil
}

func (*partitionCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (*partitionCollector) AddPrevDataBlockToIndexBlock()                  {}
func (*partitionCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }
func (*partitionCollector) FinishTable(buffer []byte) ([]byte, error)      { return buffer, nil }
func (*partitionCollector) SupportsSuffixReplacement() bool                { return false }

func (*partitionCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// A partitionFilter selects the blocks that may have a hash with its fingerprint.
type partitionFilter byte

func (partitionFilter) Name() string { return partitionPropertyName }

func (f partitionFilter) Intersects(property []byte) (bool, error) {
	return len(property) == 0 || bytes.IndexByte(property, byte(f)) >= 0, nil
}

func (f partitionFilter) SyntheticSuffixIntersects(property, _ []byte) (bool, error) {
	return f.Intersects(property)
}

// A filteredIterator is a clone of a view's iterator for the rows of one fingerprint.
type filteredIterator struct {
	// iterator is nil until the first scan.
	iterator *pebble.Iterator
	// filters has room for the one that Pebble appends.
	filters [2]pebble.BlockPropertyFilter
	// err is that of a failed clone, and view.closeIterator returns it.
	err error
}

// selectIterator returns an iterator with the bounds, which has the same keys within them as c.iterator.
func (c *storedCursor) selectIterator(lower, upper []byte) *pebble.Iterator {
	filtered := &c.filtered
	if !c.skipsOtherHashes || !isOneHash(lower, upper) {
		c.iterator.SetBounds(lower, upper)
		return c.iterator
	}
	filter := partitionFilter(getHashFingerprint(lower))
	if filtered.iterator != nil && filtered.filters[0] == filter {
		filtered.iterator.SetBounds(lower, upper)
		return filtered.iterator
	}
	filtered.filters[0] = filter
	options := pebble.IterOptions{LowerBound: lower, UpperBound: upper, PointKeyFilters: filtered.filters[:1], SkipPoint: c.observeKey}
	if filtered.iterator != nil {
		filtered.iterator.SetOptions(&options)
	} else if filtered.iterator, filtered.err = c.iterator.Clone(pebble.CloneOptions{IterOptions: &options}); filtered.err != nil {
		c.iterator.SetBounds(lower, upper)
		return c.iterator
	}
	return filtered.iterator
}

// closeIterator returns cause, joined with any error of the iterator.
func (f *filteredIterator) closeIterator(cause error) error {
	if f.iterator != nil {
		f.err = f.iterator.Close()
	}
	if f.err != nil {
		cause = errors.Join(cause, f.err)
	}
	*f = filteredIterator{}
	return cause
}
