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

func (r *reservoir) sampleOperations(request *wire.Request) {
	firstIndex := r.callCount
	r.callCount += len(request.Operations)
	for r.nextIndex < r.callCount {
		sample := newSample(request.Namespace, request.Operations[r.nextIndex-firstIndex].PartitionKey)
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

func newSample(namespace string, key []byte) *wire.PartitionSample {
	return &wire.PartitionSample{
		Namespace:   strings.Clone(truncateName(namespace)),
		KeyPrefix:   slices.Clone(key[:min(len(key), maxKeyPrefixBytes)]),
		IsTruncated: len(key) > maxKeyPrefixBytes,
		Hash:        wire.HashKey(key),
	}
}
