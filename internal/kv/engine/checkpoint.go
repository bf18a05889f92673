package engine

import (
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteCheckpoint creates a database in directory that has the committed keys of spans. It links the tables instead of
// copying them. Keys outside spans can be missing or outdated.
func (e *Engine) WriteCheckpoint(directory string, spans []pebble.CheckpointSpan) error {
	if err := e.Acquire(); err != nil {
		return err
	}
	defer e.Release()
	if err := e.Flush(); err != nil {
		return err
	}
	// manifestGuardFS reports a failed write of the checkpoint's manifest only to health.
	return errors.Join(e.db.Checkpoint(directory, pebble.WithRestrictToSpans(spans)), e.health.getFailure())
}

// OpenCheckpoint opens the result of WriteCheckpoint for reading. It writes nothing, so directory may be read-only.
func OpenCheckpoint(fileSystem vfs.FS, directory string) (*pebble.DB, error) {
	// Pebble's default logger ends the process at a corrupt table.
	logger := newHealth(Options{Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
	return pebble.Open(directory, &pebble.Options{FS: locklessFS{fileSystem}, ReadOnly: true, Logger: logger})
}

// locklessFS omits the LOCK file, which Pebble creates even with ReadOnly. A checkpoint has no writer to exclude.
type locklessFS struct{ vfs.FS }

func (locklessFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
