package workload

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/kiwave/kvgate/internal/bench/check"
)

// distribution is Walker's alias table of a discrete distribution: a draw reads one random entry.
type distribution []aliasEntry

// An aliasEntry yields its own index with probability threshold / 2^32, and otherwise alias.
type aliasEntry struct{ threshold, alias uint32 }

func newDistribution(count int, getWeight func(index int) float64) distribution {
	entries, weights, total := make(distribution, count), make([]float64, count), 0.0
	for index := range weights {
		weights[index] = getWeight(index)
		total += weights[index]
	}
	var light, heavy []uint32
	for index := range uint32(count) {
		entries[index].alias = index
		if weights[index] *= float64(count) / total; weights[index] < 1 {
			light = append(light, index)
		} else {
			heavy = append(heavy, index)
		}
	}
	// The entries that remain have weight 1, apart from rounding errors, and are their own alias.
	for len(light) > 0 && len(heavy) > 0 {
		filled, donor := light[len(light)-1], heavy[0]
		light = light[:len(light)-1]
		entries[filled] = aliasEntry{threshold: uint32(weights[filled] * (1 << 32)), alias: donor}
		if weights[donor] -= 1 - weights[filled]; weights[donor] < 1 {
			light, heavy = append(light, donor), heavy[1:]
		}
	}
	return entries
}

// newZipf is exact for any exponent; rand.Zipf requires one above 1.
func newZipf(count int, exponent float64) distribution {
	return newDistribution(count, func(index int) float64 { return math.Pow(float64(index+1), -exponent) })
}

// drawIndex never returns an index of weight 0.
func (d distribution) drawIndex(random *rand.Rand) int {
	index, fraction := bits.Mul64(random.Uint64(), uint64(len(d)))
	if entry := d[index]; uint32(fraction>>32) >= entry.threshold {
		return int(entry.alias)
	}
	return int(index)
}

// mix is a weighted choice of operations.
type mix struct {
	operations []operation
	weights    distribution
}

func newMix(operations []operation) mix {
	return mix{operations, newDistribution(len(operations), func(index int) float64 { return operations[index].weight })}
}

func (m *mix) drawOperation(random *rand.Rand) *operation {
	return &m.operations[m.weights.drawIndex(random)]
}

func (s *SizeSpec) drawSize(random *rand.Rand) int {
	factor := 1 + s.Spread*(2*random.Float64()-1)
	if random.Float64() < s.TailFraction {
		factor = math.Pow(float64(s.TailBytes)/float64(s.Bytes), random.Float64())
	}
	return min(max(int(float64(s.Bytes)*factor), check.MinValueBytes), s.getMaxSize())
}

func (s *SizeSpec) getMaxSize() int { return min(max(2*s.Bytes, s.TailBytes), maxValueBytes) }

// roundRandomly rounds up or down so that the expected result equals mean.
func roundRandomly(random *rand.Rand, mean float64) int { return int(mean + random.Float64()) }

// splitEvenly returns the size of part index when total is divided into partCount parts.
func splitEvenly(total, partCount, index int) int {
	return total*(index+1)/partCount - total*index/partCount
}
