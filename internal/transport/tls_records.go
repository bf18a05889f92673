package transport

import (
	"cmp"
	"crypto/tls"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// maxRecordBytes is the plaintext of one TLS record. On a dialed connection, package tls keeps a buffer as
	// large as the largest record that it has received, so smaller records keep idle connections small.
	// See journal/security.md.
	maxRecordBytes = 4 << 10
	// maxCiphertextBytes holds a frameBuffer's records, and the key updates that a peer can ask for.
	maxCiphertextBytes = largeBufferBytes + 4<<10
)

var ciphertextPool = sync.Pool{New: func() any { return &frameBuffer{bytes: make([]byte, maxCiphertextBytes)} }}

// A tlsSession is a *tls.Conn on a dialed connection, and a *serverSession on an accepted one.
type tlsSession interface {
	io.ReadWriter
	Handshake() error
	ConnectionState() tls.ConnectionState
}

// recordLayer is the net.Conn under a tlsSession. Until isEstablished it passes I/O through. Afterwards
// it does none: Read returns what the socket has already received, and Write collects records. The
// session thus only encrypts and decrypts, and the socket keeps its pooled buffers, its kernel
// timestamps, its inline writes and one system call for many records.
type recordLayer struct {
	net.Conn
	session       tlsSession
	isEstablished bool
	// guard is nil on a dialed connection.
	guard *handshakeGuard
	// input is nil on a dialed connection, whose peer sends records of maxRecordBytes.
	input *sessionInput
	// received is ciphertext that the session has not read yet. Only the reader uses it.
	received []byte

	// mutex guards collected: a tls.Conn's reader writes records too, in answer to a key update.
	mutex     sync.Mutex
	collected *frameBuffer
	// unsent precedes collected, from unsentOffset on. Only the writer uses them.
	unsent       *frameBuffer
	unsentOffset int
}

// Read reports the end of the received data as a timeout, after which the session stays usable.
func (r *recordLayer) Read(buffer []byte) (int, error) {
	if !r.isEstablished {
		return r.guard.readCiphertext(r.Conn, buffer)
	}
	if len(r.received) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	if err := r.guard.checkBuffered(); err != nil {
		return 0, err
	}
	size := copy(buffer, r.received)
	r.guard.recordCiphertext(size)
	r.received = r.received[size:]
	return size, nil
}

func (r *recordLayer) Write(record []byte) (int, error) {
	if !r.isEstablished {
		return r.Conn.Write(record)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.collected == nil {
		r.collected = ciphertextPool.Get().(*frameBuffer)
	}
	if r.collected.size+len(record) > maxCiphertextBytes {
		return 0, errBacklogFull
	}
	r.collected.size += copy(r.collected.bytes[r.collected.size:], record)
	return len(record), nil
}

// wrapConsumer returns a consumer of ciphertext that passes the plaintext to consume.
func (r *recordLayer) wrapConsumer(consume func([]byte, time.Time) error) func([]byte, time.Time) error {
	return func(ciphertext []byte, receivedAt time.Time) (err error) {
		r.received = ciphertext
		r.input.borrowBuffer()
		buffer := acquireBuffer(largeBufferBytes)
		// Records are joined, so that the decoder sees the frames whole and copies them once.
		for readErr := error(nil); err == nil && readErr == nil; {
			for buffer.size = 0; readErr == nil && buffer.size < len(buffer.bytes); {
				var size int
				size, readErr = r.session.Read(buffer.bytes[buffer.size:])
				if buffer.size += size; size > 0 {
					r.guard.recordPlaintext()
				}
			}
			err = consume(buffer.bytes[:buffer.size], receivedAt)
			if err == nil && readErr != os.ErrDeadlineExceeded { //nolint:errorlint // Read returns this very value.
				err = readErr
			}
		}
		r.received = nil
		releaseBuffer(buffer)
		return cmp.Or(err, r.input.returnBuffer())
	}
}

// encrypt sets unsent, which must be nil, to the records of plaintext.
func (r *recordLayer) encrypt(plaintext []byte) error {
	for len(plaintext) > 0 {
		size, err := r.session.Write(plaintext[:min(len(plaintext), maxRecordBytes)])
		if err != nil {
			return err
		}
		plaintext = plaintext[size:]
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unsent, r.unsentOffset, r.collected = r.collected, 0, nil
	return nil
}

// tryWrite implements socket.tryWrite.
func (r *recordLayer) tryWrite(plaintext []byte, raw *rawSocket) (consumedBytes int, isComplete bool) {
	if r.encrypt(plaintext) != nil || r.unsent == nil {
		return 0, false // The session keeps its error.
	}
	r.unsentOffset = raw.tryWrite(r.unsent.bytes[:r.unsent.size])
	if isComplete = r.unsentOffset == r.unsent.size; isComplete {
		r.releaseUnsent()
	}
	return len(plaintext), isComplete
}

// write implements socket.write. After an incomplete tryWrite, plaintext is empty.
func (r *recordLayer) write(plaintext []byte) error {
	if r.unsent == nil {
		if err := r.encrypt(plaintext); err != nil || r.unsent == nil {
			return err
		}
	}
	_, err := r.Conn.Write(r.unsent.bytes[r.unsentOffset:r.unsent.size])
	r.releaseUnsent()
	return err
}

func (r *recordLayer) releaseUnsent() {
	r.unsent.size = 0
	ciphertextPool.Put(r.unsent)
	r.unsent = nil
}
