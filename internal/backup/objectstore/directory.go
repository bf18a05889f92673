package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"

	"github.com/kiwave/kvgate/internal/atomicfile"
)

// directoryStore creates files that only their owner can read, because they hold users' data.
type directoryStore struct {
	root string
}

func (s directoryStore) FormatPath(name string) string {
	return filepath.Join(s.root, filepath.FromSlash(name))
}

func (s directoryStore) Put(_ context.Context, name string, content []byte) error {
	return s.putFile(name, content, atomicfile.Replace)
}

func (s directoryStore) PutIfAbsent(_ context.Context, name string, content []byte) error {
	if err := s.putFile(name, content, atomicfile.Create); !errors.Is(err, fs.ErrExist) {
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
	return atomicfile.SyncDirectory(parent)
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
