package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"regexp"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/fdlimit"
)

const (
	contentTypeHandshake       = 22
	contentTypeApplicationData = 23
	keyUpdateMessage           = "\x18\x00\x00\x01\x00"
)

// recordEncrypter builds a client's records of TLS_AES_128_GCM_SHA256 (RFC 8446), because package tls starts no key update.
type recordEncrypter struct {
	t              *testing.T
	trafficSecret  []byte
	sequenceNumber byte
}

func (e *recordEncrypter) expandLabel(label string, sizeBytes int) []byte {
	label = "tls13 " + label
	expanded, err := hkdf.Expand(sha256.New, e.trafficSecret, string([]byte{0, byte(sizeBytes), byte(len(label))})+label+"\x00", sizeBytes)
	requireError(e.t, err, nil)
	return expanded
}

func (e *recordEncrypter) encryptRecord(contentType byte, content []byte, paddingBytes int) []byte {
	block, err := aes.NewCipher(e.expandLabel("key", 16))
	requireError(e.t, err, nil)
	aead, err := cipher.NewGCM(block)
	requireError(e.t, err, nil)
	nonce, plaintext := e.expandLabel("iv", aead.NonceSize()), slices.Concat(content, []byte{contentType}, make([]byte, paddingBytes))
	nonce[len(nonce)-1] ^= e.sequenceNumber
	e.sequenceNumber++
	header := binary.BigEndian.AppendUint16([]byte{contentTypeApplicationData, 3, 3}, uint16(len(plaintext)+aead.Overhead()))
	return append(header, aead.Seal(nil, nonce, plaintext, header)...)
}

// encryptKeyUpdate splits the message into records of fragmentBytes.
func (e *recordEncrypter) encryptKeyUpdate(fragmentBytes, paddingBytes int) (records []byte) {
	for fragment := range slices.Chunk([]byte(keyUpdateMessage), fragmentBytes) {
		records = append(records, e.encryptRecord(contentTypeHandshake, fragment, paddingBytes)...)
	}
	e.trafficSecret, e.sequenceNumber = e.expandLabel("traffic upd", sha256.Size), 0
	return records
}

func TestStreamFreesItsBufferAfterKeyUpdate(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured, streams, received := newTLSFixture(t), make(chan *TLSStream, 1), make(chan []byte, 1)
		var keyLog bytes.Buffer
		secured.client.KeyLogWriter = &keyLog
		listener, err := f.network.Host("server").Listen(serverAddress)
		requireError(t, err, nil)
		defer listener.Close()
		go func() {
			conn, _ := NewTLSListener(listener, secured.server, fdlimit.HTTPPort, nil).Accept()
			defer conn.Close()
			streams <- conn.(*TLSStream)
			data, _ := io.ReadAll(conn)
			received <- data
		}()
		sender := f.dialRecordSender(t, secured, (*tls.Conn).Handshake)
		defer sender.Close()
		if suite := sender.session.ConnectionState().CipherSuite; suite != tls.TLS_AES_128_GCM_SHA256 {
			t.Skipf("cipher_suite=%s, because the CPU has no AES instructions", tls.CipherSuiteName(suite))
		}
		secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1])
		requireError(t, err, nil)
		encrypter, input, plaintext := recordEncrypter{t: t, trafficSecret: secret}, (<-streams).input, newPayload(1, largestRecordBytes)
		cases := []struct{ fragmentBytes, paddingBytes int }{{5, 0}, {5, 6000}, {2, 0}, {2, 2000}}
		for _, test := range cases {
			sender.ciphertext.Write(encrypter.encryptRecord(contentTypeApplicationData, plaintext, 0))
			sender.ciphertext.Write(encrypter.encryptKeyUpdate(test.fragmentBytes, test.paddingBytes))
			sender.sendCiphertext(sender.ciphertext.Len())
			if size := input.ciphertext.Cap() + input.handshake.Cap(); size >= 2*maxSpareInputBytes {
				t.Errorf("retained_bytes=%d after a key update with %+v, expected an idle buffer", size, test)
			}
		}
		sender.ciphertext.Write(encrypter.encryptRecord(contentTypeApplicationData, plaintext, 0))
		sender.sendCiphertext(sender.ciphertext.Len())
		requireError(t, sender.Close(), nil)
		requireEqual(t, "is_plaintext_intact", bytes.Equal(<-received, bytes.Repeat(plaintext, len(cases)+1)), true)
	})
}
