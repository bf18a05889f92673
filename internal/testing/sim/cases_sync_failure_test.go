package sim_test

import (
	"maps"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// pageCache models Linux: a failed fsync marks the file's dirty pages clean, so they stay readable
// and no later fsync writes them, unless they are written again.
type pageCache struct {
	// pathPart selects the files that are modeled.
	pathPart string

	mutex         sync.Mutex
	failsNextSync bool
	// dirtyOffsets and cacheOnlyOffsets hold the offsets of the non-zero bytes, by path.
	dirtyOffsets, cacheOnlyOffsets map[string]map[int64]bool
}

func (c *pageCache) recordWrite(path string, data []byte, offset int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.dirtyOffsets[path] == nil {
		c.dirtyOffsets[path] = map[int64]bool{}
	}
	for index, value := range data {
		if value != 0 {
			c.dirtyOffsets[path][offset+int64(index)] = true
		}
	}
}

func (c *pageCache) recordSync(path string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	dirty := c.dirtyOffsets[path]
	delete(c.dirtyOffsets, path)
	if c.failsNextSync && len(dirty) > 0 && !strings.HasSuffix(path, ".tmp") {
		c.failsNextSync, c.cacheOnlyOffsets[path] = false, dirty
		return syscall.EIO
	}
	maps.DeleteFunc(c.cacheOnlyOffsets[path], func(offset int64, _ bool) bool { return dirty[offset] })
	return nil
}

type cachingFS struct {
	vfs.FS
	cache *pageCache
}

func (fs cachingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return fs.wrapFile(path, file, err)
}

func (fs cachingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return fs.wrapFile(path, file, err)
}

func (fs cachingFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.Contains(path, fs.cache.pathPart) {
		return file, err
	}
	return &cachingFile{File: file, cache: fs.cache, path: path}, nil
}

type cachingFile struct {
	vfs.File
	cache  *pageCache
	path   string
	offset int64
}

func (f *cachingFile) Write(data []byte) (int, error) {
	f.cache.recordWrite(f.path, data, f.offset)
	f.offset += int64(len(data))
	return f.File.Write(data)
}

func (f *cachingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.cache.recordWrite(f.path, data, offset)
	return f.File.WriteAt(data, offset)
}

func (f *cachingFile) SyncData() error { return f.Sync() }

func (f *cachingFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	// A log segment is renamed after its first sync, and stays open.
	defer func() { f.path = strings.Replace(f.path, ".tmp", ".log", 1) }()
	return f.cache.recordSync(f.path)
}

// A node that restarts without a reboot must not build on bytes that a power loss would remove.
func TestRestartAfterFailedSyncPersistsCachedPages(t *testing.T) {
	t.Parallel()
	for _, pathPart := range []string{"/log/0", "MANIFEST"} {
		t.Run(strings.Trim(pathPart, "/0"), func(t *testing.T) {
			cache := &pageCache{pathPart: pathPart, dirtyOffsets: map[string]map[int64]bool{}, cacheOnlyOffsets: map[string]map[int64]bool{}}
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				cache.mutex.Lock()
				cache.failsNextSync = true
				cache.mutex.Unlock()
				s.putValues(50, 4<<10, 10*time.Millisecond)
				if err := s.Storage("s0").Err(); err == nil || !strings.Contains(err.Error(), syscall.EIO.Error()) {
					t.Fatalf("the node has error=%v, expected it to stop with EIO", err)
				}
				s.Restart("s0")
				s.WaitHealthy(recoveryTimeout)
				s.forEachLeader(s.verifyValues)
				cache.mutex.Lock()
				defer cache.mutex.Unlock()
				for path, offsets := range cache.cacheOnlyOffsets {
					if len(offsets) > 0 {
						t.Errorf("path=%s has %d bytes that are readable but not on the disk", path, len(offsets))
					}
				}
			}, func(name string, config *node.StorageConfig) {
				if name == "s0" {
					config.FS = cachingFS{config.FS, cache}
				}
			})
		})
	}
}
