package wire

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
)

// The text of a change cursor is the format version, a checksum and an EncodedChangeCursor, in base64url.
const (
	changeCursorFormatVersion = 0x11
	// MaxChangeCursorBytes exceeds the text of a cursor with two positions in every bucket.
	MaxChangeCursorBytes = 1 << 20
)

// A ChangeCursor is a consumer's position in the change feed of one namespace. The halves of a split inherit their
// parent's counter of versions, so a position needs no shard ID.
type ChangeCursor struct {
	ClusterID   uint64
	NamespaceID uint32
	Namespace   string
	// PartitionKey is empty unless the cursor follows one partition. It then has one position, with that partition's hash.
	PartitionKey []byte
	// Positions are ascending and disjoint.
	Positions []*ChangePosition
	// IsBehind means that the last read has left changes.
	IsBehind bool
}

// AppendPosition adds a position above those of positions, or extends the last one, which the caller must own.
func AppendPosition(positions []*ChangePosition, first, last, version uint64) []*ChangePosition {
	if count := len(positions); count > 0 && positions[count-1].Version == version && positions[count-1].Last+1 == first {
		positions[count-1].Last = last
		return positions
	}
	return append(positions, &ChangePosition{First: first, Last: last, Version: version})
}

// ClipPositions returns copies of the parts of positions from first to last.
func ClipPositions(positions []*ChangePosition, first, last uint64) (clipped []*ChangePosition) {
	start, _ := slices.BinarySearchFunc(positions, first, func(position *ChangePosition, hash uint64) int {
		return cmp.Compare(position.Last, hash)
	})
	for _, position := range positions[start:] {
		if position.First > last {
			break
		}
		clipped = AppendPosition(clipped, max(position.First, first), min(position.Last, last), position.Version)
	}
	return clipped
}

// SortPositions returns the union of positions in ascending order. It fails if two of them overlap.
func SortPositions(positions []*ChangePosition) (sorted []*ChangePosition, err error) {
	byFirst := func(left, right *ChangePosition) int { return cmp.Compare(left.First, right.First) }
	for _, position := range slices.SortedFunc(slices.Values(positions), byFirst) {
		if position.First > position.Last || len(sorted) > 0 && sorted[len(sorted)-1].Last >= position.First {
			return nil, fmt.Errorf("hash=%016x has several positions", position.First)
		}
		sorted = AppendPosition(sorted, position.First, position.Last, position.Version)
	}
	return sorted, nil
}

// Encode returns the cursor's text. Every position must have a version.
func (c *ChangeCursor) Encode() string {
	encoded := &EncodedChangeCursor{
		ClusterId: c.ClusterID, NamespaceId: c.NamespaceID, Namespace: c.Namespace, PartitionKey: c.PartitionKey, IsBehind: c.IsBehind,
	}
	addRun := func(start, version uint64) {
		encoded.RunStarts = append(encoded.RunStarts, bits.Reverse64(start))
		encoded.RunVersions = append(encoded.RunVersions, version)
	}
	for index, position := range c.Positions {
		addRun(position.First, position.Version)
		if position.Last != math.MaxUint64 && (index+1 == len(c.Positions) || c.Positions[index+1].First != position.Last+1) {
			addRun(position.Last+1, 0)
		}
	}
	text := make([]byte, cursorHeaderBytes+encoded.SizeVT())
	_, _ = encoded.MarshalToSizedBufferVT(text[cursorHeaderBytes:]) // It cannot fail.
	text[0] = changeCursorFormatVersion
	binary.BigEndian.PutUint32(text[1:], crc32.ChecksumIEEE(text[cursorHeaderBytes:]))
	return base64.RawURLEncoding.EncodeToString(text)
}

