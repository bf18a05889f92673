package objectstore

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newKey(t *testing.T) []byte {
	key, err := GenerateKey()
	requireNoError(t, err)
	return key
}

func openEncrypted(t *testing.T, plain Store, keyFile []byte) Store {
	store, err := Encrypt(plain, keyFile)
	requireNoError(t, err)
	return store
}

func TestEncryptedStoreShowsPlainContentAndSizes(t *testing.T) {
	plain, key := directoryStore{root: t.TempDir()}, newKey(t)
	writer := openEncrypted(t, plain, key)
	// An editor has saved this file, after a rotation.
	reader := openEncrypted(t, plain, bytes.ReplaceAll(slices.Concat([]byte("\ufeff"), newKey(t), []byte("\n  "), key), []byte("\n"), []byte(" \r\n")))
	for _, sizeBytes := range []int{0, 1, ageChunkBytes - 1, ageChunkBytes, ageChunkBytes + 1, 3 * ageChunkBytes} {
		content := bytes.Repeat([]byte("s"), sizeBytes)
		requireNoError(t, writer.Put(t.Context(), "object", content))
		requireNoError(t, writer.PutIfAbsent(t.Context(), "object", []byte("ignored")))
		actual, err := reader.Get(t.Context(), "object", int64(sizeBytes))
		if requireNoError(t, err); !bytes.Equal(actual, content) {
			t.Fatalf("the content has %d bytes, expected %d", len(actual), sizeBytes)
		}
		for object, err := range reader.List(t.Context(), "") {
			if requireNoError(t, err); object.SizeBytes != int64(sizeBytes) {
				t.Fatalf("object=%v, expected %d bytes", object, sizeBytes)
			}
		}
	}
	stored, err := plain.Get(t.Context(), "object", 1<<20)
	if requireNoError(t, err); bytes.Contains(stored, []byte("ssssssss")) {
		t.Fatal("the stored file has the plain content")
	}
	if _, err := openEncrypted(t, plain, newKey(t)).Get(t.Context(), "object", 1<<20); !errors.Is(err, ErrKey) {
		t.Errorf("another key has error=%v", err)
	}
	for offset := 0; offset < len(stored); offset += 1 + offset/2 {
		flipped := slices.Clone(stored)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, stored[:offset]} {
			requireNoError(t, plain.Put(t.Context(), "object", damaged))
			if _, err := reader.Get(t.Context(), "object", 1<<20); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("damage at offset=%d has error=%v", offset, err)
			}
		}
	}
}

func TestInvalidKeyFileIsRejectedWithoutShowingIt(t *testing.T) {
	for _, keyFile := range []string{"", "hunter2\n", "AGE-SECRET-KEY-1HUNTER2"} {
		if _, err := Encrypt(nil, []byte(keyFile)); err == nil || strings.Contains(strings.ToLower(err.Error()), "hunter2") {
			t.Errorf("key_file=%q has error=%v", keyFile, err)
		}
	}
}
