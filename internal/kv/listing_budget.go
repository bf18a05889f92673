package kv

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

const (
	// A page draws its budget from this range, and adds Laplace noise of listingNoiseSteps after each checkpoint.
	minSkipSteps      = 3072
	maxSkipSteps      = 5120
	listingNoiseSteps = 128
	// maxRowSkipSteps is the most that one foreign row can spend. It must not exceed the noise.
	maxRowSkipSteps = listingNoiseSteps
	// A cell is the hashes that share their top listingCellBits. At 40 TB it has 40 MB on average.
	listingCellBits = 20
	// maxCellBudgets bounds the work in one cell. Only keys that were chosen for their hashes reach it.
	maxCellBudgets = 8
)

// A skipBudget bounds the steps of a listing among foreign rows and tombstones, without revealing where one of them is.
//
// A page that spends it ends at the last checkpoint that it has passed. The checkpoints are a function of the page's
// start alone. Each interval between two has its own noisy threshold, which applies even if the interval is empty. So
// every position that is possible with a row is possible without it, and one row changes its probability by a bounded
// factor. This is the sparse vector technique of differential privacy.
//
// Steps count once the page has left their cell, and not at all in its first cell. So a row's position within its
// cell matters only against the threshold of a single cell, whose noise is maxCellBudgets times as large.
type skipBudget struct {
	start, checkpoint uint64
	// nextCheckpoint is 0 after the last one.
	nextCheckpoint           uint64
	meanThreshold, threshold float64
	cell                     uint64
	stepCount, cellStepCount int
}

// newSkipBudget has no threshold for the hash start itself, so every page advances.
func newSkipBudget(start uint64) skipBudget {
	return skipBudget{
		start: start, checkpoint: start, nextCheckpoint: start + 1, cell: getListingCell(start),
		meanThreshold: float64(minSkipSteps + rand.IntN(maxSkipSteps-minSkipSteps)), threshold: math.Inf(1),
	}
}

func getListingCell(hash uint64) uint64 {
	return hash >> (64 - listingCellBits)
}

// advanceTo passes the checkpoints up to hash, and must precede the steps there. It returns false if the page must end at b.checkpoint.
func (b *skipBudget) advanceTo(hash uint64) bool {
	for b.nextCheckpoint != 0 && b.nextCheckpoint <= hash {
		if !b.enterCell(getListingCell(b.nextCheckpoint)) {
			return false
		}
		// An interval is at most half the distance from the start, which bounds the work that a page discards.
		b.checkpoint = b.nextCheckpoint
		b.nextCheckpoint = (b.checkpoint | (1<<bits.Len64((b.checkpoint-b.start)/4) - 1)) + 1
		b.threshold = b.meanThreshold + listingNoiseSteps*(rand.ExpFloat64()-rand.ExpFloat64())
	}
	return b.enterCell(getListingCell(hash))
}

// enterCell reports whether the steps so far are below the threshold.
func (b *skipBudget) enterCell(cell uint64) bool {
	isCrowded := float64(b.cellStepCount) >= maxCellBudgets*b.threshold
	if cell != b.cell {
		if b.cell != getListingCell(b.start) {
			b.stepCount += b.cellStepCount
		}
		b.cell, b.cellStepCount = cell, 0
	}
	return !isCrowded && float64(b.stepCount) < b.threshold
}

func (b *skipBudget) addSteps(stepCount int) {
	b.cellStepCount += stepCount
}
