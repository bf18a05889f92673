package workload

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestDrawsFollowTheWeights(t *testing.T) {
	const drawCount = 200_000
	weights := []float64{0, 50, 1, 0, 9, 25, 15, 0}
	table := newDistribution(len(weights), func(index int) float64 { return weights[index] })
	random, counts := rand.New(rand.NewPCG(1, 2)), make([]float64, len(weights))
	for range drawCount {
		counts[table.drawIndex(random)]++
	}
	for index, weight := range weights {
		if expected := drawCount * weight / 100; math.Abs(counts[index]-expected) > 4*math.Sqrt(expected) {
			t.Errorf("index=%d was drawn %v times, expected about %v", index, counts[index], expected)
		}
	}
}

func TestKeyListFormatsEveryIndex(t *testing.T) {
	for _, count := range []int{1, 10, 1001} {
		keys := newKeyList("run/shared/", 0, count)
		for index := range count {
			if key, expected := keys.getKey(index), "run/shared/"+strconv.Itoa(index); key != expected {
				t.Fatalf("key=%q, expected %q", key, expected)
			}
		}
	}
}
