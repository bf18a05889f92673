package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/testing/readpolicy"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	auditInterval = 50 * time.Millisecond
	// auditFragmentedBytes is above the simulation's MaxEntryBytes.
	auditFragmentedBytes = 4 << 10
)

// PairReader reads one key from every storage node, and accepts the answers of every pair that a gateway
// could. A gateway takes the first pair, and OperatorHost also reaches both sides of a partition.
type PairReader struct {
	*Cluster
	Key client.Key
	// earlier has answers of earlier reads, which stand for the snapshots of gateways.
	earlier []pairAnswer
}

type pairAnswer struct {
	shardID  uint64
	evidence *wire.ReadEvidence
	result   *wire.Result
}

// ReadFromEveryPair returns every result that is proven current.
func (p *PairReader) ReadFromEveryPair() (proven []*wire.Result) {
	answers := p.collectAnswers()
	for _, first := range answers {
		for _, second := range answers {
			for _, data := range append(slices.Clip(p.earlier), first) {
				if data.evidence.DataIndex != 0 && first.shardID == data.shardID && second.shardID == data.shardID &&
					wire.ProvesCurrent(data.evidence, first.evidence, second.evidence) && !slices.Contains(proven, data.result) {
					proven = append(proven, data.result)
				}
			}
		}
	}
	for _, answer := range answers {
		isKnown := slices.ContainsFunc(p.earlier, func(other pairAnswer) bool {
			return other.shardID == answer.shardID && other.result.Version == answer.result.Version && other.evidence.ConfigIndex == answer.evidence.ConfigIndex
		})
		if !isKnown && answer.evidence.DataIndex >= max(answer.evidence.TouchIndex, 1) {
			const maxEarlierCount = 4
			p.earlier = append(p.earlier[max(len(p.earlier)+1-maxEarlierCount, 0):], answer)
		}
	}
	return proven
}

func (p *PairReader) collectAnswers() (answers []pairAnswer) {
	get := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(p.Key.Partition), SortKey: []byte(p.Key.Sort)}
	query := &wire.ReadQuery{ShardIds: p.ListShardIDs()}
	hashes := wire.AppendReadHashes(nil, get)
	for range query.ShardIds {
		query.TouchHashCounts, query.TouchHashes = append(query.TouchHashCounts, uint32(len(hashes))), append(query.TouchHashes, hashes...)
	}
	ctx, cancel := context.WithTimeout(p.t.Context(), reportTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, name := range p.StorageNames() {
		group.Go(func() {
			request, response := &wire.Request{NamespaceId: 1, Operations: []*wire.Operation{get}, ReadQuery: query}, &wire.Response{}
			if p.namespace != nil {
				request.NamespaceId, request.ShardKey = p.namespace.Id, p.namespace.ShardKey
			}
			if p.Pool.Get(p.GetAdvertisedAddress(name)).Call(ctx, wire.Method_METHOD_EXECUTE, request, response) != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, evidence := range response.ReadEvidence {
				result := response.ResultAt(0)
				if result.Code != wire.CodeOK && result.Code != wire.CodeNotFound {
					evidence.DataIndex = 0
				}
				answers = append(answers, pairAnswer{query.ShardIds[index], evidence, result})
			}
		})
	}
	group.Wait()
	return answers
}

// auditQuorumReads writes one key and reads it from every pair until ctx ends. No proven result may be older than
// a write or a read that finished before. It returns the number of proven results.
func (c *Cluster) auditQuorumReads(ctx context.Context, kv *client.Client) (provenCount int) {
	random := rand.New(rand.NewPCG(c.options.Seed, 51))
	reader := &PairReader{Cluster: c, Key: client.Key{Partition: fmt.Sprint("audit-", random.Uint64()), Sort: "key"}}
	var acknowledgedVersion atomic.Uint64
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(drawDuration(random, auditInterval, 20*auditInterval)) {
			value := bytes.Repeat([]byte{'v'}, drawElement(random, []int{1, 1, 1, 1, 1, auditFragmentedBytes}))
			if version, err := kv.Put(ctx, reader.Key, value); err == nil {
				acknowledgedVersion.Store(version)
			}
		}
	})
	for minVersion := uint64(0); ctx.Err() == nil; time.Sleep(auditInterval) {
		minVersion = max(minVersion, acknowledgedVersion.Load())
		expectedVersion := minVersion
		for _, result := range reader.ReadFromEveryPair() {
			if provenCount++; result.Version < expectedVersion {
				c.t.Errorf("promise=%s is violated: a pair of replicas proved version=%d of key=%v current, after version=%d",
					history.PromiseLinearizability, result.Version, reader.Key, expectedVersion)
				return provenCount
			}
			minVersion = max(minVersion, result.Version)
		}
	}
	return provenCount
}

