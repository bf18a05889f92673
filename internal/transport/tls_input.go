package transport

import (
	"bytes"
	"errors"
	"sync"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport/tlsrecord"
)

const (
	// sharedInputBytes holds the largest record twice, so that a read completes one.
	sharedInputBytes = 36 << 10
	// minSpareInputBytes lets the read of a record's end include the header of the next, or a whole small record.
	minSpareInputBytes = 512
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

// sessionInput has the input buffers of a serverSession. Only the connection's reader may use them. See journal/tls-records.md.
type sessionInput struct {
	// ciphertext has the records that are not decrypted yet, and handshake an incomplete handshake message.
	ciphertext, handshake bytes.Buffer
	// plaintext is the unread part of the latest record. It aliases the memory of ciphertext.
	plaintext []byte
	// borrowed is nil unless it is the memory of ciphertext.
	borrowed *[sharedInputBytes]byte
	// One of the charges covers what returnBuffer has left. reserveCharge applies if tenantCharge is refused.
	tenantCharge, reserveCharge quota.Charge
}

// borrowBuffer makes the session decrypt in a pooled buffer, until returnBuffer. s may be nil.
func (s *sessionInput) borrowBuffer() {
	if s != nil {
		s.borrowed = sharedInputPool.Get().(*[sharedInputBytes]byte)
		moveBuffer(&s.ciphertext, s.borrowed[:])
	}
}

// returnBuffer leaves the session only the bytes of an incomplete record or message, and charges them. The plaintext is
// dropped, which is unread only after an error.
func (s *sessionInput) returnBuffer() (err error) {
	if s == nil {
		return nil
	}
	s.releaseCharges()
	if size := s.ciphertext.Len() + s.handshake.Len(); size > maxUnchargedInputBytes && !s.tenantCharge.TryAdd(size) && !s.reserveCharge.TryAdd(size) {
		s.ciphertext.Reset()
		err = errRecordMemory
	}
	s.plaintext = nil
	s.shrinkBuffers()
	sharedInputPool.Put(s.borrowed)
	s.borrowed = nil
	return err
}

func (s *sessionInput) releaseCharges() {
	s.tenantCharge.Release()
	s.reserveCharge.Release()
}

// prepareBuffer precedes a read of ciphertext, which may block. It sizes the buffer for the incomplete record.
func (s *sessionInput) prepareBuffer() {
	s.plaintext = nil
	expectedBytes := tlsrecord.MeasureRecord(s.ciphertext.Bytes()) + minSpareInputBytes
	if capacity := s.ciphertext.Cap(); s.borrowed == nil && (capacity < expectedBytes || capacity > expectedBytes+maxSpareInputBytes) {
		moveBuffer(&s.ciphertext, make([]byte, expectedBytes))
		return
	}
	pending := s.ciphertext.Bytes()
	s.ciphertext.Reset()
	s.ciphertext.Write(pending)
}

// shrinkBuffers leaves the buffers no spare capacity, unless plaintext is unread. It returns their size.
func (s *sessionInput) shrinkBuffers() (retainedBytes int) {
	if len(s.plaintext) == 0 {
		s.plaintext = nil
		moveBuffer(&s.ciphertext, make([]byte, s.ciphertext.Len()))
	}
	moveBuffer(&s.handshake, make([]byte, s.handshake.Len()))
	return s.ciphertext.Cap() + s.handshake.Cap()
}

// moveBuffer moves the content of buffer to memory.
func moveBuffer(buffer *bytes.Buffer, memory []byte) {
	*buffer = *bytes.NewBuffer(append(memory[:0], buffer.Bytes()...))
}
