package cli

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxPendingLogBytes = 1 << 20
	logFlushTimeout    = time.Second
)

// logWriter decouples its callers from a destination that may block. Write never waits: past
// maxPendingLogBytes it drops whole records, and later reports how many.
type logWriter struct {
	wakeup  chan struct{}
	flushed chan struct{}
	// totalDroppedCount is for a metric, which shows a destination that never resumes.
	totalDroppedCount atomic.Uint64

	mutex        sync.Mutex
	pending      []byte
	droppedCount int
	closed       bool
}

func newLogWriter(destination io.Writer) *logWriter {
	writer := &logWriter{wakeup: make(chan struct{}, 1), flushed: make(chan struct{})}
	go writer.copyRecords(destination)
	return writer
}

func (w *logWriter) Write(record []byte) (int, error) {
	w.mutex.Lock()
	if len(w.pending)+len(record) > maxPendingLogBytes {
		w.droppedCount++
		w.totalDroppedCount.Add(1)
	} else {
		w.pending = append(w.pending, record...)
	}
	w.mutex.Unlock()
	w.notifyCopier()
	return len(record), nil
}

// Close waits up to logFlushTimeout for the pending records.
func (w *logWriter) Close() {
	w.mutex.Lock()
	w.closed = true
	w.mutex.Unlock()
	w.notifyCopier()
	select {
	case <-w.flushed:
	case <-time.After(logFlushTimeout):
	}
}

func (w *logWriter) notifyCopier() {
	select {
	case w.wakeup <- struct{}{}:
	default:
	}
}

func (w *logWriter) copyRecords(destination io.Writer) {
	defer close(w.flushed)
	for range w.wakeup {
		w.mutex.Lock()
		records, droppedCount, closed := w.pending, w.droppedCount, w.closed
		w.pending, w.droppedCount = nil, 0
		w.mutex.Unlock()
		if droppedCount > 0 {
			// JSON is parseable in one log format and readable in both.
			records = fmt.Appendf(records, `{"level":"WARN","msg":"log output was blocked","dropped_record_count":%d}`+"\n", droppedCount)
		}
		if len(records) > 0 {
			_, _ = destination.Write(records) // There is nowhere to report a failed log write.
		}
		if closed {
			return
		}
	}
}
