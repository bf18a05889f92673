package balancer

import (
	"slices"
	"time"
)

// choiceCount is the number of backends that a pick compares. Sampling keeps the many clients that
// see the same reports from all choosing the same gateway. See journal/balancing.md for the count.
const choiceCount = 3

// drawSamples returns up to choiceCount distinct backends in random order, in b.samples.
func (b *Balancer) drawSamples(backends []*Backend) []*Backend {
	samples := b.samples[:0]
	for len(samples) < min(choiceCount, len(backends)) {
		if backend := backends[b.options.Random.IntN(len(backends))]; !slices.Contains(samples, backend) {
			samples = append(samples, backend)
		}
	}
	return samples
}

// findLowestScore gives a tie to the earlier sample, which is uniformly random.
func (b *Balancer) findLowestScore(now time.Time, samples []*Backend) (best *Backend) {
	bestScore := 0.0
	for _, backend := range samples {
		if score := b.computeScore(now, backend); best == nil || score < bestScore {
			best, bestScore = backend, score
		}
	}
	return best
}
