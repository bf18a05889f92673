package kv

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	compactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"

	// pacingSlice is how long a job works between two sleeps.
	pacingSlice = 300 * time.Microsecond
	// maxChargedSlice keeps a wait for the disk or for a CPU from counting as work.
	maxChargedSlice = time.Millisecond
	// minBackgroundShare is the share of the node's CPUs that a job gets without a backlog.
	minBackgroundShare                        = 1.0 / 48
	backlogSublevelCount, urgentSublevelCount = 7, pressureSublevelCount - 1
	// The backlog at the end of an overload is worked off slowly, so that latency returns to its baseline at once.
	maxDebtSublevels    = 5
	debtTimePerSublevel = time.Minute
	// A job's share doubles this many times per memtable of writes that arrive while it is due.
	flushDoublings, compactionDoublings = 5, 1.5
)

// A pacer spreads flushes and compactions over time, so that they run about as fast as the writes that
// cause them. The Go scheduler has no priorities, so at full speed they would take CPUs from requests
// for seconds at a time (journal/pacing.md).
type pacer struct {
	pressure *pressureMonitor
	cpuCount int
	// callCount counts reads and commits. A job is not paced while it stands still.
	callCount atomic.Uint64
	// waiterCount counts the calls that wait for a flush.
	waiterCount atomic.Int64
	// compactionWaiterCount counts the calls that wait for a compaction to free disk space.
	compactionWaiterCount atomic.Int64
	isOverloaded          atomic.Bool
	// debtRepaidAt is the Unix time, in nanoseconds, from which the last overload excuses no backlog.
	debtRepaidAt atomic.Int64
	// flushingBytes and flushedBytes are the values of committedBytes at the start of the latest flush
	// and of the latest finished one.
	committedBytes, flushingBytes, flushedBytes atomic.Int64
}

func (p *pacer) recordCall(committedBytes int) {
	p.callCount.Add(1)
	p.committedBytes.Add(int64(committedBytes))
}

func (p *pacer) recordFlushStart() { p.flushingBytes.Store(p.committedBytes.Load()) }

func (p *pacer) recordFlushEnd() { p.flushedBytes.Store(p.flushingBytes.Load()) }

func (p *pacer) countMemTablesSince(mark *atomic.Int64) float64 {
	return float64(p.committedBytes.Load()-mark.Load()) / float64(p.pressure.memTableBytes)
}

// SetOverloaded tells the store whether its node or a peer sheds load. Flushes and compactions then take
// their share of the CPUs, instead of only idle time, so that the overload leaves no backlog.
func (s *Store) SetOverloaded(isOverloaded bool) {
	s.pacer.isOverloaded.Store(isOverloaded)
	if isOverloaded {
		debtSublevels := min(s.pacer.measureBacklog(), maxDebtSublevels)
		repaymentTime := time.Duration(debtSublevels * float64(debtTimePerSublevel))
		s.pacer.debtRepaidAt.Store(time.Now().Add(repaymentTime).UnixNano())
	}
}

// HasBacklog reports whether compactions are well behind, which precedes write pressure.
func (s *Store) HasBacklog() bool {
	return s.pressure.status.Load().sublevelCount >= backlogSublevelCount
}

// measureBacklog returns the sublevels of level 0 beyond its compaction threshold, unflushed writes included.
func (p *pacer) measureBacklog() float64 {
	return float64(p.pressure.status.Load().sublevelCount-compactionSublevelCount) + p.countMemTablesSince(&p.flushedBytes)
}

// isUrgent reports whether a caller waits for the job, or writes are about to be refused.
func (p *pacer) isUrgent(isFlush bool) bool {
	status := p.pressure.status.Load()
	if isFlush {
		return status.memTableCount > 2 || p.waiterCount.Load() > 0
	}
	return status.sublevelCount >= urgentSublevelCount || p.compactionWaiterCount.Load() > 0
}

// computeDutyCycle returns the fraction of the time for which a job may work. It can exceed 1.
func (p *pacer) computeDutyCycle(isFlush bool) float64 {
	doublings := flushDoublings * p.countMemTablesSince(&p.flushingBytes)
	if !isFlush {
		backlog := p.measureBacklog()
		if !p.isOverloaded.Load() {
			backlog -= max(float64(p.debtRepaidAt.Load()-time.Now().UnixNano())/float64(debtTimePerSublevel), 0)
		}
		doublings = compactionDoublings * max(backlog, 0)
	}
	return minBackgroundShare * float64(p.cpuCount) * math.Exp2(doublings)
}

// A pacingFS paces the files that flushes and compactions write. Pebble hands each block to the writer
// synchronously, so a sleep there stops the whole job.
type pacingFS struct {
	vfs.FS
	pacer *pacer
}

func (fs pacingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	isFlush := category == "pebble-memtable-flush"
	if err != nil || !isFlush && category != compactionWriteCategory {
		return file, err
	}
	return &pacedFile{File: file, pacer: fs.pacer, isFlush: isFlush, sliceStart: time.Now()}, nil
}

func (fs pacingFS) Unwrap() vfs.FS { return fs.FS }

type pacedFile struct {
	vfs.File
	pacer      *pacer
	isFlush    bool
	sliceStart time.Time
	// callCount is the pacer's at the end of the previous slice.
	callCount uint64
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if f.pacer.isUrgent(f.isFlush) {
		return f.File.Write(data)
	}
	if !f.pacer.isOverloaded.Load() {
		yieldCPU()
	}
	if worked := time.Since(f.sliceStart); worked >= pacingSlice {
		previousCount := f.callCount
		f.callCount = f.pacer.callCount.Load()
		if duty := f.pacer.computeDutyCycle(f.isFlush); duty < 1 && f.callCount != previousCount {
			time.Sleep(time.Duration(float64(min(worked, maxChargedSlice)) * (1/duty - 1)))
		}
		f.sliceStart = time.Now()
	}
	return f.File.Write(data)
}
