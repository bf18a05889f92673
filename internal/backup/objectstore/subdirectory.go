package objectstore

import (
	"context"
	"iter"
	"path"
	"strings"
)

type subdirectory struct {
	parent    Store
	directory string
}

// OpenSubdirectory returns the objects of parent below directory.
func OpenSubdirectory(parent Store, directory string) Store { return subdirectory{parent, directory} }

func (s subdirectory) FormatPath(name string) string {
	return s.parent.FormatPath(path.Join(s.directory, name))
}

func (s subdirectory) Put(ctx context.Context, name string, content []byte) error {
	return s.parent.Put(ctx, path.Join(s.directory, name), content)
}

func (s subdirectory) PutIfAbsent(ctx context.Context, name string, content []byte) error {
	return s.parent.PutIfAbsent(ctx, path.Join(s.directory, name), content)
}

func (s subdirectory) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	return s.parent.Get(ctx, path.Join(s.directory, name), maxBytes)
}

func (s subdirectory) Delete(ctx context.Context, name string) error {
	return s.parent.Delete(ctx, path.Join(s.directory, name))
}

func (s subdirectory) List(ctx context.Context, directory string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for object, err := range s.parent.List(ctx, path.Join(s.directory, directory)) {
			if object.Name = strings.TrimPrefix(object.Name, s.directory+"/"); !yield(object, err) {
				return
			}
		}
	}
}
