package usage

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// StoredReport has the stored bytes of each namespace.
type StoredReport struct {
	// Gaps says why the sums are not complete. It is empty if they are.
	Gaps []string
	// OldestAge is that of the oldest measurement of a shard.
	OldestAge time.Duration
	// Namespaces is in descending order of size.
	Namespaces []NamespaceSize
}

// A NamespaceSize is the size of the keys and values of a namespace's live rows.
type NamespaceSize struct {
	Namespace   string `json:"namespace"`
	StoredBytes uint64 `json:"stored_bytes"`
}

// MeasureHashShare returns the total length of ranges as a fraction of all hashes.
func MeasureHashShare(ranges []*wire.HashRange) (share float64) {
	for _, hashRange := range ranges {
		share += float64(hashRange.Last-hashRange.First) / math.MaxUint64
	}
	return share
}

// SumStoredBytes adds up the measurements of the storage nodes.
func (a *Answers) SumStoredBytes() StoredReport {
	report, bytesByName := StoredReport{Namespaces: []NamespaceSize{}}, map[string]uint64{}
	var ranges []*wire.HashRange
	var failures []string
	for _, node := range a.Nodes {
		if node.Err != nil {
			failures = append(failures, fmt.Sprintf("storage node %s did not answer: %v", node.Name, node.Err))
			continue
		}
		stored := node.Response.Stored
		ranges = append(ranges, stored.MeasuredRanges...)
		report.OldestAge = max(report.OldestAge, convertMilliseconds(stored.AgeMs))
		for name, sizeBytes := range stored.NamespaceBytes {
			bytesByName[name] += sizeBytes
		}
	}
	for name, sizeBytes := range bytesByName {
		report.Namespaces = append(report.Namespaces, NamespaceSize{name, sizeBytes})
	}
	slices.SortFunc(report.Namespaces, func(left, right NamespaceSize) int {
		return cmp.Or(cmp.Compare(right.StoredBytes, left.StoredBytes), cmp.Compare(left.Namespace, right.Namespace))
	})
	slices.SortFunc(ranges, func(left, right *wire.HashRange) int { return cmp.Compare(left.First, right.First) })
	hasHole, hasOverlap, lastHash := false, false, wire.MetadataHash
	for _, hashRange := range ranges {
		hasOverlap = hasOverlap || hashRange.First <= lastHash
		hasHole = hasHole || hashRange.First-1 > lastHash
		lastHash = max(lastHash, hashRange.Last)
	}
	if hasHole || lastHash != math.MaxUint64 {
		const format = "only %.1f%% of the shards' hashes are measured; a shard is measured again after a restart, a move or a split"
		report.Gaps = failures
		report.Gaps = append(report.Gaps, fmt.Sprintf(format, math.Floor(1000*min(MeasureHashShare(ranges), 0.999))/10))
	}
	if hasOverlap {
		report.Gaps = append(report.Gaps, "two storage nodes have measured one shard, which is being moved or split")
	}
	return report
}

func convertMilliseconds(milliseconds uint64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
