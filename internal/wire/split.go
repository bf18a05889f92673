package wire

import (
	"cmp"
	"time"
)

// A bucket is a run of hashes that no split divides. A split point is the first hash of a bucket.
const (
	bucketShift = 50
	// BucketSize is the number of hashes in a bucket.
	BucketSize uint64 = 1 << bucketShift
	// BucketCount is also the highest ID of a shard that a bootstrap creates.
	BucketCount = 1 << (64 - bucketShift)
)

// Defaults of ShardLimits. Shards of 8 to 16 GiB hold 40 TB in about 4,096 shards.
const (
	DefaultMaxShardSizeMiB        = 16 << 10
	DefaultMaxShardCallsPerSecond = 10_000
	DefaultLoadWindow             = 10 * time.Minute
)

// GetChildShardID returns the ID of the shard that a split at splitHash creates. A split point is
// used once and a child starts above its parent, so the ID is unique and higher than the parent's
// without an allocator.
func GetChildShardID(splitHash uint64) uint64 {
	return BucketCount + splitHash>>bucketShift
}

// GetSplitHash is the inverse of GetChildShardID. It returns 0 for a shard that a bootstrap created.
func GetSplitHash(shardID uint64) uint64 {
	return (max(shardID, BucketCount) - BucketCount) << bucketShift
}

// IsSplitPoint reports whether the range can be split at hash.
func (x *HashRange) IsSplitPoint(hash uint64) bool {
	return hash%BucketSize == 0 && hash > x.GetFirst() && hash <= x.GetLast()
}

// FindMiddleSplitPoint returns the split point next to the middle of the range, or 0 if the range lies
// within one bucket.
func (x *HashRange) FindMiddleSplitPoint() uint64 {
	firstBucket, lastBucket := x.GetFirst()>>bucketShift, x.GetLast()>>bucketShift
	if firstBucket == lastBucket {
		return 0
	}
	return (firstBucket + lastBucket + 1) / 2 << bucketShift
}

// Supersedes reports whether x proves that other comes from a split that trust-survivors has
// discarded. A child continues its parent's log indexes, so otherwise every descriptor that contains
// the first hash of another shard is older than that shard's.
func (x *ShardDescriptor) Supersedes(other *ShardDescriptor) bool {
	return other != nil && x.GetHashRange().IsSplitPoint(other.HashRange.GetFirst()) && x.IsNewerThan(other)
}

// MaxSizeBytes returns the size above which a shard is split. x may be nil.
func (x *ShardLimits) MaxSizeBytes() uint64 {
	return uint64(cmp.Or(x.GetMaxSizeMib(), DefaultMaxShardSizeMiB)) << 20
}

// MaxCallRate returns the sustained calls per second above which a shard is split. x may be nil.
func (x *ShardLimits) MaxCallRate() float64 {
	return float64(cmp.Or(x.GetMaxCallsPerSecond(), DefaultMaxShardCallsPerSecond))
}

// LoadWindow returns how long a load must last before it counts. x may be nil.
func (x *ShardLimits) LoadWindow() time.Duration {
	return cmp.Or(time.Duration(x.GetLoadWindowMs())*time.Millisecond, DefaultLoadWindow)
}
