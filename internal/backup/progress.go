package backup

import (
	"cmp"
	"math"
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

// Counts is an amount of data.
type Counts struct {
	RowCount    int64 `json:"row_count"`
	RecordCount int64 `json:"record_count"`
	// StoredBytes is the size of the files.
	StoredBytes int64 `json:"stored_bytes"`
}

func (c *Counts) add(other Counts) {
	c.RowCount += other.RowCount
	c.RecordCount += other.RecordCount
	c.StoredBytes += other.StoredBytes
}

// Progress is the state of a running command. It is safe for concurrent use.
type Progress struct {
	mutex  sync.Mutex
	status Status
	// omittedCount is that of the current phase.
	omittedCount int64
	// hashCount is the number of hashes that the current phase covers.
	hashCount float64
}

// Status is a reading of Progress.
type Status struct {
	Phase string
	// Fraction is the finished share of the work. It includes the work of earlier runs.
	Fraction float64
	// Counts is the work of this phase in this run.
	Counts
	// OmittedCount is the number of rows and records that were left out because their namespace does not exist.
	// Several phases can read the same ones, so it is the highest of any phase.
	OmittedCount int64
}

// GetStatus returns the current status.
func (p *Progress) GetStatus() Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.status
}

// StartPhase resets the status.
func (p *Progress) StartPhase(phase string) { p.startHashes(phase, math.MaxUint64, 0) }

// startRange is StartPhase for a phase that covers only hashRange.
func (p *Progress) startRange(phase string, hashRange *wire.HashRange) {
	p.startHashes(phase, countHashes(hashRange), 0)
}

// startParts is StartPhase for a phase that covers only parts, of which earlier runs have left pending.
func (p *Progress) startParts(phase string, parts, pending []*part) {
	sumHashes := func(parts []*part) (hashCount float64) {
		for _, listed := range parts {
			hashCount += countHashes(listed.getHashRange())
		}
		return hashCount
	}
	p.startHashes(phase, sumHashes(parts), sumHashes(parts)-sumHashes(pending))
}

func (p *Progress) startHashes(phase string, hashCount, finishedCount float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hashCount = max(hashCount, 1)
	p.status = Status{Phase: phase, Fraction: finishedCount / p.hashCount, OmittedCount: p.status.OmittedCount}
	p.omittedCount = 0
}

func countHashes(hashRange *wire.HashRange) float64 { return float64(hashRange.Last - hashRange.First) }

func (p *Progress) addOmitted(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.omittedCount += int64(count)
	p.status.OmittedCount = max(p.status.OmittedCount, p.omittedCount)
}

// AddCounts records finished work.
func (p *Progress) AddCounts(counts Counts) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.add(counts)
}

// SetFraction sets Status.Fraction.
func (p *Progress) SetFraction(fraction float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.Fraction = fraction
}

func (p *Progress) finishRange(hashRange *wire.HashRange) { p.finishHashes(countHashes(hashRange)) }

func (p *Progress) finishHashes(hashCount float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.Fraction += hashCount / cmp.Or(p.hashCount, math.MaxUint64)
}
