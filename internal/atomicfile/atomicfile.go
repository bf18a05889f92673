// Package atomicfile writes files atomically and durably. A crash leaves either the previous content or the new one, and
// possibly a temporary file.
package atomicfile

import (
	"errors"
	"os"
	"path"
	"path/filepath"
)

// temporaryPattern follows the name of a file while it is written.
const temporaryPattern = ".*.tmp"

// IsTemporaryName reports whether listedName can be a write of name that is in progress, or was interrupted.
func IsTemporaryName(listedName, name string) bool {
	isMatch, _ := path.Match(name+temporaryPattern, listedName)
	return isMatch
}

// Create is Replace, but its error matches fs.ErrExist if filePath exists once the content is complete.
func Create(filePath string, write func(*os.File) error) error {
	return publishFile(filePath, write, renameExclusively)
}

// Replace gives the file at filePath the content that write produces. Only its owner can read it, unless write changes its mode.
func Replace(filePath string, write func(*os.File) error) error {
	return publishFile(filePath, write, os.Rename)
}

func renameExclusively(oldPath, newPath string) error {
	if os.Link(oldPath, newPath) == nil {
		return os.Remove(oldPath)
	}
	// Either newPath exists, or the file system has no hard links. An empty file then reserves the name.
	reserved, err := os.OpenFile(newPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = reserved.Close(); err == nil {
		err = os.Rename(oldPath, newPath)
	}
	if err != nil {
		return errors.Join(err, os.Remove(newPath))
	}
	return nil
}

func publishFile(filePath string, write func(*os.File) error, rename func(oldPath, newPath string) error) error {
	file, err := os.CreateTemp(filepath.Dir(filePath), filepath.Base(filePath)+temporaryPattern)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = rename(file.Name(), filePath)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(filepath.Dir(filePath))
}

// SyncDirectory makes the names in directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
