package engine

import (
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// rewriteManifests makes the readable content of Pebble's manifests durable. After a crash or a failed
// fsync their last edit may be only in the page cache, and pebble.Open deletes the tables that this
// edit made obsolete without syncing it.
func rewriteManifests(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, "MANIFEST-") {
			err = rewriteFile(fileSystem, fileSystem.PathJoin(directory, name))
		}
	}
	return err
}

// rewriteFile writes the content again, because a failed fsync marks its pages clean.
func rewriteFile(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err == nil {
		_, err = file.WriteAt(content, 0)
	}
	return errors.Join(err, file.Sync(), file.Close())
}
