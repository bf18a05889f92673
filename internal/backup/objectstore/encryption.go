package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync/atomic"

	"filippo.io/age"
)

// These are part of the format at https://age-encryption.org/v1. Each chunk of the content is followed by a tag.
const (
	agePrefix     = "age-encryption.org/"
	ageChunkBytes = 64 << 10
	ageTagBytes   = 16
)

var (
	// ErrKey means that the key, or its absence, does not fit the store.
	ErrKey = errors.New("wrong key")
	// ErrCorrupt means that an object cannot be decrypted, although the key fits the store.
	ErrCorrupt = errors.New("the file is truncated or corrupt")
)

// IsEncrypted reports whether content is an age file.
func IsEncrypted(content []byte) bool { return bytes.HasPrefix(content, []byte(agePrefix)) }

// GenerateKey returns the content of a new key file.
func GenerateKey() ([]byte, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "# public key: %s\n%s\n", identity.Recipient(), identity), nil
}

// An encryptedStore keeps each object as an age file. Sizes are those of the plain content.
type encryptedStore struct {
	Store
	identities []age.Identity
	recipient  age.Recipient
	// headerBytes is the size of a file apart from its chunks.
	headerBytes int64
	// hasDecrypted is set once the key is known to fit.
	hasDecrypted atomic.Bool
}

// Encrypt returns store with encryption. keyFile is the content of an age identity file. Its first key encrypts, and each one decrypts.
func Encrypt(store Store, keyFile []byte) (Store, error) {
	// The library rejects a line with a space at either end.
	var trimmed bytes.Buffer
	for line := range bytes.Lines(bytes.TrimPrefix(keyFile, []byte("\ufeff"))) {
		fmt.Fprintf(&trimmed, "%s\n", bytes.TrimSpace(line))
	}
	identities, err := age.ParseIdentities(&trimmed)
	if err != nil {
		// The library's error can quote a secret line.
		return nil, errors.New("expected UTF-8 lines with AGE-SECRET-KEY- that end with LF or CRLF, as 'kvgate backup create-key' and age-keygen write them")
	}
	encrypted := &encryptedStore{Store: store, identities: identities}
	switch first := identities[0].(type) {
	case *age.X25519Identity:
		encrypted.recipient = first.Recipient()
	case *age.HybridIdentity:
		encrypted.recipient = first.Recipient()
	default:
		return nil, fmt.Errorf("the first key has type=%T, which cannot encrypt", first)
	}
	empty, err := encrypted.encryptContent(nil)
	encrypted.headerBytes = int64(len(empty)) - ageTagBytes
	return encrypted, err
}

func (s *encryptedStore) computeEncryptedSize(plainBytes int64) int64 {
	return s.headerBytes + plainBytes + (plainBytes/ageChunkBytes+1)*ageTagBytes
}

func (s *encryptedStore) encryptContent(content []byte) ([]byte, error) {
	output := bytes.NewBuffer(make([]byte, 0, s.computeEncryptedSize(int64(len(content)))))
	writer, err := age.Encrypt(output, s.recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(content)
	err = errors.Join(err, writer.Close())
	return output.Bytes(), err
}

func (s *encryptedStore) Put(ctx context.Context, name string, content []byte) error {
	encrypted, err := s.encryptContent(content)
	if err != nil {
		return err
	}
	return s.Store.Put(ctx, name, encrypted)
}

func (s *encryptedStore) PutIfAbsent(ctx context.Context, name string, content []byte) error {
	encrypted, err := s.encryptContent(content)
	if err != nil {
		return err
	}
	return s.Store.PutIfAbsent(ctx, name, encrypted)
}

func (s *encryptedStore) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	encrypted, err := s.Store.Get(ctx, name, s.computeEncryptedSize(maxBytes))
	if err != nil {
		return nil, err
	}
	reader, err := age.Decrypt(bytes.NewReader(encrypted), s.identities...)
	switch {
	case err == nil:
		s.hasDecrypted.Store(true)
		content := bytes.NewBuffer(make([]byte, 0, len(encrypted)+bytes.MinRead))
		if _, err = io.Copy(content, reader); err == nil {
			return content.Bytes(), nil
		}
	case s.hasDecrypted.Load():
	case errors.As(err, new(*age.NoIdentityMatchError)):
		return nil, fmt.Errorf("%w: no key in --key-file decrypts %s", ErrKey, s.FormatPath(name))
	case len(encrypted) >= len(agePrefix) && !IsEncrypted(encrypted):
		return nil, fmt.Errorf("%w: %s is not encrypted, so it needs no --key-file", ErrKey, s.FormatPath(name))
	}
	return nil, fmt.Errorf("%w: %.200s", ErrCorrupt, err.Error())
}

func (s *encryptedStore) List(ctx context.Context, directory string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for object, err := range s.Store.List(ctx, directory) {
			chunkedBytes := object.SizeBytes - s.headerBytes
			chunkCount := (chunkedBytes + ageChunkBytes + ageTagBytes - 1) / (ageChunkBytes + ageTagBytes)
			if object.SizeBytes = max(chunkedBytes-chunkCount*ageTagBytes, 0); !yield(object, err) {
				return
			}
		}
	}
}
