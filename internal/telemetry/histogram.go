package telemetry

import (
	"math"
	"slices"
	"time"
)

// The buckets are part of the protocol. Bucket i ends at firstBound × 2^(i/bucketsPerDoubling); the
// last one ends above wire.MaxTimeout.
const (
	firstBound         = 32 * time.Microsecond
	bucketsPerDoubling = 4
	bucketCount        = 22 * bucketsPerDoubling
)

// Histogram counts latencies. Unlike quantiles, the histograms of several gateways can be merged.
type Histogram struct {
	counts [bucketCount]uint32
}

func findBucket(latency time.Duration) int {
	index := int(math.Ceil(bucketsPerDoubling * math.Log2(float64(max(latency, firstBound))/float64(firstBound))))
	return min(index, bucketCount-1)
}

func getBucketBound(index int) time.Duration {
	return time.Duration(float64(firstBound) * math.Exp2(float64(index)/bucketsPerDoubling))
}

func (h *Histogram) observe(latency time.Duration) {
	h.counts[findBucket(latency)]++
}

func (h *Histogram) listCounts() []uint32 {
	counts := h.counts[:]
	for len(counts) > 0 && counts[len(counts)-1] == 0 {
		counts = counts[:len(counts)-1]
	}
	return slices.Clone(counts)
}

// Merge adds the latency_counts of a report.
func (h *Histogram) Merge(counts []uint32) {
	for index, count := range counts {
		h.counts[min(index, bucketCount-1)] += count
	}
}

// Add adds the counts of other.
func (h *Histogram) Add(other *Histogram) {
	h.Merge(other.counts[:])
}

// FindQuantile returns an upper bound of the quantile, at most 19% above it, or 0 if h is empty.
func (h *Histogram) FindQuantile(quantile float64) time.Duration {
	var totalCount, cumulativeCount float64
	for _, count := range h.counts {
		totalCount += float64(count)
	}
	for index, count := range h.counts {
		if cumulativeCount += float64(count); count > 0 && cumulativeCount >= quantile*totalCount {
			return getBucketBound(index)
		}
	}
	return 0
}
