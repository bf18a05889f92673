package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/kiwave/kvgate/internal/quota"
)

const (
	recordHeaderBytes = 5
	// sharedInputBytes holds the largest record twice, so package tls moves its data and never grows it.
	sharedInputBytes = 36 << 10
	// maxSpareInputBytes is the unused capacity that a TLSStream keeps, so that small requests allocate nothing.
	maxSpareInputBytes = 4 << 10
	// maxUnchargedInputBytes holds a record of maxRecordBytes, so no connection of a Channel is charged.
	maxUnchargedInputBytes = maxRecordBytes + 256
	// recordReserveBytes is for the incomplete records that exceed their tenant's share of the request pool. A record
	// cannot be discarded, so this lets the requests of an overloaded tenant be refused on open connections.
	recordReserveBytes = 8 << 20
)

var errRecordMemory = errors.New("the incomplete TLS record exceeds the tenant's share of the request pool")

var sharedInputPool = sync.Pool{New: func() any { return new([sharedInputBytes]byte) }}

// sessionInput has the input buffers of an accepted tls.Conn. Package tls grows them to as much as 40 KiB each,
// at the peer's choice, and has no API that frees them, so they are reached by reflection. Only the connection's
// reader may use them, and only between calls of Read. A nil value leaves them alone. See journal/bugs/tls-input-buffers.md.
type sessionInput struct {
	// ciphertext has the records that are not decrypted yet, and handshake an incomplete handshake message.
	ciphertext, handshake *bytes.Buffer
	// plaintext is the unread part of the latest record. It aliases the memory of ciphertext.
	plaintext *bytes.Reader
	// One of the charges covers what returnBuffer has left. reserveCharge applies if tenantCharge is refused.
	tenantCharge, reserveCharge quota.Charge
}

// borrowBuffer makes the session decrypt in a pooled buffer, until returnBuffer. It returns nil if s is nil, or
// if the plaintext of the handshake's last read is unread.
func (s *sessionInput) borrowBuffer() *[sharedInputBytes]byte {
	if s == nil || s.plaintext.Len() > 0 {
		return nil
	}
	buffer := sharedInputPool.Get().(*[sharedInputBytes]byte)
	*s.ciphertext = *bytes.NewBuffer(append(buffer[:0], s.ciphertext.Bytes()...))
	return buffer
}

// returnBuffer leaves the session only the bytes of an incomplete record or message, and charges them. buffer is
// the result of borrowBuffer. The plaintext is dropped, which is unread only after an error.
func (s *sessionInput) returnBuffer(buffer *[sharedInputBytes]byte) (err error) {
	if s == nil {
		return nil
	}
	s.releaseCharges()
	if size := s.ciphertext.Len() + s.handshake.Len(); size > maxUnchargedInputBytes && !s.tenantCharge.TryAdd(size) && !s.reserveCharge.TryAdd(size) {
		s.ciphertext.Reset()
		err = errRecordMemory
	}
	s.plaintext.Reset(nil)
	resizeBuffer(s.ciphertext, s.ciphertext.Len())
	resizeBuffer(s.handshake, s.handshake.Len())
	if buffer != nil {
		sharedInputPool.Put(buffer)
	}
	return err
}

func (s *sessionInput) releaseCharges() {
	s.tenantCharge.Release()
	s.reserveCharge.Release()
}

// trimBuffers precedes a Read that may block. It sizes the buffer for the next record, if that is incomplete,
// and reports whether it has.
func (s *sessionInput) trimBuffers() bool {
	if s == nil {
		return false
	}
	pending, recordBytes := s.ciphertext.Bytes(), recordHeaderBytes
	if len(pending) >= recordHeaderBytes {
		recordBytes += int(binary.BigEndian.Uint16(pending[3:]))
	}
	if s.plaintext.Len() > 0 || len(pending) >= recordBytes {
		return false
	}
	resizeBuffer(s.handshake, s.handshake.Len())
	if expectedBytes := recordBytes + bytes.MinRead; s.ciphertext.Cap() < expectedBytes || s.ciphertext.Cap() > expectedBytes+maxSpareInputBytes {
		resizeBuffer(s.ciphertext, expectedBytes)
	} else {
		s.ciphertext.Reset()
		s.ciphertext.Write(pending)
	}
	return true
}

// shrinkBuffers leaves the buffers no spare capacity, unless plaintext is unread. It returns their size.
func (s *sessionInput) shrinkBuffers() (retainedBytes int) {
	if s == nil {
		return 0
	}
	if s.plaintext.Len() == 0 {
		s.plaintext.Reset(nil)
		resizeBuffer(s.ciphertext, s.ciphertext.Len())
	}
	resizeBuffer(s.handshake, s.handshake.Len())
	return s.ciphertext.Cap() + s.handshake.Cap()
}

// resizeBuffer moves the content of buffer to a new allocation of capacityBytes.
func resizeBuffer(buffer *bytes.Buffer, capacityBytes int) {
	*buffer = *bytes.NewBuffer(append(make([]byte, 0, capacityBytes), buffer.Bytes()...))
}
