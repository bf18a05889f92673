package engine

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A manifestGuardFS reports a failed manifest write to health instead of to Pebble. Pebble treats that
// error as the end of the process, and leaves its level 0 index half updated, so that picking the next
// compaction can panic. Hiding it is safe: the failed store reports no further success, and guardFS
// keeps Pebble from deleting the files that the stored manifest still names.
type manifestGuardFS struct {
	vfs.FS
	health *health
}

func (g manifestGuardFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(g.PathBase(name), "MANIFEST-") {
		return file, err
	}
	return guardedManifest{file, g.health}, nil
}

func (g manifestGuardFS) Unwrap() vfs.FS { return g.FS }

type guardedManifest struct {
	vfs.File
	health *health
}

func (m guardedManifest) Write(data []byte) (int, error) {
	if _, err := m.File.Write(data); err != nil {
		m.health.recordFailure(fmt.Errorf("write the manifest: %w", err))
	}
	return len(data), nil
}

func (m guardedManifest) Sync() error {
	if err := m.File.Sync(); err != nil {
		m.health.recordFailure(fmt.Errorf("sync the manifest: %w", err))
	}
	return nil
}
