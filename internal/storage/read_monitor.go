package storage

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A readMonitor finds the age of the oldest disk read in progress, without a lock or a clock reading per read. Reads
// count themselves in the current one of two epochs, and sampleAge starts the next when the previous one has none left.
type readMonitor struct {
	epoch      atomic.Uint32
	readCounts [2]atomic.Int64
	// epochStartedAt belongs to the caller of sampleAge.
	epochStartedAt time.Duration
}

// sampleAge returns a lower bound of the oldest read's age, which is 0 unless a read has lasted since an earlier call.
func (m *readMonitor) sampleAge(now time.Duration) time.Duration {
	previous := m.epoch.Load() ^ 1
	if m.readCounts[previous].Load() > 0 {
		return now - m.epochStartedAt
	}
	m.epoch.Store(previous)
	m.epochStartedAt = now
	return 0
}

// startRead returns the counter that the end of the read must decrement.
func (m *readMonitor) startRead() *atomic.Int64 {
	readCount := &m.readCounts[m.epoch.Load()]
	readCount.Add(1)
	return readCount
}

// A readMonitorFS reports the opening and the reads of tables to monitor. It is not for the Raft log, which
// reads a whole segment in one call.
type readMonitorFS struct {
	vfs.FS
	monitor *readMonitor
}

func (fs readMonitorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.monitor.startRead().Add(-1)
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, fs.monitor}, nil
}

func (fs readMonitorFS) Unwrap() vfs.FS { return fs.FS }

type monitoredFile struct {
	vfs.File
	monitor *readMonitor
}

func (f monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.monitor.startRead().Add(-1)
	return f.File.ReadAt(buffer, offset)
}
