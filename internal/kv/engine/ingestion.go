package engine

import (
	"context"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateTable starts a table for Ingest, with the settings of the last level.
func (e *Engine) CreateTable(path string) (*sstable.Writer, error) {
	file, err := bufferedTableFS{e.fs}.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	options := e.pebbleOptions
	// Incremental syncs keep one large fsync from delaying the Raft log on the same disk.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: options.BytesPerSync})
	writerOptions := options.MakeWriterOptions(len(options.Levels)-1, options.FormatMajorVersion.MaxTableFormat())
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions), nil
}

// IsTableFull reports whether table, from CreateTable, should take no further key.
func (e *Engine) IsTableFull(table *sstable.Writer) bool {
	return table.Raw().EstimatedSize() >= e.pebbleOptions.MemTableSize
}

// Ingest adds the closed tables at paths, atomically and durably. Calls must not be concurrent, because
// Pebble panics if an ingestion splits a file that a failed one has split.
func (e *Engine) Ingest(paths []string) error {
	if err := e.Acquire(); err != nil {
		return err
	}
	defer e.Release()
	if err := e.db.Ingest(context.Background(), paths); err != nil {
		return err
	}
	return e.health.getFailure()
}
