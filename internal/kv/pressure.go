package kv

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// The store reports pressure, so that the caller refuses writes, well before it stalls commits.
const (
	pressureMemTableCount = 4
	stallMemTableCount    = 6
	pressureSublevelCount = 12
	stallSublevelCount    = 36
)

type pressureStatus struct {
	reason                       string
	memTableCount, sublevelCount int64
	// stallEnded is non-nil during a write stall, and is closed at its end.
	stallEnded chan struct{}
	stalledAt  time.Time
}

// A pressureMonitor samples the LSM tree after the events that change it. It replaces Pebble's write
// stall, which cannot be interrupted and would block Close forever on a failed or full disk.
type pressureMonitor struct {
	memTableBytes int64
	status        atomic.Pointer[pressureStatus]
	// unsampledBytes counts the bytes committed since the last sample.
	unsampledBytes  atomic.Int64
	sampleRequested chan struct{}
	statistics      atomic.Pointer[Statistics]
}

func newPressureMonitor(memTableBytes int64) *pressureMonitor {
	monitor := &pressureMonitor{memTableBytes: memTableBytes, sampleRequested: make(chan struct{}, 1)}
	monitor.status.Store(&pressureStatus{})
	monitor.statistics.Store(&Statistics{})
	return monitor
}

// StallAge returns how long commits have been blocked by a write stall, or 0 if they are not.
func (s *Store) StallAge() time.Duration {
	if status := s.pressure.status.Load(); status.stallEnded != nil {
		return time.Since(status.stalledAt)
	}
	return 0
}

func (m *pressureMonitor) requestSample() {
	notify(m.sampleRequested)
}

func (m *pressureMonitor) recordWrite(sizeBytes int) {
	if m.unsampledBytes.Add(int64(sizeBytes)) >= m.memTableBytes/4 {
		m.requestSample()
	}
}

func (m *pressureMonitor) takeSample(db *pebble.DB) {
	m.unsampledBytes.Store(0)
	// Events fire under Pebble's mutex, which Metrics acquires, so a sample includes its event.
	metrics := db.Metrics()
	m.statistics.Store(newStatistics(metrics))
	m.publishStatus(int64(metrics.MemTable.Size)/m.memTableBytes, int64(metrics.Levels[0].Sublevels))
}

func (m *pressureMonitor) publishStatus(memTableCount, sublevelCount int64) {
	status := &pressureStatus{memTableCount: memTableCount, sublevelCount: sublevelCount}
	switch {
	case sublevelCount >= pressureSublevelCount:
		status.reason = fmt.Sprintf("compaction is behind: level 0 has %d sublevels, writes stall at %d", sublevelCount, stallSublevelCount)
	case memTableCount >= pressureMemTableCount:
		status.reason = fmt.Sprintf("flushing is behind: %d memtables are in use, writes stall at %d", memTableCount, stallMemTableCount)
	}
	previous := m.status.Load()
	stallEnded := previous.stallEnded
	if memTableCount >= stallMemTableCount || sublevelCount >= stallSublevelCount {
		if status.stallEnded, status.stalledAt = stallEnded, previous.stalledAt; stallEnded == nil {
			status.stallEnded, status.stalledAt = make(chan struct{}), time.Now()
		}
	} else if stallEnded != nil {
		close(stallEnded)
	}
	m.status.Store(status)
}
