package dashboard

import (
	"cmp"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// recentRoundCount is the number of rounds that the tables average, so that their rows hold still.
	recentRoundCount     = 10
	maxListedTenants     = 10
	maxListedPartitions  = 10
	minHotPartitionCount = 5
)

// recentTraffic holds the fleet's refusals and partition samples of the last rounds.
type recentTraffic struct {
	rounds []trafficRound
}

type trafficRound struct {
	// refusals has calls per second.
	refusals   map[refusalKey]float64
	partitions map[partitionKey]partitionEstimate
	actions    map[tenantKey]actionRates
	prefixes   map[prefixKey]*prefixTraffic
}

type refusalKey struct {
	tenantKey
	cause string
}

type tenantKey struct {
	name        string
	isRemainder bool
}

type partitionKey struct {
	namespace string
	hash      uint64
}

type partitionEstimate struct {
	sample         *wire.PartitionSample
	sampleCount    int
	callsPerSecond float64
}

type tenantRefusals struct {
	Tenant string `json:"tenant"`
	// IsRemainder marks the sum of the tenants that are not listed.
	IsRemainder bool               `json:"is_remainder"`
	PerSecond   float64            `json:"per_second"`
	Causes      map[string]float64 `json:"causes"`
}

type hotPartition struct {
	Namespace      string  `json:"namespace"`
	Key            string  `json:"key"`
	IsTruncated    bool    `json:"is_truncated"`
	CallsPerSecond float64 `json:"calls_per_second"`
	Share          float64 `json:"share"`
	ShardID        uint64  `json:"shard_id"`
	Leader         string  `json:"leader"`
}

func (t *recentTraffic) addRound(reports []*wire.Telemetry) {
	round := trafficRound{refusals: map[refusalKey]float64{}, partitions: map[partitionKey]partitionEstimate{}, actions: sumActionRates(reports)}
	round.prefixes = sumPrefixTraffic(reports)
	for _, report := range reports {
		for _, refusal := range report.GetRefusals() {
			round.refusals[refusalKey{tenantKey{string(refusal.Tenant), refusal.IsRemainder}, refusal.Cause}] += computeRate(report, refusal.CallCount)
		}
		for _, sample := range report.GetPartitionSamples() {
			key, weight := partitionKey{sample.Namespace, sample.Hash}, computeRate(report, report.SampledCallCount)/float64(len(report.PartitionSamples))
			round.partitions[key] = round.partitions[key].add(partitionEstimate{sample, 1, weight})
		}
	}
	if len(t.rounds) == recentRoundCount {
		t.rounds = slices.Delete(t.rounds, 0, 1)
	}
	t.rounds = append(t.rounds, round)
}

func (e partitionEstimate) add(other partitionEstimate) partitionEstimate {
	return partitionEstimate{other.sample, e.sampleCount + other.sampleCount, e.callsPerSecond + other.callsPerSecond}
}

// listRefusals returns the most refused tenants and then, if there are others, their sum.
func (t *recentTraffic) listRefusals() []tenantRefusals {
	rows := map[tenantKey]*tenantRefusals{}
	for _, round := range t.rounds {
		for key, perSecond := range round.refusals {
			if rows[key.tenantKey] == nil {
				rows[key.tenantKey] = &tenantRefusals{Tenant: escapeText(key.name), IsRemainder: key.isRemainder, Causes: map[string]float64{}}
			}
			rows[key.tenantKey].addCause(key.cause, perSecond/float64(len(t.rounds)))
		}
	}
	listed, remainder := []tenantRefusals{}, tenantRefusals{IsRemainder: true, Causes: map[string]float64{}}
	for _, row := range slices.SortedFunc(maps.Values(rows), func(a, b *tenantRefusals) int {
		return cmp.Or(cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(a.Tenant, b.Tenant))
	}) {
		if len(listed) < maxListedTenants && !row.IsRemainder {
			listed = append(listed, *row)
			continue
		}
		for cause, perSecond := range row.Causes {
			remainder.addCause(cause, perSecond)
		}
	}
	if len(remainder.Causes) > 0 {
		listed = append(listed, remainder)
	}
	return listed
}

func (r *tenantRefusals) addCause(cause string, perSecond float64) {
	r.PerSecond += perSecond
	r.Causes[cause] += perSecond
}

// listHotPartitions omits a partition with few samples, which chance alone gives to any partition.
func (t *recentTraffic) listHotPartitions(status *wire.ClusterStatus) []hotPartition {
	sums, totalPerSecond := map[partitionKey]partitionEstimate{}, 0.0
	for _, round := range t.rounds {
		for key, estimate := range round.partitions {
			sums[key] = sums[key].add(estimate)
			totalPerSecond += estimate.callsPerSecond
		}
	}
	maps.DeleteFunc(sums, func(_ partitionKey, sum partitionEstimate) bool {
		// A lookup by request ID has no partition key.
		return sum.sampleCount < minHotPartitionCount || sum.callsPerSecond == 0 || len(sum.sample.KeyPrefix) == 0
	})
	sorted := slices.SortedFunc(maps.Values(sums), func(a, b partitionEstimate) int {
		return cmp.Or(cmp.Compare(b.callsPerSecond, a.callsPerSecond), cmp.Compare(a.sample.Hash, b.sample.Hash))
	})
	listed := []hotPartition{}
	for _, sum := range sorted[:min(len(sorted), maxListedPartitions)] {
		partition := hotPartition{
			Namespace: escapeText(sum.sample.Namespace), Key: formatKey(sum.sample), IsTruncated: sum.sample.IsTruncated,
			CallsPerSecond: sum.callsPerSecond / float64(len(t.rounds)), Share: sum.callsPerSecond / totalPerSecond,
		}
		partition.ShardID, partition.Leader = locateHash(status, sum.sample.Hash)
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
