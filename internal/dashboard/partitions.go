package dashboard

import (
	"cmp"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxListedPartitions  = 10
	minHotPartitionCount = 5
)

// A partitionKey is one tenant's use of one partition.
type partitionKey struct {
	namespace, tenant string
	hash              uint64
}

type partitionEstimate struct {
	sample      *wire.PartitionSample
	sampleCount int
	// perSecond is in calls or in bytes.
	perSecond float64
}

type partitionRates map[partitionKey]partitionEstimate

type hotPartition struct {
	Namespace   string `json:"namespace"`
	Key         string `json:"key"`
	IsTruncated bool   `json:"is_truncated"`
	// Tenant has the largest part of the partition's calls or bytes, which is TenantShare. It is nil if no gateway names one.
	Tenant      *string `json:"tenant"`
	TenantShare float64 `json:"tenant_share"`
	// A list has the rate by which it is ranked, and Share is its part of the fleet's.
	CallsPerSecond float64 `json:"calls_per_second,omitempty"`
	BytesPerSecond float64 `json:"bytes_per_second,omitempty"`
	Share          float64 `json:"share"`
	ShardID        uint64  `json:"shard_id"`
	Leader         string  `json:"leader"`
}

func sumPartitionRates(reports []*wire.Telemetry) (calls, bytes partitionRates) {
	calls, bytes = partitionRates{}, partitionRates{}
	for _, report := range reports {
		if report != nil {
			calls.addSamples(report.PartitionSamples, computeRate(report, report.SampledCallCount))
			bytes.addSamples(report.ByteSamples, computeRate(report, report.SampledBytes))
		}
	}
	return calls, bytes
}

// addSamples takes the samples of one gateway, and the rate that they stand for.
func (r partitionRates) addSamples(samples []*wire.PartitionSample, perSecond float64) {
	for _, sample := range samples {
		key := partitionKey{sample.Namespace, string(sample.Tenant), sample.Hash}
		r.addEstimate(key, partitionEstimate{sample, 1, perSecond / float64(len(samples))})
	}
}

func (r partitionRates) addEstimate(key partitionKey, added partitionEstimate) {
	r[key] = partitionEstimate{added.sample, r[key].sampleCount + added.sampleCount, r[key].perSecond + added.perSecond}
}

// listHotPartitions ranks by calls or by bytes. It omits a partition with few samples, which chance alone gives to any partition.
func (t *recentTraffic) listHotPartitions(status *wire.ClusterStatus, ranksByBytes bool) []hotPartition {
	byTenant, totalPerSecond := partitionRates{}, 0.0
	for _, round := range t.rounds {
		rates := round.calls
		if ranksByBytes {
			rates = round.bytes
		}
		for key, estimate := range rates {
			byTenant.addEstimate(key, estimate)
			totalPerSecond += estimate.perSecond
		}
	}
	sums, largest := partitionRates{}, partitionRates{}
	for key, estimate := range byTenant {
		key.tenant = ""
		if sums.addEstimate(key, estimate); estimate.perSecond > largest[key].perSecond {
			largest[key] = estimate
		}
	}
	maps.DeleteFunc(sums, func(_ partitionKey, sum partitionEstimate) bool {
		// A lookup by request ID has no partition key.
		return sum.sampleCount < minHotPartitionCount || sum.perSecond == 0 || len(sum.sample.KeyPrefix) == 0
	})
	sorted := slices.SortedFunc(maps.Keys(sums), func(a, b partitionKey) int {
		return cmp.Or(cmp.Compare(sums[b].perSecond, sums[a].perSecond), cmp.Compare(a.hash, b.hash))
	})
	listed := []hotPartition{}
	for _, key := range sorted[:min(len(sorted), maxListedPartitions)] {
		perSecond, sample := sums[key].perSecond, largest[key].sample
		partition := hotPartition{
			Namespace: escapeText(sample.Namespace), Key: formatKey(sample), IsTruncated: sample.IsTruncated,
			TenantShare: largest[key].perSecond / perSecond, Share: perSecond / totalPerSecond,
		}
		if sample.Tenant != nil {
			partition.Tenant = new(escapeText(string(sample.Tenant)))
		}
		if ranksByBytes {
			partition.BytesPerSecond = perSecond / float64(len(t.rounds))
		} else {
			partition.CallsPerSecond = perSecond / float64(len(t.rounds))
		}
		partition.ShardID, partition.Leader = locateHash(status, cmp.Or(sample.RoutingHash, sample.Hash))
		listed = append(listed, partition)
	}
	return listed
}

// formatKey omits a character that the truncation has split, which would make a text key look binary.
func formatKey(sample *wire.PartitionSample) string {
	key := sample.KeyPrefix
	for index := max(len(key)-utf8.UTFMax+1, 1); sample.IsTruncated && index < len(key); index++ {
		if !utf8.FullRune(key[index:]) && utf8.Valid(key[:index]) {
			key = key[:index]
		}
	}
	return escapeText(string(key))
}
