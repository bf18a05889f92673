package dashboard

import (
	"bytes"
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/wire"
)

// A prefix is worth caching if many calls read the same rows, and few write them. A user's own rows are read often too, but each by
// few calls, so a sample rarely has one twice.
const (
	minPrefixShare     = 0.02
	minRepeatedRatio   = 0.25
	maxWritesPerRead   = 0.02
	minPrefixReadCount = 50
	maxListedPrefixes  = 10
	prefixSeparators   = ":/.-_}"
)

type prefixKey struct {
	namespace, prefix string
}

// prefixTraffic has the samples of one prefix. Its rates are calls per second.
type prefixTraffic struct {
	callRate, readRate, writeRate float64
	readHashes                    []uint64
	hasTTL                        bool
}

type suggestedPrefix struct {
	Namespace       string  `json:"namespace"`
	Prefix          string  `json:"prefix"`
	ReadsPerSecond  float64 `json:"reads_per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
	Share           float64 `json:"share"`
}

// cutPrefix returns key through the first separator after its first byte, or all of it.
func cutPrefix(key []byte) string {
	if index := bytes.IndexAny(key[min(len(key), 1):], prefixSeparators); index >= 0 {
		key = key[:index+2]
	}
	return string(key)
}

func getPrefixTraffic(prefixes map[prefixKey]*prefixTraffic, key prefixKey) *prefixTraffic {
	if prefixes[key] == nil {
		prefixes[key] = &prefixTraffic{}
	}
	return prefixes[key]
}

func sumPrefixTraffic(reports []*wire.Telemetry) map[prefixKey]*prefixTraffic {
	prefixes := map[prefixKey]*prefixTraffic{}
	for _, report := range reports {
		for _, sample := range report.GetPartitionSamples() {
			rate := computeRate(report, report.SampledCallCount) / float64(len(report.PartitionSamples))
			traffic := getPrefixTraffic(prefixes, prefixKey{sample.Namespace, cutPrefix(sample.KeyPrefix)})
			traffic.callRate += rate
			switch sample.Kind {
			case wire.CallKind_CALL_KIND_CACHEABLE_READ:
				traffic.readRate += rate
				traffic.readHashes = append(traffic.readHashes, sample.ReadHash)
			case wire.CallKind_CALL_KIND_WRITE:
				traffic.writeRate += rate
			case wire.CallKind_CALL_KIND_WRITE_WITH_TTL:
				traffic.hasTTL = true
			case wire.CallKind_CALL_KIND_OTHER:
			}
		}
	}
	return prefixes
}

// isWorthCaching takes the rate of all calls. It reorders readHashes.
func (p *prefixTraffic) isWorthCaching(totalRate float64) bool {
	readCount := len(p.readHashes)
	if p.hasTTL || readCount < minPrefixReadCount || p.readRate <= minPrefixShare*totalRate || p.writeRate > maxWritesPerRead*p.readRate {
		return false
	}
	slices.Sort(p.readHashes)
	return float64(readCount-len(slices.Compact(p.readHashes))) >= minRepeatedRatio*float64(readCount)
}

// suggestPrefixes returns the most read ones first.
func (t *recentTraffic) suggestPrefixes() []suggestedPrefix {
	sums, totalRate := map[prefixKey]*prefixTraffic{}, 0.0
	for _, round := range t.rounds {
		for key, traffic := range round.prefixes {
			sum := getPrefixTraffic(sums, key)
			sum.readRate += traffic.readRate
			sum.writeRate += traffic.writeRate
			sum.readHashes = append(sum.readHashes, traffic.readHashes...)
			sum.hasTTL = sum.hasTTL || traffic.hasTTL
			totalRate += traffic.callRate
		}
	}
	suggested, roundCount := []suggestedPrefix{}, float64(len(t.rounds))
	for key, sum := range sums {
		// A configuration has only UTF-8.
		if utf8.ValidString(key.prefix) && sum.isWorthCaching(totalRate) {
			suggested = append(suggested, suggestedPrefix{
				Namespace: escapeText(key.namespace), Prefix: escapeText(key.prefix),
				ReadsPerSecond: sum.readRate / roundCount, WritesPerSecond: sum.writeRate / roundCount, Share: sum.readRate / totalRate,
			})
		}
	}
	slices.SortFunc(suggested, func(a, b suggestedPrefix) int {
		return cmp.Or(cmp.Compare(b.ReadsPerSecond, a.ReadsPerSecond),
			cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Prefix, b.Prefix))
	})
	return suggested[:min(len(suggested), maxListedPrefixes)]
}
