package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
)

// versioned is embedded in a document whose format version depends on its entries. Others have minFormatVersion.
type versioned struct {
	formatVersion int
}

func (v *versioned) getVersioned() *versioned { return v }

type versionedDocument interface{ getVersioned() *versioned }

// envelope is the outer object of every JSON file. SHA256 covers the exact bytes of Content.
type envelope struct {
	FormatVersion int             `json:"format_version"`
	SHA256        string          `json:"sha256"`
	Content       json.RawMessage `json:"content"`
}

func computeChecksum(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}

func encodeDocument(document any) ([]byte, error) {
	content, err := json.Marshal(document)
	if err != nil {
		return nil, err
	}
	version := minFormatVersion
	if written, isVersioned := document.(versionedDocument); isVersioned {
		version = max(version, written.getVersioned().formatVersion)
	}
	// The content is already compact, so the envelope embeds it unchanged.
	return json.Marshal(envelope{FormatVersion: version, SHA256: computeChecksum(content), Content: content})
}

func writeDocument(ctx context.Context, store objectstore.Store, name string, document any) error {
	encoded, err := encodeDocument(document)
	if err != nil {
		return err
	}
	return store.Put(ctx, name, encoded)
}

// createDocument is writeDocument, but keeps an existing file. The caller reads the file to learn whose it is.
func createDocument(ctx context.Context, store objectstore.Store, name string, document any) error {
	encoded, err := encodeDocument(document)
	if err != nil {
		return err
	}
	return store.PutIfAbsent(ctx, name, encoded)
}

func readFile(ctx context.Context, store objectstore.Store, name string) ([]byte, error) {
	content, err := store.Get(ctx, name, maxFileBytes)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, &DamageError{Path: store.FormatPath(name), Problem: "the file is missing", cause: fs.ErrNotExist}
	case errors.Is(err, objectstore.ErrTooLarge):
		return nil, newDamageError(store, name, "the file exceeds the limit of %d bytes", maxFileBytes)
	case errors.Is(err, objectstore.ErrCorrupt):
		return nil, newDamageError(store, name, "%v", err)
	}
	return content, err
}

func readDocument(ctx context.Context, store objectstore.Store, name string, document any) error {
	encoded, err := readFile(ctx, store, name)
	if err != nil {
		return err
	}
	if objectstore.IsEncrypted(encoded) {
		return fmt.Errorf("%w: %s is encrypted, so it needs --key-file", objectstore.ErrKey, store.FormatPath(name))
	}
	var outer envelope
	if err := json.Unmarshal(encoded, &outer); err != nil {
		return newDamageError(store, name, "the file is truncated or corrupt: %v", err)
	}
	if outer.FormatVersion < minFormatVersion || outer.FormatVersion > formatVersion {
		return newDamageError(store, name, "format_version=%d is not supported, expected %d to %d", outer.FormatVersion, minFormatVersion, formatVersion)
	}
	if actual := computeChecksum(outer.Content); actual != outer.SHA256 {
		return newDamageError(store, name, "the content has sha256=%s, expected %.64q", actual, outer.SHA256)
	}
	if err := json.Unmarshal(outer.Content, document); err != nil {
		return newDamageError(store, name, "the content is invalid: %v", err)
	}
	if read, isVersioned := document.(versionedDocument); isVersioned {
		read.getVersioned().formatVersion = outer.FormatVersion
	}
	return nil
}

func hasFile(ctx context.Context, store objectstore.Store, name string) (bool, error) {
	_, err := store.Get(ctx, name, maxFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
