package transport

import (
	"crypto/tls"
	"net"
	"os"
	"time"

	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/quota"
)

// errUntrimmedInput is temporary, so a tls.Conn stays usable after it.
var errUntrimmedInput error = &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}

// NewTLSListener is tls.NewListener for the protocols other than the binary one, with the limits of a
// handshakeLimiter. Its connections are of type *TLSStream. Handshakes take turns in scheduler, or if that is nil in
// one of the listener's own. share is that of the port.
func NewTLSListener(listener net.Listener, config *tls.Config, share fdlimit.Share, scheduler *quota.Scheduler) net.Listener {
	return &streamListener{newHandshakeLimiter(listener, share, scheduler), config}
}

type streamListener struct {
	*handshakeLimiter
	config *tls.Config
}

func (l *streamListener) Accept() (net.Conn, error) {
	conn, guard, err := l.acceptGuarded()
	if err != nil {
		return nil, err
	}
	stream := &TLSStream{socket: guardedSocket{Conn: conn, guard: guard}}
	stream.Conn = tls.Server(&stream.socket, l.config)
	stream.input = getSessionInput(stream.Conn)
	return stream, nil
}

// TLSStream is an accepted TLS connection. Until MarkAuthenticated, it may be closed for a newer one.
type TLSStream struct {
	*tls.Conn
	socket guardedSocket
	input  *sessionInput
	// isEstablished is set after the handshake. Only the reader uses it.
	isEstablished bool
}

func (s *TLSStream) Read(buffer []byte) (int, error) {
	if !s.isEstablished {
		if err := runServerHandshake(s.Conn); err != nil {
			return 0, err
		}
		s.isEstablished, s.socket.requiresTrim = true, s.input != nil
		s.socket.guard.finishHandshake()
	}
	for {
		s.socket.isTrimmed = s.input.trimBuffers()
		size, err := s.Conn.Read(buffer)
		if size > 0 {
			s.socket.guard.recordPlaintext()
		}
		if err != errUntrimmedInput { //nolint:errorlint // Read returns this very value.
			return size, err
		}
		if size > 0 {
			return size, nil
		}
	}
}

// ShrinkInput precedes a long time without a Read. It returns the memory that the unread input still takes.
func (s *TLSStream) ShrinkInput() (retainedBytes int) { return s.input.shrinkBuffers() }

// NetConn returns the connection that the listener has wrapped.
func (s *TLSStream) NetConn() net.Conn { return s.socket.Conn }

// CloseSocket is Close without a message to the peer, so it never blocks.
func (s *TLSStream) CloseSocket() { _ = s.socket.Close() }

// GetDelayEnd returns when the connection has last waited for a handshake slot, or zero.
func (s *TLSStream) GetDelayEnd() time.Time { return s.socket.guard.getDelayEnd() }

// MarkAuthenticated frees the connection's handshake slots.
func (s *TLSStream) MarkAuthenticated() { s.socket.guard.releaseSlots(true) }

type guardedSocket struct {
	net.Conn
	guard *handshakeGuard
	// If requiresTrim is set, each Read needs a new isTrimmed. Otherwise package tls would continue after a record
	// without plaintext, such as a key update, and block with the buffer of the earlier records.
	requiresTrim, isTrimmed bool
}

func (s *guardedSocket) Read(buffer []byte) (int, error) {
	if s.requiresTrim && !s.isTrimmed {
		return 0, errUntrimmedInput
	}
	s.isTrimmed = false
	return s.guard.readCiphertext(s.Conn, buffer)
}

func (s *guardedSocket) Close() error {
	s.guard.recordClose()
	return s.Conn.Close()
}
