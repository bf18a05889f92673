// Package objectstore stores named byte strings in a directory or an S3-compatible bucket.
//
// Invariants:
//   - Put is atomic and durable: after a crash an object is complete or absent.
//   - S3 credentials come only from the environment or the shared credentials file.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
)

// Object is an entry of a listing.
type Object struct {
	Name      string
	SizeBytes int64
}

// Store is safe for concurrent use. Names are relative and separated by slashes.
type Store interface {
	Put(ctx context.Context, name string, content []byte) error
	// PutIfAbsent is Put, but keeps an existing object. That is no error, because an earlier attempt can have written it.
	PutIfAbsent(ctx context.Context, name string, content []byte) error
	// Get returns an error that matches fs.ErrNotExist for a missing object, and ErrTooLarge for one above maxBytes.
	Get(ctx context.Context, name string, maxBytes int64) ([]byte, error)
	// List yields the objects below directory, which is empty for all of them. An error is the last element.
	List(ctx context.Context, directory string) iter.Seq2[Object, error]
	Delete(ctx context.Context, name string) error
	// FormatPath returns the path or URL of an object, for messages.
	FormatPath(name string) string
}

// ErrTooLarge means that an object exceeds the limit given to Get.
var ErrTooLarge = errors.New("too large")

// Open returns the store at location, which is a path or s3://BUCKET[/PREFIX]. It does no I/O on the store.
// s3Endpoint is the URL of the S3 service; if it is empty, the environment decides.
func Open(location, s3Endpoint string) (Store, error) {
	switch scheme, rest, hasScheme := strings.Cut(location, "://"); {
	case location == "":
		return nil, errors.New("the location is empty, expected a directory or s3://BUCKET/PREFIX")
	case hasScheme && scheme == "s3":
		return openBucket(rest, s3Endpoint)
	case hasScheme:
		return nil, fmt.Errorf("the location has scheme=%q, expected a directory or s3://BUCKET/PREFIX", scheme)
	case strings.HasPrefix(strings.ToLower(location), "s3:"):
		return nil, errors.New(`the location starts with "s3:", expected s3://BUCKET/PREFIX; for a directory of that name, put ./ before it`)
	case s3Endpoint != "":
		return nil, fmt.Errorf("--s3-endpoint contradicts location=%q, which is a directory; expected s3://BUCKET/PREFIX", location)
	}
	return directoryStore{root: location}, nil
}

func readContent(reader io.Reader, sizeBytes, maxBytes int64) ([]byte, error) {
	if sizeBytes > maxBytes || sizeBytes < 0 {
		return nil, fmt.Errorf("%w: it has %d bytes, expected at most %d", ErrTooLarge, sizeBytes, maxBytes)
	}
	content := make([]byte, sizeBytes)
	_, err := io.ReadFull(reader, content)
	return content, err
}
