package telemetry

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// MaxSampleCount is the number of partition samples in a window of at least as many calls.
	MaxSampleCount    = 128
	maxKeyPrefixBytes = 96
)

// reservoir holds a uniform random sample of the calls' partitions. It uses Li's Algorithm L, which
// draws the distance to the next sampled call, so the calls in between are never read.
type reservoir struct {
	samples []*wire.PartitionSample
	// nextIndex is the index of the next sampled call. It is at least callCount.
	callCount, nextIndex int
	logWeight            float64
}

func (r *reservoir) sampleOperations(request *wire.Request, isCached func(namespace string, partitionKey []byte) bool) {
	firstIndex := r.callCount
	r.callCount += len(request.Operations)
	for r.nextIndex < r.callCount {
		operation := request.Operations[r.nextIndex-firstIndex]
		sample := newSample(request.Namespace, operation.PartitionKey)
		if isCached == nil || !isCached(request.Namespace, operation.PartitionKey) {
			classifyCall(sample, operation)
		}
		if len(r.samples) < MaxSampleCount {
			r.samples = append(r.samples, sample)
		} else {
			r.samples[rand.IntN(MaxSampleCount)] = sample
		}
		r.nextIndex++
		if len(r.samples) == MaxSampleCount {
			r.logWeight -= rand.ExpFloat64() / MaxSampleCount
			r.nextIndex += int(min(rand.ExpFloat64()/-math.Log1p(-math.Exp(r.logWeight)), math.MaxInt32))
		}
	}
}

// shuffleSamples returns the samples in random order, so that every prefix is a uniform sample too.
func (r *reservoir) shuffleSamples() []*wire.PartitionSample {
	rand.Shuffle(len(r.samples), func(i, j int) { r.samples[i], r.samples[j] = r.samples[j], r.samples[i] })
	return r.samples
}

func classifyCall(sample *wire.PartitionSample, operation *wire.Operation) {
	// The request has not been validated, so only a bounded part of it is hashed.
	hashStart := func(field []byte) uint64 { return wire.HashKey(field[:min(len(field), wire.MaxKeyBytes)]) }
	switch {
	case operation.IsCacheableRead():
		sample.Kind = wire.CallKind_CALL_KIND_CACHEABLE_READ
		sample.ReadHash = sample.Hash + 3*hashStart(operation.SortKey) + 5*hashStart(operation.Value)
	case operation.SetsTTL():
		sample.Kind = wire.CallKind_CALL_KIND_WRITE_WITH_TTL
	case operation.IsWrite():
		sample.Kind = wire.CallKind_CALL_KIND_WRITE
	}
}

func newSample(namespace string, key []byte) *wire.PartitionSample {
	return &wire.PartitionSample{
		Namespace:   strings.Clone(truncateName(namespace)),
		KeyPrefix:   slices.Clone(key[:min(len(key), maxKeyPrefixBytes)]),
		IsTruncated: len(key) > maxKeyPrefixBytes,
		Hash:        wire.HashKey(key),
	}
}
