package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/transport/tlsrecord"
)

const (
	// maxServerNameBytes is the limit of a DNS name. The connection's state keeps a name of any length.
	maxServerNameBytes = 255
	// alertTimeout bounds the write of a session's last record.
	alertTimeout = 5 * time.Second
)

var (
	errNotEstablished = errors.New("the TLS handshake is not complete")
	errWriteClosed    = errors.New("the TLS session is closed for writing")
)

var recordPool = sync.Pool{New: func() any { return new([tlsrecord.MaxRecordBytes]byte) }}

// serverSession is tls.Server with the bounded buffers of a sessionInput. It allows one Read at a time.
type serverSession struct {
	// Conn carries the ciphertext.
	net.Conn
	input            *sessionInput
	runHandshakeOnce func() error
	// records is nil until the handshake is complete, and is stored after state.
	records atomic.Pointer[tlsrecord.Session]
	state   tls.ConnectionState

	// writeMutex is held during a write, and guards writeErr. That is permanent, because a record may be incomplete.
	writeMutex sync.Mutex
	writeErr   error
}

func newServerSession(conn net.Conn, config *tls.Config) *serverSession {
	s := &serverSession{Conn: conn, input: &sessionInput{}}
	s.runHandshakeOnce = sync.OnceValue(func() error {
		records, state, err := tlsrecord.Accept(conn, config, &s.input.ciphertext)
		if err != nil {
			return err
		}
		if size := len(state.ServerName); size > maxServerNameBytes {
			return fmt.Errorf("the TLS server name has %d bytes, the limit is %d", size, maxServerNameBytes)
		}
		s.state = state
		s.records.Store(records)
		return nil
	})
	return s
}

// Handshake may be repeated. The first Read or Write calls it.
func (s *serverSession) Handshake() error { return s.runHandshakeOnce() }

// ConnectionState returns the zero value until the handshake is complete.
func (s *serverSession) ConnectionState() tls.ConnectionState {
	if s.records.Load() == nil {
		return tls.ConnectionState{}
	}
	return s.state
}

// Read can be repeated after a timeout.
func (s *serverSession) Read(buffer []byte) (int, error) {
	if err := s.Handshake(); err != nil || len(buffer) == 0 {
		return 0, err
	}
	input := s.input
	for len(input.plaintext) == 0 {
		recordBytes, data, err := s.records.Load().OpenRecord(input.ciphertext.Bytes(), &input.handshake)
		input.ciphertext.Next(recordBytes)
		input.plaintext = data
		if err == nil && recordBytes == 0 {
			err = s.receiveCiphertext()
		}
		if err != nil {
			return 0, err
		}
	}
	size := copy(buffer, input.plaintext)
	input.plaintext = input.plaintext[size:]
	return size, nil
}

func (s *serverSession) receiveCiphertext() error {
	s.input.prepareBuffer()
	ciphertext := &s.input.ciphertext
	free := ciphertext.AvailableBuffer()
	size, err := s.Conn.Read(free[:cap(free)])
	ciphertext.Write(free[:size])
	switch {
	case size > 0:
		return nil // The connection repeats an error.
	case errors.Is(err, io.EOF) && ciphertext.Len() > 0:
		return io.ErrUnexpectedEOF
	default:
		return err
	}
}

func (s *serverSession) Write(data []byte) (size int, err error) {
	if err := s.Handshake(); err != nil {
		return 0, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	buffer := recordPool.Get().(*[tlsrecord.MaxRecordBytes]byte)
	defer recordPool.Put(buffer)
	for chunk := range slices.Chunk(data, tlsrecord.MaxPlaintextBytes) {
		if s.writeErr != nil {
			break
		}
		record, err := s.records.Load().AppendData(buffer[:0], chunk)
		if err != nil {
			return size, err
		}
		if _, s.writeErr = s.Conn.Write(record); s.writeErr == nil {
			size += len(chunk)
		}
	}
	return size, s.writeErr
}

// CloseWrite tells the peer that no data follows. It leaves the socket open.
func (s *serverSession) CloseWrite() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.sendAlertLocked()
}

// Close sends no alert during a Write, which it must interrupt.
func (s *serverSession) Close() error {
	if s.writeMutex.TryLock() {
		_ = s.sendAlertLocked() // Without the alert, the peer still sees the end of the connection.
		s.writeMutex.Unlock()
	}
	return s.Conn.Close()
}

func (s *serverSession) sendAlertLocked() error {
	records := s.records.Load()
	switch {
	case records == nil:
		return errNotEstablished
	case errors.Is(s.writeErr, errWriteClosed):
		return nil
	case s.writeErr != nil:
		return s.writeErr
	}
	_ = s.SetWriteDeadline(time.Now().Add(alertTimeout)) // A failure also fails the write.
	_, err := s.Conn.Write(records.AppendAlert(nil))
	s.writeErr = errWriteClosed
	return err
}
