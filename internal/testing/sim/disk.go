package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// DataDirectory is the data directory on every storage node's disk.
	DataDirectory = "/data"
	// DiskBytes is the reported size of a disk.
	DiskBytes = 1 << 30
	// DiskReserveBytes is the free space below which a node refuses writes.
	DiskReserveBytes = 16 << 20
)

// DiskImage is the content of a disk, with the distinction between synced and unsynced writes.
type DiskImage struct {
	*vfs.MemFS
	// cloneMutex excludes Link during a clone: MemFS.Link takes its read lock twice, and would deadlock.
	cloneMutex sync.Mutex
}

func (c *Cluster) newEmptyDisk() *DiskImage {
	if c.options.OmitsSyncedCopies {
		return newDiskImage(vfs.NewMem())
	}
	return newDiskImage(vfs.NewCrashableMem())
}

func newDiskImage(memory *vfs.MemFS) *DiskImage {
	memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: DiskBytes, TotalBytes: DiskBytes})
	return &DiskImage{MemFS: memory}
}

// Link implements vfs.FS.
func (d *DiskImage) Link(oldName, newName string) error {
	d.cloneMutex.Lock()
	defer d.cloneMutex.Unlock()
	return d.MemFS.Link(oldName, newName)
}

// clone returns the disk after a power loss in which each unsynced block and directory entry
// survives with a probability of survivalPercent.
func (d *DiskImage) clone(survivalPercent int, seed uint64) *DiskImage {
	d.cloneMutex.Lock()
	defer d.cloneMutex.Unlock()
	return newDiskImage(d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivalPercent, RNG: rand.New(rand.NewPCG(seed, 0))}))
}

// ListFiles returns the sorted paths of the files under directory that are not empty.
func (d *DiskImage) ListFiles(directory string) []string {
	names, _ := d.List(directory) // A missing directory has no files.
	slices.Sort(names)
	var paths []string
	for _, name := range names {
		path := d.PathJoin(directory, name)
		switch info, err := d.Stat(path); {
		case err != nil:
		case info.IsDir():
			paths = append(paths, d.ListFiles(path)...)
		case info.Size() > 0:
			paths = append(paths, path)
		}
	}
	return paths
}

// CorruptFile durably inverts one byte at position, from 0 to 1, of the file's content before any
// trailing zeros.
func (d *DiskImage) CorruptFile(path string, position float64) error {
	file, err := d.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := d.UnsafeGetFileDataBuffer(path)
	if err != nil {
		return err
	}
	usedBytes := len(strings.TrimRight(string(content), "\x00"))
	offset := int(position * float64(max(usedBytes-1, 0)))
	if _, err := file.WriteAt([]byte{^content[offset]}, int64(offset)); err != nil {
		return err
	}
	return file.Sync()
}

// Disk returns the disk that a storage node uses now or at its next start.
func (c *Cluster) Disk(name string) *DiskImage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machines[name].disk
}

// CopyDisk returns a copy of the synced content of a node's disk. The node may be running.
func (c *Cluster) CopyDisk(name string) *DiskImage {
	c.logger.Info("copy disk", "node", name)
	return c.Disk(name).clone(0, 0)
}

// RestartWithDisk crashes a storage node, if it runs, and starts it on a copy of image.
func (c *Cluster) RestartWithDisk(name string, image *DiskImage) {
	c.Crash(name)
	c.logger.Info("replace disk", "node", name)
	c.mutex.Lock()
	c.machines[name].disk = image.clone(0, 0)
	c.mutex.Unlock()
	c.Restart(name)
}

// RestartWithEmptyDisk is RestartWithDisk with a new disk.
func (c *Cluster) RestartWithEmptyDisk(name string) {
	c.RestartWithDisk(name, c.newEmptyDisk())
}
