package tlsrecord

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// The sizes are the same in every cipher suite.
const (
	nonceBytes = 12
	tagBytes   = 16
)

// The content types of a record.
const (
	typeAlert           = 21
	typeHandshake       = 22
	typeApplicationData = 23
)

type cipherSuite struct {
	keyBytes int
	newHash  func() hash.Hash
	newAEAD  func(key []byte) (cipher.AEAD, error)
}

var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {16, sha256.New, newGCM},
	tls.TLS_AES_256_GCM_SHA384:       {32, sha512.New384, newGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {32, sha256.New, chacha20poly1305.New},
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// expandLabel is HKDF-Expand-Label with an empty context (section 7.1).
func (s *cipherSuite) expandLabel(secret []byte, label string, sizeBytes int) ([]byte, error) {
	label = "tls13 " + label
	return hkdf.Expand(s.newHash, secret, string([]byte{0, byte(sizeBytes), byte(len(label))})+label+"\x00", sizeBytes)
}

// trafficKeys protect the records of one direction.
type trafficKeys struct {
	suite          *cipherSuite
	secret         []byte
	aead           cipher.AEAD
	sequenceNumber uint64
	// nonce is a field so that a record allocates nothing.
	iv, nonce [nonceBytes]byte
}

// setSecret derives the key and the IV (section 7.3), and restarts the sequence.
func (k *trafficKeys) setSecret(suite *cipherSuite, secret []byte) error {
	if expectedBytes := suite.newHash().Size(); len(secret) != expectedBytes {
		return fmt.Errorf("the TLS traffic secret has %d bytes, expected %d", len(secret), expectedBytes)
	}
	key, keyErr := suite.expandLabel(secret, "key", suite.keyBytes)
	iv, ivErr := suite.expandLabel(secret, "iv", nonceBytes)
	aead, aeadErr := suite.newAEAD(key)
	if err := errors.Join(keyErr, ivErr, aeadErr); err != nil {
		return err
	}
	*k = trafficKeys{suite: suite, secret: secret, aead: aead, iv: [nonceBytes]byte(iv)}
	return nil
}

// updateSecret follows a KeyUpdate message (section 7.2).
func (k *trafficKeys) updateSecret() error {
	next, err := k.suite.expandLabel(k.secret, "traffic upd", len(k.secret))
	if err != nil {
		return err
	}
	return k.setSecret(k.suite, next)
}

// computeNonce returns that of the next record (section 5.3).
func (k *trafficKeys) computeNonce() []byte {
	const offset = nonceBytes - 8
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[offset:], binary.BigEndian.Uint64(k.iv[offset:])^k.sequenceNumber)
	return k.nonce[:]
}

// appendRecord encrypts content, which has at most MaxPlaintextBytes (section 5.2).
func (k *trafficKeys) appendRecord(buffer []byte, contentType byte, content []byte) []byte {
	start, bodyBytes := len(buffer), len(content)+1+tagBytes
	buffer = append(slices.Grow(buffer, HeaderBytes+bodyBytes), typeApplicationData, 3, 3, byte(bodyBytes>>8), byte(bodyBytes))
	buffer = append(append(buffer, content...), contentType)
	bodyStart := start + HeaderBytes
	buffer = k.aead.Seal(buffer[:bodyStart], k.computeNonce(), buffer[bodyStart:], buffer[start:bodyStart])
	k.sequenceNumber++
	return buffer
}

// openRecord decrypts a whole record in place. A failure leaves the sequence number unchanged.
func (k *trafficKeys) openRecord(record []byte) (contentType byte, content []byte, err error) {
	body := record[HeaderBytes:]
	padded, err := k.aead.Open(body[:0], k.computeNonce(), body, record[:HeaderBytes])
	if err != nil {
		return 0, nil, errBadRecordMAC
	}
	k.sequenceNumber++
	if len(padded) > MaxPlaintextBytes+1 {
		return 0, nil, errRecordOverflow
	}
	inner := bytes.TrimRight(padded, "\x00")
	if len(inner) == 0 {
		return 0, nil, errUnexpectedMessage
	}
	return inner[len(inner)-1], inner[:len(inner)-1], nil
}
