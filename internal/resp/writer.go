package resp

import (
	"net"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/membudget"
)

const (
	// maxBacklogBytes is the unsent output at which a connection executes no further command. It is
	// large because many clients read nothing until they have sent a whole pipeline.
	maxBacklogBytes = 64 << 20
	// minBacklogBytes is that limit while the budget of all connections is exceeded.
	minBacklogBytes = 64 << 10
	// writeChunkBytes is the progress that a client must allow within each stall timeout.
	writeChunkBytes = 64 << 10
)

// A writer sends a connection's output. What the socket takes at once is written by the caller. The
// rest goes to a goroutine, so that the connection keeps reading from a client that is still writing.
type writer struct {
	connection   net.Conn
	immediate    immediateWriter
	stallTimeout time.Duration

	mutex sync.Mutex
	// progressed is signalled when backlogBytes falls or isDraining ends.
	progressed   sync.Cond
	backlog      [][]byte
	backlogBytes int
	charge       membudget.Charge
	isDraining   bool
	err          error
}

// write does not retain data. It blocks while the backlog is past its limit.
func (w *writer) write(data []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isDraining && w.err == nil {
		data = data[w.immediate.tryWrite(data):]
	}
	if len(data) == 0 || w.err != nil {
		return w.err
	}
	w.appendBacklogLocked(data)
	if !w.isDraining {
		w.isDraining = true
		go w.drain()
	}
	for w.err == nil && (w.backlogBytes > maxBacklogBytes || w.backlogBytes > minBacklogBytes && w.charge.Budget.IsExceeded()) {
		w.progressed.Wait()
	}
	return w.err
}

// appendBacklogLocked joins small writes, so that they cost neither a chunk nor a system call each.
func (w *writer) appendBacklogLocked(data []byte) {
	w.backlogBytes += len(data)
	w.charge.Add(len(data))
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
		w.backlogBytes, w.err = w.backlogBytes-len(chunk), err
		w.charge.Add(-len(chunk))
		w.progressed.Broadcast()
	}
	w.backlog, w.backlogBytes, w.isDraining = nil, 0, false
	w.charge.Release()
	w.progressed.Broadcast()
}

// writeChunk closes the connection after an error, which ends a read in progress.
func (w *writer) writeChunk(chunk []byte) error {
	err := w.connection.SetWriteDeadline(time.Now().Add(w.stallTimeout))
	if err == nil {
		_, err = w.connection.Write(chunk)
	}
	if err == nil {
		return w.connection.SetWriteDeadline(time.Time{})
	}
	_ = w.connection.Close()
	return err
}

// waitUntilDrained returns once all output is sent or has failed.
func (w *writer) waitUntilDrained() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.isDraining {
		w.progressed.Wait()
	}
	return w.err
}
