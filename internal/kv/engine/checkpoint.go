package engine

import (
	"errors"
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

// OpenCheckpoint opens the result of WriteCheckpoint for reading.
func OpenCheckpoint(fileSystem vfs.FS, directory string) (*pebble.DB, error) {
	// Pebble's default logger ends the process at a corrupt table.
	logger := newHealth(Options{Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
	return pebble.Open(directory, &pebble.Options{FS: fileSystem, ReadOnly: true, Logger: logger})
}
