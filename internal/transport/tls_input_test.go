package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/quota"
)

const largestRecordBytes = 16 << 10

// recordSender is a TLS client with the largest records. After its handshake, only sendCiphertext writes to the socket.
type recordSender struct {
	net.Conn
	t          *testing.T
	session    *tls.Conn
	ciphertext *bytes.Buffer
}

func (f *fixture) dialRecordSender(t *testing.T, secured *tlsFixture, greet func(*tls.Conn) error) *recordSender {
	sender, config := &recordSender{Conn: f.sendUnauthenticated(nil), t: t}, secured.client.Clone()
	config.DynamicRecordSizingDisabled = true
	sender.session = tls.Client(sender, config)
	requireError(t, greet(sender.session), nil)
	sender.ciphertext = &bytes.Buffer{}
	return sender
}

func sendTestToken(session *tls.Conn) error {
	_, err := exchangePrefaces(session, testToken)
	return err
}

func (s *recordSender) Write(data []byte) (int, error) {
	if s.ciphertext != nil {
		return s.ciphertext.Write(data)
	}
	return s.Conn.Write(data)
}

func (s *recordSender) encryptPlaintext(plaintext []byte) {
	_, err := s.session.Write(plaintext)
	requireError(s.t, err, nil)
}

// sendCiphertext returns once the server has read sizeBytes more.
func (s *recordSender) sendCiphertext(sizeBytes int) {
	_, err := s.Conn.Write(s.ciphertext.Next(sizeBytes))
	requireError(s.t, err, nil)
	time.Sleep(10 * time.Millisecond)
	synctest.Wait()
}

// sendRandomRecords sends plaintext in records and writes of random sizes, and calls check after each write.
func (s *recordSender) sendRandomRecords(random *rand.Rand, plaintext []byte, check func()) {
	for remaining := bytes.NewBuffer(plaintext); remaining.Len() > 0; {
		s.encryptPlaintext(remaining.Next(1 + random.IntN(2*largestRecordBytes)))
	}
	for s.ciphertext.Len() > 0 {
		s.sendCiphertext(1 + random.IntN(1<<random.IntN(17)))
		check()
	}
}

func TestBinaryConnectionKeepsOnlyItsIncompleteRecord(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured, payloads, random := newTLSFixture(t), make(chan []byte, 1), rand.New(rand.NewPCG(1, 1))
		f.startTLS(secured, func(call *Call) { payloads <- call.Payload }, func([]byte) {})
		sender := f.dialRecordSender(t, secured, sendTestToken)
		for index := range 20 {
			payload := newPayload(index, maxFramePayloadBytes)
			sender.sendRandomRecords(random, encodeFrame(kindRequest, 0, 1, payload), func() {})
			requireEqual(t, "is_payload_intact", bytes.Equal(<-payloads, payload), true)
			input := secured.lastAccepted.Load().records.input
			requireEqual(t, "retained_bytes", input.ciphertext.Cap()+input.handshake.Cap(), 0)
		}
	})
}

func TestStreamKeepsAtMostOneRecord(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured, streams, random := newTLSFixture(t), make(chan *TLSStream, 1), rand.New(rand.NewPCG(1, 1))
		listener, err := f.network.Host("server").Listen(serverAddress)
		requireError(t, err, nil)
		defer listener.Close()
		plaintext, received := newPayload(1, 1<<20), make(chan []byte)
		go func() {
			conn, _ := NewTLSListener(listener, secured.server, fdlimit.HTTPPort, nil).Accept()
			defer conn.Close()
			streams <- conn.(*TLSStream)
			data, _ := io.ReadAll(conn)
			received <- data
		}()
		sender := f.dialRecordSender(t, secured, (*tls.Conn).Handshake)
		input := (<-streams).input
		sender.sendRandomRecords(random, plaintext, func() {
			// A header that arrives during a read adds its record to the spare capacity.
			if size := input.ciphertext.Cap(); size > largestRecordBytes+2*maxSpareInputBytes {
				t.Fatalf("retained_bytes=%d, expected room for one record", size)
			}
		})
		requireEqual(t, "is_idle_buffer_small", input.ciphertext.Cap() < 2*maxSpareInputBytes, true)
		requireError(t, sender.Close(), nil)
		requireEqual(t, "is_plaintext_intact", bytes.Equal(<-received, plaintext), true)
	})
}

