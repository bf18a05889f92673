package engine

import "github.com/kiwave/kvgate/internal/tailprobe"

import (
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// removalStepBytes is what one system call frees of a table.
	removalStepBytes = 2 << 20
	// removalPauseRatio is the pause after a step over its duration. It is no delay where freeing blocks costs nothing.
	removalPauseRatio = 3
)

// A gradualRemovalFS frees the blocks of a table in steps. A file system that discards freed blocks keeps the disk busy
// for the whole file, and a compaction removes hundreds of megabytes at once. The Raft log's syncs wait meanwhile (journal/hand-offs.md).
type gradualRemovalFS struct {
	vfs.FS
}

// Remove returns once the space is free. Pebble calls it for a table only after it has closed the table's readers.
func (fs gradualRemovalFS) Remove(name string) error {
	defer tailprobe.RecordSlow("rm", time.Now())
	if info, err := fs.Stat(name); err != nil || info.Size() <= removalStepBytes || !strings.HasSuffix(name, ".sst") {
		return fs.FS.Remove(name)
	}
	file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fs.FS.Remove(name)
	}
	// Closing frees whatever remains, so no error of the steps matters.
	defer file.Close()
	if err := fs.FS.Remove(name); err != nil {
		return err
	}
	truncateIfUnlinked(int(file.Fd()))
	return nil
}

func (fs gradualRemovalFS) Unwrap() vfs.FS { return fs.FS }

// truncateIfUnlinked leaves a file that a checkpoint still links to, and one that has no descriptor.
func truncateIfUnlinked(descriptor int) {
	var status syscall.Stat_t
	if syscall.Fstat(descriptor, &status) != nil || status.Nlink > 0 {
		return
	}
	for sizeBytes := status.Size - removalStepBytes; sizeBytes > 0; sizeBytes -= removalStepBytes {
		startedAt := time.Now()
		if syscall.Ftruncate(descriptor, sizeBytes) != nil {
			return
		}
		time.Sleep(removalPauseRatio * time.Since(startedAt))
	}
}
