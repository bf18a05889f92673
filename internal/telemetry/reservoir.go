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

// reservoir holds a uniform random sample of a stream of units, which are calls or bytes. It uses Li's Algorithm L, which
// draws the distance to the next sampled unit, so the calls in between are never read.
type reservoir struct {
	samples []*wire.PartitionSample
	// nextIndex is the index of the next sampled unit. It is at least unitCount.
	unitCount, nextIndex int
	logWeight            float64
}

// addSample stores the sample of the unit at nextIndex, and selects the next unit.
func (r *reservoir) addSample(sample *wire.PartitionSample) {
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

func (r *reservoir) sampleCalls(request *wire.Request, findNamespace namespaceFinder) {
	firstIndex := r.unitCount
	r.unitCount += len(request.Operations)
	for r.nextIndex < r.unitCount {
		operation, namespace := request.Operations[r.nextIndex-firstIndex], findNamespace.find(request.Namespace)
		sample := newSample(request, namespace, operation.PartitionKey)
		if !namespace.IsCached(operation.PartitionKey) {
			classifyCall(sample, operation)
		}
		r.addSample(sample)
	}
}

// sampleBytes takes a request whose calls have read and written sizeBytes in all.
func (r *reservoir) sampleBytes(request *wire.Request, results []*wire.Result, sizeBytes int, findNamespace namespaceFinder) {
	endIndex := r.unitCount
	r.unitCount += sizeBytes
	for index := 0; r.nextIndex < r.unitCount; index++ {
		operation := request.Operations[index]
		readBytes, writtenBytes := measureCall(operation, results[index])
		if endIndex += readBytes + writtenBytes; r.nextIndex >= endIndex {
			continue
		}
		sample := newSample(request, findNamespace.find(request.Namespace), operation.PartitionKey)
		for r.nextIndex < endIndex {
			r.addSample(sample)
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

// newSample takes a nil namespace for one that is unknown.
func newSample(request *wire.Request, namespace *wire.Namespace, key []byte) *wire.PartitionSample {
	return &wire.PartitionSample{
		Namespace:   strings.Clone(truncateName(request.Namespace)),
		Tenant:      append([]byte{}, truncateName(request.Tenant)...),
		KeyPrefix:   slices.Clone(key[:min(len(key), maxKeyPrefixBytes)]),
		IsTruncated: len(key) > maxKeyPrefixBytes,
		Hash:        wire.HashKey(key),
		RoutingHash: namespace.GetShardKey().HashPartition(key),
	}
}

// A namespaceFinder returns nil for an unknown name. It may be nil itself.
type namespaceFinder func(name string) *wire.Namespace

func (f namespaceFinder) find(name string) *wire.Namespace {
	if f == nil {
		return nil
	}
	return f(name)
}
