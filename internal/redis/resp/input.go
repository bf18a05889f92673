package resp

import (
	"bytes"
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kiwave/kvgate/internal/quota"
)

const (
	readAheadChunkBytes = 64 << 10
	// chunkOverheadBytes covers a chunk's slice header and the rounding of its allocation.
	chunkOverheadBytes = 64
)

// An input is the receiving side of a connection. Many clients read no reply until they have sent a whole pipeline,
// so it also receives while the session waits for the client to read.
type input struct {
	server     *Server
	connection net.Conn
	writer     *writer
	// deadline, which may be zero, and ignoresShutdown apply to Read. Only the session uses them.
	deadline        time.Time
	ignoresShutdown bool
	// allowsReadAhead keeps a client without a credential out of the shared pool.
	allowsReadAhead atomic.Bool

	// mutex is held during each read of connection.
	mutex       sync.Mutex
	hasDeadline bool
	// chunks is what readAhead has received and Read has not returned.
	chunks []inputChunk
	charge quota.Charge
	// receivedAt is when connection was last read. Later input arrives after it, unless that read left some.
	receivedAt time.Time
	// queuedAt is the earliest time at which the data of the latest Read can have arrived, if it was waiting.
	queuedAt time.Time
}

type inputChunk struct {
	data      []byte
	arrivedAt time.Time
}

func (i *input) Read(buffer []byte) (int, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if err := i.setDeadlineLocked(i.deadline); err != nil {
		return 0, err
	}
	// Shutdown sets isStopping before its own deadline, so either that deadline or this check holds.
	if !i.ignoresShutdown && i.server.isStopping.Load() {
		return 0, net.ErrClosed
	}
	if len(i.chunks) == 0 {
		i.queuedAt = i.receivedAt
		return i.receiveLocked(buffer)
	}
	i.queuedAt = i.chunks[0].arrivedAt
	size := 0
	for len(i.chunks) > 0 && size < len(buffer) {
		copiedBytes := copy(buffer[size:], i.chunks[0].data)
		size += copiedBytes
		i.charge.Add(-copiedBytes)
		if i.chunks[0].data = i.chunks[0].data[copiedBytes:]; len(i.chunks[0].data) == 0 {
			i.chunks[0], i.chunks = inputChunk{}, i.chunks[1:]
			i.charge.Add(-chunkOverheadBytes)
		}
	}
	return size, nil
}

func (i *input) receiveLocked(buffer []byte) (int, error) {
	size, err := i.connection.Read(buffer)
	if size > 0 {
		i.receivedAt = time.Now()
		i.writer.recordActivity()
	}
	return size, err
}

func (i *input) setDeadlineLocked(deadline time.Time) error {
	if !i.hasDeadline && deadline.IsZero() {
		return nil
	}
	i.hasDeadline = !deadline.IsZero()
	return i.connection.SetReadDeadline(deadline)
}

// readAhead keeps what the socket has for later calls of Read, as far as maxBytes and the free memory allow.
func (i *input) readAhead(maxBytes int) (sample inputSample) {
	if !i.allowsReadAhead.Load() || !i.mutex.TryLock() {
		return sample
	}
	defer i.mutex.Unlock()
	for buffer := []byte(nil); hasSocketData(findSocket(i.connection)); {
		if i.charge.Size() >= maxBytes || i.charge.Pool.IsHeavy(nil, i.charge.Peer) || !i.charge.TryAdd(readAheadChunkBytes+chunkOverheadBytes) {
			sample.isTruncated = true
			return sample
		}
		if buffer == nil {
			buffer = make([]byte, readAheadChunkBytes)
		}
		// After an error, Read meets the end of the connection.
		_ = i.setDeadlineLocked(time.Now().Add(memoryPollInterval))
		arrivedAt := cmp.Or(sample.arrivedAt, i.receivedAt)
		size, _ := i.receiveLocked(buffer)
		if i.charge.Add(size - readAheadChunkBytes); size == 0 {
			i.charge.Add(-chunkOverheadBytes)
			break
		}
		sample.arrivedAt = arrivedAt
		i.chunks = append(i.chunks, inputChunk{bytes.Clone(buffer[:size]), arrivedAt})
	}
	// The socket is empty, so later input arrives after this time.
	i.receivedAt = time.Now()
	return sample
}

// hasUnreadData reports whether Read would return data without waiting.
func (i *input) hasUnreadData() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return len(i.chunks) > 0 || hasSocketData(findSocket(i.connection))
}

// hasSocketData reports whether the kernel has unread bytes of raw, which may be nil. It does not block.
func hasSocketData(raw syscall.RawConn) (hasData bool) {
	if raw == nil {
		return false
	}
	// Control fails only for a closed socket.
	_ = raw.Control(func(descriptor uintptr) {
		size, _, _ := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		hasData = size > 0
	})
	return hasData
}

func (i *input) release() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.chunks = nil
	i.charge.Release()
}

// findSocket returns nil if connection has no socket.
func findSocket(connection net.Conn) syscall.RawConn {
	if socket, isSocket := unwrapTLS(connection).(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

func unwrapTLS(connection net.Conn) net.Conn {
	if secured, isTLS := connection.(interface{ NetConn() net.Conn }); isTLS {
		return secured.NetConn()
	}
	return connection
}