// ParseChangeCursor is the inverse of ChangeCursor.Encode. It is safe for untrusted input.
func ParseChangeCursor(text string) (*ChangeCursor, error) {
	if len(text) > MaxChangeCursorBytes {
		return nil, fmt.Errorf("cursor is %d bytes, the limit is %d", len(text), MaxChangeCursorBytes)
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	encoded := &EncodedChangeCursor{}
	if err == nil && len(data) > cursorHeaderBytes && data[0] == changeCursorFormatVersion &&
		binary.BigEndian.Uint32(data[1:]) == crc32.ChecksumIEEE(data[cursorHeaderBytes:]) &&
		encoded.UnmarshalVT(data[cursorHeaderBytes:]) == nil {
		if cursor := encoded.convertToCursor(); cursor != nil {
			return cursor, nil
		}
	}
	return nil, fmt.Errorf("cursor=%.100q is not a cursor of the change feed, or is damaged", text)
}

// convertToCursor returns nil if x is not valid.
func (x *EncodedChangeCursor) convertToCursor() *ChangeCursor {
	if len(x.RunStarts) != len(x.RunVersions) || len(x.PartitionKey) > MaxKeyBytes || len(x.Namespace) > MaxNameBytes {
		return nil
	}
	cursor := &ChangeCursor{
		ClusterID: x.ClusterId, NamespaceID: x.NamespaceId, Namespace: x.Namespace, PartitionKey: x.PartitionKey, IsBehind: x.IsBehind,
	}
	for index, version := range x.RunVersions {
		first, last := bits.Reverse64(x.RunStarts[index]), uint64(math.MaxUint64)
		if index+1 < len(x.RunStarts) {
			next := bits.Reverse64(x.RunStarts[index+1])
			if next <= first {
				return nil
			}
			last = next - 1
		}
		if first == MetadataHash {
			return nil
		}
		if version != 0 {
			cursor.Positions = AppendPosition(cursor.Positions, first, last, version)
		}
	}
	positions := cursor.Positions
	if len(positions) == 0 || len(x.PartitionKey) > 0 && (len(positions) > 1 || positions[0].First != positions[0].Last) {
		return nil
	}
	return cursor
}

// Split divides the cursor's buckets evenly among partCount cursors. A hash has the same part in every split of the same hashes.
func (c *ChangeCursor) Split(partCount int) ([]*ChangeCursor, error) {
	var buckets []uint64
	for _, position := range c.Positions {
		for bucket := position.First / BucketSize; bucket <= position.Last/BucketSize; bucket++ {
			buckets = append(buckets, bucket)
		}
	}
	if buckets = slices.Compact(buckets); partCount < 1 || partCount > len(buckets) {
		return nil, fmt.Errorf("part_count=%d must be from 1 to %d for this cursor", partCount, len(buckets))
	}
	parts := make([]*ChangeCursor, partCount)
	for index := range parts {
		firstBucket, lastBucket := buckets[index*len(buckets)/partCount], buckets[(index+1)*len(buckets)/partCount-1]
		part := *c
		part.Positions = ClipPositions(c.Positions, firstBucket*BucketSize, lastBucket*BucketSize+(BucketSize-1))
		parts[index] = &part
	}
	return parts, nil
}

// MergeChangeCursors is the inverse of ChangeCursor.Split.
func MergeChangeCursors(parts []*ChangeCursor) (*ChangeCursor, error) {
	if len(parts) == 0 {
		return nil, errors.New("there are no cursors to merge")
	}
	merged := *parts[0]
	merged.Positions = nil
	for index, part := range parts {
		if part.ClusterID != merged.ClusterID || part.NamespaceID != merged.NamespaceID ||
			!bytes.Equal(part.PartitionKey, merged.PartitionKey) {
			return nil, fmt.Errorf("cursors[%d] belongs to another cluster, namespace or partition than cursors[0]", index)
		}
		merged.Positions = append(merged.Positions, part.Positions...)
		merged.IsBehind = merged.IsBehind || part.IsBehind
	}
	var err error
	if merged.Positions, err = SortPositions(merged.Positions); err != nil {
		return nil, fmt.Errorf("the cursors overlap: %w", err)
	}
	return &merged, nil
}

// SelectWorkerShare returns the part of a cursor that GetWorkerRange gives the worker. It fails unless the cursor has all of that.
func SelectWorkerShare(text string, number, count int) (string, error) {
	cursor, err := ParseChangeCursor(text)
	if err != nil {
		return "", err
	}
	share := GetWorkerRange(number, count)
	cursor.Positions = ClipPositions(cursor.Positions, share.First, share.Last)
	nextHash := share.First
	for _, position := range cursor.Positions {
		if position.First == nextHash {
			nextHash = position.Last + 1
		}
	}
	if len(cursor.Positions) == 0 || nextHash != share.Last+1 {
		return "", fmt.Errorf("the cursor does not cover the share of worker=%d/%d", number, count)
	}
	return cursor.Encode(), nil
}

// RewindPartitionCursor returns the cursor of one partition that follows its change with version, for a page that ends there.
func RewindPartitionCursor(text string, version uint64) (string, error) {
	cursor, err := ParseChangeCursor(text)
	if err != nil {
		return "", err
	}
	cursor.Positions[0].Version = version
	cursor.IsBehind = true
	return cursor.Encode(), nil
}
