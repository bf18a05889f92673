// Package faultfs injects disk faults into any vfs.FS: fsync and read latency, stalls, a full disk and
// I/O errors. It is for tests and fault benchmarks.
//
// All methods are safe for concurrent use. No lock is held while a call is delayed, so an FS works
// inside a testing/synctest bubble. A failed call has no effect on the inner file system.
package faultfs

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is a vfs.FS with faults. It starts with none.
type FS struct {
	vfs.FS

	mutex sync.Mutex
	// resumed is non-nil during a stall, and is closed at its end.
	resumed     chan struct{}
	syncLatency time.Duration
	syncErr     error
	createErr   error
	// createSuffix selects the files to which createErr applies.
	createSuffix string
	isDelayed    func(path string) bool
	isFailed     func(path string) bool
	// freeBytes is negative if the space is not limited.
	freeBytes int64
	// linkCounts has, for each path of a file with hard links, the number of that file's paths.
	linkCounts map[string]*int

	injectedErrorCount atomic.Int64
	readLatency        atomic.Int64
}

// New wraps inner.
func New(inner vfs.FS) *FS {
	return &FS{FS: inner, freeBytes: -1, linkCounts: map[string]*int{}}
}

// Stall blocks every sync until Resume. Reads and writes continue, as they do in the page cache.
func (fs *FS) Stall() {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.resumed == nil {
		fs.resumed = make(chan struct{})
	}
}

// Resume ends a stall.
func (fs *FS) Resume() {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.resumed != nil {
		close(fs.resumed)
		fs.resumed = nil
	}
}

// SetSyncLatency delays every sync by latency, before the data becomes durable.
func (fs *FS) SetSyncLatency(latency time.Duration) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.syncLatency = latency
}

// SetReadLatency delays every ReadAt of a file from Open by latency. A change also applies to the reads in progress.
func (fs *FS) SetReadLatency(latency time.Duration) {
	fs.readLatency.Store(int64(latency))
}

// SetDelayFilter limits stalls and the latency of syncs to the paths for which isDelayed returns true. Nil selects all.
func (fs *FS) SetDelayFilter(isDelayed func(path string) bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.isDelayed = isDelayed
}

// SetFailureFilter limits FailSyncs to the paths for which isFailed returns true. Nil selects all.
func (fs *FS) SetFailureFilter(isFailed func(path string) bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.isFailed = isFailed
}

// FailSyncs makes every sync return err, typically syscall.EIO. Nil ends the fault.
func (fs *FS) FailSyncs(err error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.syncErr = err
}

// FailCreates makes every Create return err, such as syscall.ENOSPC for a lack of inodes. Nil ends the fault.
func (fs *FS) FailCreates(err error) { fs.FailCreatesWithSuffix("", err) }

// FailCreatesWithSuffix is FailCreates for the names that end in suffix.
func (fs *FS) FailCreatesWithSuffix(suffix string, err error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.createSuffix, fs.createErr = suffix, err
}

// SetFreeBytes sets the free space that GetDiskUsage reports. Writes that extend a file consume it
// and fail with ENOSPC once it is exhausted; removing a file's last link returns its size. A negative
// freeBytes removes the limit.
func (fs *FS) SetFreeBytes(freeBytes int64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.freeBytes = freeBytes
}

// InjectedErrorCount returns the number of calls that FailSyncs, FailCreates and SetFreeBytes have failed.
func (fs *FS) InjectedErrorCount() int64 {
	return fs.injectedErrorCount.Load()
}

// GetDiskUsage implements vfs.FS.
func (fs *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if err != nil || fs.freeBytes < 0 {
		return usage, err
	}
	usage.AvailBytes = min(usage.AvailBytes, uint64(fs.freeBytes))
	usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	return usage, nil
}

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mutex.Lock()
	createErr, suffix := fs.createErr, fs.createSuffix
	fs.mutex.Unlock()
	if createErr != nil && strings.HasSuffix(name, suffix) {
		fs.injectedErrorCount.Add(1)
		return nil, &os.PathError{Op: "open", Path: name, Err: createErr}
	}
	inner, err := fs.FS.Create(name, category)
	return fs.wrapFile(name, inner, err)
}

// Open implements vfs.FS.
func (fs *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{inner, fs}, nil
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := fs.FS.OpenReadWrite(name, category, options...)
	return fs.wrapFile(name, inner, err)
}

// ReuseForWrite implements vfs.FS.
func (fs *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	inner, err := fs.FS.ReuseForWrite(oldName, newName, category)
	return fs.wrapFile(newName, inner, err)
}

// OpenDir implements vfs.FS.
func (fs *FS) OpenDir(name string) (vfs.File, error) {
	inner, err := fs.FS.OpenDir(name)
	return fs.wrapFile(name, inner, err)
}

// Link implements vfs.FS.
func (fs *FS) Link(oldName, newName string) error {
	if err := fs.FS.Link(oldName, newName); err != nil {
		return err
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.linkCounts[oldName] == nil {
		fs.linkCounts[oldName] = new(1)
	}
	fs.linkCounts[newName] = fs.linkCounts[oldName]
	*fs.linkCounts[newName]++
	return nil
}

// Remove implements vfs.FS.
func (fs *FS) Remove(name string) error {
	info, statErr := fs.Stat(name)
	if err := fs.FS.Remove(name); err != nil {
		return err
	}
	if fs.dropLink(name) == 0 && statErr == nil && !info.IsDir() {
		return fs.allocateSpace(name, -info.Size())
	}
	return nil
}

// RemoveAll implements vfs.FS.
func (fs *FS) RemoveAll(name string) error {
	// Only the space depends on these calls. The inner RemoveAll reports any error.
	if info, err := fs.Stat(name); err == nil && !info.IsDir() {
		return fs.Remove(name)
	}
	children, _ := fs.List(name)
	for _, child := range children {
		_ = fs.RemoveAll(fs.PathJoin(name, child))
	}
	return fs.FS.RemoveAll(name)
}

// dropLink returns the number of other paths of the file at name.
func (fs *FS) dropLink(name string) int {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	linkCount := fs.linkCounts[name]
	if linkCount == nil {
		return 0
	}
	delete(fs.linkCounts, name)
	*linkCount--
	return *linkCount
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS {
	return fs.FS
}

func (fs *FS) isSpaceLimited() bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.freeBytes >= 0
}

// allocateSpace releases space if byteCount is negative.
func (fs *FS) allocateSpace(path string, byteCount int64) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.freeBytes < 0 {
		return nil
	}
	if byteCount > fs.freeBytes {
		fs.injectedErrorCount.Add(1)
		return &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	fs.freeBytes -= byteCount
	return nil
}

// injectSyncFaults applies the latency, then the stall, then the error.
func (fs *FS) injectSyncFaults(path string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.isDelayed == nil || fs.isDelayed(path) {
		if latency := fs.syncLatency; latency > 0 {
			fs.mutex.Unlock()
			time.Sleep(latency)
			fs.mutex.Lock()
		}
		for resumed := fs.resumed; resumed != nil; resumed = fs.resumed {
			fs.mutex.Unlock()
			<-resumed
			fs.mutex.Lock()
		}
	}
	if fs.syncErr != nil && (fs.isFailed == nil || fs.isFailed(path)) {
		fs.injectedErrorCount.Add(1)
		return &os.PathError{Op: "sync", Path: path, Err: fs.syncErr}
	}
	return nil
}
