package engine

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestOpenTellsDamageFromOtherErrors(t *testing.T) {
	resize := func(getSize func(int64) int64) func(string) error {
		return func(path string) error {
			info, err := os.Stat(path)
			if err != nil {
				return err
			}
			return os.Truncate(path, getSize(info.Size()))
		}
	}
	for _, test := range []struct {
		name, pattern string
		modify        func(path string) error
		isCorruption  bool
	}{
		{"empty table", "*.sst", resize(func(int64) int64 { return 0 }), true},
		{"truncated table", "*.sst", resize(func(size int64) int64 { return size - 1 }), true},
		{"extended table", "*.sst", resize(func(size int64) int64 { return size + 1 }), true},
		{"missing format marker", "marker.format-version.*", os.Remove, true},
		{"newer format", "marker.format-version.*", func(path string) error { return os.Rename(path, path+"9") }, false},
		{"stray file", "LOCK", func(path string) error { return os.Rename(path, filepath.Join(filepath.Dir(path), "marker.x")) }, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory := t.TempDir()
			store, err := Open(directory, Options{CacheBytes: 2 << 20})
			requireNoError(t, err)
			requireNoError(t, errors.Join(store.db.Set([]byte("key"), nil, pebble.NoSync), store.Flush(), store.Close()))
			paths, err := filepath.Glob(filepath.Join(directory, test.pattern))
			requireNoError(t, err)
			requireNoError(t, test.modify(paths[0]))
			if store, err = Open(directory, Options{CacheBytes: 2 << 20}); err == nil {
				requireNoError(t, store.Close())
			}
			if err == nil || IsCorruption(err) != test.isCorruption {
				t.Errorf("Open returned error=%v, expected one with is_corruption=%t", err, test.isCorruption)
			}
		})
	}
}
