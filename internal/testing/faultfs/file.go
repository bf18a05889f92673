package faultfs

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readPollInterval is how soon a delayed read notices a change of the latency.
const readPollInterval = 10 * time.Millisecond

// readOnlyFile is a file from FS.Open.
type readOnlyFile struct {
	vfs.File
	fs *FS
}

func (f readOnlyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for elapsed := time.Duration(0); ; elapsed += readPollInterval {
		remaining := time.Duration(f.fs.readLatency.Load()) - elapsed
		if remaining <= 0 {
			return f.File.ReadAt(buffer, offset)
		}
		time.Sleep(min(remaining, readPollInterval))
	}
}

// file is a writable file or a directory of an FS.
type file struct {
	vfs.File
	fs   *FS
	path string
	// offset is the position of the next Read or Write.
	offset int64
}

func (fs *FS) wrapFile(path string, inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: inner, fs: fs, path: path}, nil
}

func (f *file) Read(buffer []byte) (int, error) {
	byteCount, err := f.File.Read(buffer)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *file) Write(data []byte) (int, error) {
	if err := f.allocateUpTo(f.offset + int64(len(data))); err != nil {
		return 0, err
	}
	byteCount, err := f.File.Write(data)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.allocateUpTo(offset + int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

// allocateUpTo charges only for growth, because an overwrite needs no new blocks.
func (f *file) allocateUpTo(endOffset int64) error {
	if !f.fs.isSpaceLimited() {
		return nil
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	return f.fs.allocateSpace(f.path, max(endOffset-info.Size(), 0))
}

func (f *file) Sync() error {
	if err := f.fs.injectSyncFaults(f.path); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *file) SyncData() error {
	if err := f.fs.injectSyncFaults(f.path); err != nil {
		return err
	}
	return f.File.SyncData()
}