func TestShrunkStreamKeepsOnlyItsUnreadInput(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured, plaintext := newTLSFixture(t), newPayload(1, 2*largestRecordBytes)
		listener, err := f.network.Host("server").Listen(serverAddress)
		requireError(t, err, nil)
		defer listener.Close()
		go func() {
			sender := f.dialRecordSender(t, secured, (*tls.Conn).Handshake)
			sender.encryptPlaintext(plaintext)
			sender.sendCiphertext(sender.ciphertext.Len())
		}()
		conn, err := NewTLSListener(listener, secured.server, fdlimit.HTTPPort, nil).Accept()
		requireError(t, err, nil)
		defer conn.Close()
		for index, part := range [][]byte{plaintext[:10], plaintext[10:largestRecordBytes], plaintext[largestRecordBytes:]} {
			received := make([]byte, len(part))
			_, err := io.ReadFull(conn, received)
			requireError(t, err, nil)
			requireEqual(t, "is_plaintext_intact", bytes.Equal(received, part), true)
			if size := conn.(*TLSStream).ShrinkInput(); index == 0 && size < largestRecordBytes || index == 2 && size > 0 {
				t.Errorf("retained_bytes=%d after part %d", size, index)
			}
		}
		time.Sleep(time.Second)
	})
}

func TestIncompleteRecordsAreChargedAndBounded(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured, pool := newTLSFixture(t), quota.NewPool(8*largestRecordBytes)
		listener, err := secured.wrapNetwork(f.network.Host("server")).Listen(serverAddress)
		requireError(t, err, nil)
		server := NewServer(echoPayload, ServerOptions{RequestPool: pool})
		server.recordReserve = quota.NewPool(4 * largestRecordBytes)
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		frame := encodeFrame(kindRequest, 0, 1, newPayload(1, largestRecordBytes-headerBytes))
		var senders []*recordSender
		for range 20 {
			sender := f.dialRecordSender(t, secured, sendTestToken)
			sender.encryptPlaintext(frame)
			if sender.sendCiphertext(largestRecordBytes); !isClosedByServer(sender) {
				senders = append(senders, sender)
			}
		}
		// The tenant's share holds 5 records, and the reserve 3.
		requireEqual(t, "open_count", len(senders), 5+3)
		requireEqual(t, "charged_bytes", pool.Used(), 5*largestRecordBytes)

		f.client.Network = secured.wrapNetwork(f.client.Network)
		requireError(t, callEcho(t.Context(), f.newChannel(ChannelOptions{}), newPayload(1, 100)), nil)
		for _, sender := range senders[1:] {
			sender.sendCiphertext(sender.ciphertext.Len())
			deadlineErr := sender.SetReadDeadline(time.Time{})
			_, err := io.ReadFull(sender.session, make([]byte, len(frame)))
			requireError(t, errors.Join(deadlineErr, err), nil)
		}
		requireError(t, senders[0].Close(), nil)
		time.Sleep(time.Second)
		requireEqual(t, "charged_bytes", pool.Used()+server.recordReserve.Used(), 0)
	})
}

func TestLongServerNameClosesTheConnection(t *testing.T) {
	runOnBothTLSListeners(t, func(t *testing.T, f *fixture, callServer func()) {
		session := tls.Client(f.sendUnauthenticated(nil), &tls.Config{ServerName: strings.Repeat("x", maxServerNameBytes+1), InsecureSkipVerify: true})
		requireError(t, session.Handshake(), nil)
		requireEqual(t, "is_refused", sendTestToken(session) != nil, true)
		callServer()
	})
}
