//go:build unix

package resp

import (
	"net"
	"syscall"
)

// An immediateWriter writes to a plain TCP socket without blocking. With any other connection it
// writes nothing.
type immediateWriter struct {
	socket syscall.RawConn
	// attempt is bound once, since a closure per write would allocate.
	attempt      func(descriptor uintptr) bool
	data         []byte
	writtenBytes int
}

func (w *immediateWriter) attach(connection net.Conn) {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	if socket, err := tcp.SyscallConn(); err == nil {
		w.socket = socket
		w.attempt = func(descriptor uintptr) bool {
			w.writtenBytes, _ = syscall.Write(int(descriptor), w.data)
			return true
		}
	}
}

// tryWrite returns the number of bytes written. The blocking write of the rest reports any error.
func (w *immediateWriter) tryWrite(data []byte) int {
	if w.socket == nil {
		return 0
	}
	w.data, w.writtenBytes = data, 0
	_ = w.socket.Write(w.attempt)
	w.data = nil
	return max(w.writtenBytes, 0)
}
