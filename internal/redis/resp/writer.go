package resp

import (
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
)

const (
	// maxBacklogBytes is the unsent output at which a connection executes no further command. It is
	// large because many clients read nothing until they have sent a whole pipeline.
	maxBacklogBytes = 64 << 20
	// maxUnauthenticatedBytes replaces maxBacklogBytes and maxOutputBytes until the client has authenticated.
	maxUnauthenticatedBytes = 2 << 10
	// writeChunkBytes is the progress that a client must allow within each stall timeout.
	writeChunkBytes = 64 << 10
	// A client whose backlog has not fallen for readAheadDelay may be blocked in sending. After deadlockDelay, which
	// precedes its eviction, it is taken to be.
	readAheadDelay = 50 * time.Millisecond
	deadlockDelay  = quota.EvictionInterval / 2
)

var errClientNotReading = errors.New("the client reads no replies, and there is no memory for its further commands")

// An immediateWriter writes what a socket takes without blocking. The blocking write of the rest reports any error.
type immediateWriter interface {
	TryWrite(data []byte) (writtenBytes int)
}

// An activityRecorder is a socket whose kernel also has a timeout for a client that does not read.
type activityRecorder interface {
	RecordActivity()
}

// A writer sends a connection's output. What the socket takes at once is written by the caller. The
// rest goes to a goroutine, so that the connection keeps reading from a client that is still writing.
type writer struct {
	connection net.Conn
	input      *input
	// abortConnection closes connection.
	abortConnection func()
	// immediate and socket are nil unless the connection implements them.
	socket       activityRecorder
	immediate    immediateWriter
	stallTimeout time.Duration
	// hasAuthenticated stays set after RESET. Until it is set, the backlog is outside the pool and limited to maxUnauthenticatedBytes.
	hasAuthenticated atomic.Bool

	mutex sync.Mutex
	// drained is signalled when isDraining ends.
	drained sync.Cond
	// progressedAt is when the backlog started or last fell.
	progressedAt time.Time
	// activeAt is when the connection last received input or produced replies during a backlog.
	activeAt time.Time
	// evictsAt is set with isEvicting, once other connections need the backlog's memory. Progress cancels the eviction.
	evictsAt     time.Time
	isEvicting   atomic.Bool
	backlog      [][]byte
	backlogBytes atomic.Int64
	charge       quota.Charge
	isDraining   bool
	err          error
}

// write does not retain data. It never blocks; see waitForCapacity.
func (w *writer) write(data []byte) error {
	w.recordActivity()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isDraining && w.err == nil && w.immediate != nil {
		data = data[w.immediate.TryWrite(data):]
	}
	if len(data) == 0 || w.err != nil {
		return w.err
	}
	w.appendBacklogLocked(data)
	if !w.isDraining {
		w.isDraining, w.progressedAt = true, time.Now()
		go w.drain()
	}
	return nil
}

// recordActivity restarts the stall timeouts. A client that is still sending its pipeline reads nothing, and would
// send all of it again if the connection closed.
func (w *writer) recordActivity() {
	if w.socket != nil {
		w.socket.RecordActivity()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isDraining && !w.isEvicting.Load() {
		w.activeAt = time.Now()
		_ = w.connection.SetWriteDeadline(w.activeAt.Add(w.stallTimeout)) // An error means that the connection is already closed.
	}
}

// hasCapacity reports whether the connection may execute further commands. It may not while it has unread
// replies and holds more of the pool than is free, or is being evicted.
func (w *writer) hasCapacity() bool {
	backlogBytes := w.backlogBytes.Load()
	if !w.hasAuthenticated.Load() {
		return backlogBytes <= maxUnauthenticatedBytes
	}
	return backlogBytes == 0 || backlogBytes <= maxBacklogBytes && !w.isEvicting.Load() && !w.charge.Pool.IsHeavy(nil, w.charge.Peer)
}

// waitForCapacity blocks until hasCapacity is true, which a failed connection also makes it. If the client
// cannot finish sending meanwhile, it returns errClientNotReading.
func (w *writer) waitForCapacity() error {
	if w.hasCapacity() {
		return nil
	}
	for !w.hasCapacity() {
		stalledFor := w.getStallDuration()
		if stalledFor >= readAheadDelay && w.input.readAhead(math.MaxInt).isTruncated && stalledFor >= deadlockDelay {
			return errClientNotReading
		}
		time.Sleep(memoryPollInterval)
	}
	return w.getError()
}

func (w *writer) getStallDuration() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.progressedAt)
}

// getError returns the error of a failed write, or nil.
func (w *writer) getError() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.err
}

// evictIfSlow makes the pending write time out if the client is not reading. Its share of the pool does not
// matter, because many clients below their shares can together leave no room for a large reply.
// A client that may be blocked in sending first gets deadlockDelay without capacity, in which the session takes its input.
func (w *writer) evictIfSlow(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isDraining || now.Sub(w.progressedAt) < quota.EvictionInterval || w.backlogBytes.Load() <= unchargedResultBytes {
		return
	}
	if !w.isEvicting.Swap(true) {
		if w.evictsAt = now; now.Sub(w.activeAt) < deadlockDelay {
			w.evictsAt = now.Add(deadlockDelay)
		}
	}
	if !now.Before(w.evictsAt) {
		_ = w.connection.SetWriteDeadline(now) // An error means that the connection is already closed.
	}
}

// appendBacklogLocked joins small writes, so that they cost neither a chunk nor a system call each.
func (w *writer) appendBacklogLocked(data []byte) {
	w.backlogBytes.Add(int64(len(data)))
	if w.hasAuthenticated.Load() {
		w.charge.Add(len(data))
	}
	for len(data) > 0 {
		if len(w.backlog) == 0 || len(w.backlog[len(w.backlog)-1]) == writeChunkBytes {
			w.backlog = append(w.backlog, nil)
		}
		last := &w.backlog[len(w.backlog)-1]
		size := min(len(data), writeChunkBytes-len(*last))
		*last, data = append(*last, data[:size]...), data[size:]
	}
}

func (w *writer) drain() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.backlog) > 0 && w.err == nil {
		chunk := w.backlog[0]
		w.backlog[0], w.backlog = nil, w.backlog[1:]
		w.mutex.Unlock()
		err := w.writeChunk(chunk)
		w.mutex.Lock()
		w.progressedAt, w.err = time.Now(), err
		w.isEvicting.Store(false)
		w.backlogBytes.Add(-int64(len(chunk)))
		w.charge.Add(-min(len(chunk), w.charge.Size()))
	}
	w.backlog, w.isDraining = nil, false
	_ = w.connection.SetWriteDeadline(time.Time{}) // An error means that the connection is already closed.
	w.backlogBytes.Store(0)
	w.charge.Release()
	w.drained.Broadcast()
}

// writeChunk closes the connection after an error, which ends a read in progress.
func (w *writer) writeChunk(chunk []byte) error {
	err := w.connection.SetWriteDeadline(time.Now().Add(w.stallTimeout))
	if err == nil {
		_, err = w.connection.Write(chunk)
	}
	if err != nil {
		w.abortConnection()
	}
	return err
}

// waitUntilDrained returns once all output is sent or has failed.
func (w *writer) waitUntilDrained() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.isDraining {
		w.drained.Wait()
	}
	return w.err
}
