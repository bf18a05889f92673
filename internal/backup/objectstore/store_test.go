package objectstore

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
)

func TestInvalidLocationsAreRejectedWithoutShowingSecrets(t *testing.T) {
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "absent"))
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY"} {
		t.Setenv(name, "")
	}
	const endpoint = "http://127.0.0.1:1"
	for _, test := range []struct{ location, endpoint, expected string }{
		{"", endpoint, "is empty"},
		{"gs://bucket", endpoint, `scheme="gs"`},
		{"s3:/bucket/monday", "", "expected s3://BUCKET"},
		{"bucket/monday", endpoint, "--s3-endpoint contradicts"},
		{"s3://", endpoint, "expected s3://BUCKET"},
		{"s3://user:hunter2@bucket", endpoint, "without a port or credentials"},
		{"s3://my bucket/monday", endpoint, `bucket="my bucket"`},
		{"s3://bucket", "127.0.0.1:1", "must be http://"},
		{"s3://bucket", "http://user:hunter2@127.0.0.1:1", "without a path or credentials"},
		{"s3://bucket", endpoint, "found no S3 credentials"},
	} {
		if _, err := Open(test.location, test.endpoint); err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%+v: error=%v", test, err)
		}
	}
}

func TestGetRefusesAnObjectAboveTheLimit(t *testing.T) {
	store := directoryStore{root: filepath.Join(t.TempDir(), "new", "directory")}
	if err := store.Put(t.Context(), "a/b", []byte("12345")); err != nil {
		t.Fatal(err)
	}
	if _, err := store.Get(t.Context(), "a/b", 4); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("error=%v, expected ErrTooLarge", err)
	}
}
