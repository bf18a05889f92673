package kv

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A readObservingFS reports each read of a table, which blocks its goroutine unless the page cache has the data.
type readObservingFS struct {
	vfs.FS
	observeRead func(delta int64)
}

func (fs readObservingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return observedTable{file, fs.observeRead}, nil
}

func (fs readObservingFS) Unwrap() vfs.FS { return fs.FS }

type observedTable struct {
	vfs.File
	observeRead func(delta int64)
}

func (t observedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	t.observeRead(1)
	defer t.observeRead(-1)
	return t.File.ReadAt(buffer, offset)
}
