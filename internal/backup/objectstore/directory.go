package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
)

// directoryStore creates files that only their owner can read, because they hold users' data.
type directoryStore struct {
	root string
}

func (s directoryStore) FormatPath(name string) string {
	return filepath.Join(s.root, filepath.FromSlash(name))
}

func (s directoryStore) Put(_ context.Context, name string, content []byte) error {
	return s.putFile(name, content, WriteFile)
}

func (s directoryStore) PutIfAbsent(_ context.Context, name string, content []byte) error {
	if err := s.putFile(name, content, CreateFile); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (s directoryStore) putFile(name string, content []byte, publish func(string, func(*os.File) error) error) error {
	if err := createDirectory(filepath.Dir(s.FormatPath(name))); err != nil {
		return err
	}
	return publish(s.FormatPath(name), func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// temporaryPattern follows the name of a file while it is written.
const temporaryPattern = ".*.tmp"

// IsTemporaryName reports whether listedName can be a Put of name that is in progress, or was interrupted.
func IsTemporaryName(listedName, name string) bool {
	isMatch, _ := path.Match(name+temporaryPattern, listedName)
	return isMatch
}

// WriteFile atomically and durably gives the file at filePath the content that write produces.
func WriteFile(filePath string, write func(*os.File) error) error {
	return publishFile(filePath, write, os.Rename)
}

// CreateFile is WriteFile, but its error matches fs.ErrExist if filePath exists once the content is complete.
func CreateFile(filePath string, write func(*os.File) error) error {
	return publishFile(filePath, write, renameExclusively)
}

// ReplaceFile is CreateFile for a file that may exist. A crash leaves either its previous content or the new one.
func ReplaceFile(filePath string, write func(*os.File) error) error {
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
	return syncDirectory(filepath.Dir(filePath))
}

// createDirectory is os.MkdirAll, but durable.
func createDirectory(directory string) error {
	_, err := os.Stat(directory)
	parent := filepath.Dir(directory)
	if !errors.Is(err, fs.ErrNotExist) || parent == directory {
		return err
	}
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(parent)
}

func syncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (s directoryStore) Get(_ context.Context, name string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(s.FormatPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readContent(file, info.Size(), maxBytes)
}

func (s directoryStore) List(_ context.Context, directory string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		err := fs.WalkDir(os.DirFS(s.root), path.Clean(directory), func(name string, entry fs.DirEntry, err error) error {
			var info fs.FileInfo
			if err == nil && !entry.IsDir() {
				info, err = entry.Info()
			}
			switch {
			case errors.Is(err, fs.ErrNotExist):
				return nil // Another process can rename or delete any entry.
			case info != nil && !yield(Object{Name: name, SizeBytes: info.Size()}, nil):
				return fs.SkipAll
			}
			return err
		})
		if err != nil {
			yield(Object{}, &fs.PathError{Op: "list", Path: s.root, Err: err})
		}
	}
}

func (s directoryStore) Delete(_ context.Context, name string) error {
	if err := os.Remove(s.FormatPath(name)); err != nil {
		return err
	}
	_ = os.Remove(filepath.Dir(s.FormatPath(name))) // It fails unless the directory is now empty.
	return nil
}
