package balancer

import (
	"slices"
	"time"
)

const (
	// The probability of preferring a local backend falls from 1 to 0 between these values of its
	// ConcurrencyExcess. A zone with more than its share of the clients therefore sends the surplus elsewhere.
	minSpillExcess, maxSpillExcess = 0.05, 0.2
	// localAdvantage is how much worse a local backend may score than the best of any zone. It exceeds the
	// noise of the scores, and is well below the penalty of a backend that refuses.
	localAdvantage = float64(5 * time.Millisecond)
)

// SetLocalAddresses names the gateways in the client's zone. It should precede SetAddresses.
func (b *Balancer) SetLocalAddresses(addresses []string) {
	b.localAddresses = slices.Sorted(slices.Values(addresses))
	for address, backend := range b.backends {
		backend.isLocal = containsSorted(b.localAddresses, address)
	}
}

// preferLocal returns a backend in the client's zone if one is healthy, within its share and not much worse
// than chosen. Otherwise it returns chosen.
func (b *Balancer) preferLocal(now time.Time, chosen, previous *Backend) *Backend {
	if len(b.localAddresses) == 0 {
		return chosen
	}
	// An expired report still counts, or a zone's idle clients would all ignore its load.
	maxExcess := minSpillExcess + b.options.Random.Float64()*(maxSpillExcess-minSpillExcess)
	b.candidates = b.candidates[:0]
	for _, backend := range b.subset {
		if backend.isLocal && backend.report.ConcurrencyExcess <= maxExcess && b.computeRank(now, backend, previous) == rankReady {
			b.candidates = append(b.candidates, backend)
		}
	}
	// If a zone's clients all compared all of its few gateways, they would move from one to the other together.
	samples := b.drawSamples(b.candidates)
	local := b.findLowestScore(now, samples[:min(len(samples), (len(b.candidates)+1)/2)])
	if local == nil || b.computeScore(now, local) > b.computeScore(now, chosen)+localAdvantage {
		return chosen
	}
	return local
}

// drawJoiningIndex returns a random index in addresses. It prefers a local address while under half of the
// subset is local. The other half takes the surplus, and the traffic when the zone fails.
func (b *Balancer) drawJoiningIndex(addresses []string) int {
	index, localCount := b.options.Random.IntN(len(addresses)), 0
	for _, backend := range b.subset {
		if backend.isLocal {
			localCount++
		}
	}
	if len(b.localAddresses) == 0 || 2*localCount >= len(b.subset)+1 {
		return index
	}
	matchCount := 0
	for candidate, address := range addresses {
		if containsSorted(b.localAddresses, address) {
			if matchCount++; b.options.Random.IntN(matchCount) == 0 {
				index = candidate
			}
		}
	}
	return index
}