// ReadCounter sums the quorum reads that gateway processes have served.
type ReadCounter struct {
	mutex      sync.Mutex
	registries []*prometheus.Registry
}

// Attach belongs in Options.ConfigureGateway.
func (r *ReadCounter) Attach(config *node.GatewayConfig) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	registry := prometheus.NewRegistry()
	r.registries, config.Registerer = append(r.registries, registry), keptRegistry{registry}
}

// keptRegistry keeps the metrics of a process that has ended.
type keptRegistry struct{ *prometheus.Registry }

func (keptRegistry) Unregister(prometheus.Collector) bool { return true }

// CountReads returns the served reads whose data came from source: "leader", "follower" or "cache".
func (r *ReadCounter) CountReads(source string) int {
	return r.sumCounter("kvgate_gateway_quorum_reads_total", "served", source)
}

// CountCacheReads returns the reads of cached prefixes that had outcome.
func (r *ReadCounter) CountCacheReads(outcome string) int {
	return r.sumCounter("kvgate_gateway_cache_reads_total", outcome)
}

// sumCounter takes the values of all labels, in the order of their names.
func (r *ReadCounter) sumCounter(name string, labelValues ...string) (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, registry := range r.registries {
		families, _ := registry.Gather() // The gateway's collectors cannot fail.
		for _, family := range families {
			for _, metric := range family.Metric {
				isMatch := family.GetName() == name
				for index := 0; isMatch && index < len(labelValues); index++ {
					isMatch = metric.Label[index].GetValue() == labelValues[index]
				}
				if isMatch {
					count += int(metric.Counter.GetValue())
				}
			}
		}
	}
	return count
}

// ReadPath names a gateway.ReadPath.
type ReadPath string

// ReadPathParallel is the default. The others are in package readpolicy.
const (
	ReadPathParallel  ReadPath = "parallel"
	ReadPathLeader    ReadPath = "leader"
	ReadPathFollowers ReadPath = "followers"
)

// NewConfig returns the policies of a gateway that reads on the path.
func (p ReadPath) NewConfig(hotPartitions gateway.HotPartitionPolicy) gateway.ReadConfig {
	config := gateway.ReadConfig{HotPartitions: hotPartitions}
	switch p {
	case ReadPathLeader:
		config.Path = readpolicy.AddNoReads
	case ReadPathFollowers:
		config.Path = readpolicy.AddFollowerReads
	}
	return config
}

// gatewayReads is the printable form of one gateway's gateway.ReadConfig.
type gatewayReads struct {
	path              ReadPath
	hasEagerSnapshots bool
}

// drawReads gives each gateway its own way to read, so that reads on different paths follow each other.
func (s *schedule) drawReads(random *rand.Rand) {
	for range s.options.GatewayCount {
		s.reads = append(s.reads, gatewayReads{
			path:              drawElement(random, []ReadPath{ReadPathParallel, ReadPathLeader, ReadPathFollowers}),
			hasEagerSnapshots: drawElement(random, []bool{false, true}),
		})
	}
	s.options.ConfigureGateway = func(name string, config *node.GatewayConfig) {
		reads := s.reads[int(name[1]-'0')%len(s.reads)]
		config.Reads = reads.path.NewConfig(nil)
		if reads.hasEagerSnapshots {
			config.Reads.HotPartitions = readpolicy.EagerHotPartitions{}
		}
		s.readCounter.Attach(config)
	}
}
