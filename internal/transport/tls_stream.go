package transport

import (
	"crypto/tls"
	"net"
	"time"

	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/quota"
)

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
	stream.serverSession = newServerSession(&stream.socket, l.config)
	return stream, nil
}

// TLSStream is an accepted TLS connection. Until MarkAuthenticated, it may be closed for a newer one.
type TLSStream struct {
	*serverSession
	socket guardedSocket
	// isEstablished is set after the handshake. Only the reader uses it.
	isEstablished bool
}

func (s *TLSStream) Read(buffer []byte) (int, error) {
	if !s.isEstablished {
		if err := s.Handshake(); err != nil {
			return 0, err
		}
		s.isEstablished = true
		s.socket.guard.finishHandshake()
	}
	size, err := s.serverSession.Read(buffer)
	if size > 0 {
		s.socket.guard.recordPlaintext()
	}
	return size, err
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
}

func (s *guardedSocket) Read(buffer []byte) (int, error) {
	return s.guard.readCiphertext(s.Conn, buffer)
}

func (s *guardedSocket) Close() error {
	s.guard.recordClose()
	return s.Conn.Close()
}
