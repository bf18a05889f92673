package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
)

const (
	stateFilePrefix = "kvgate-import-"
	// stateRetention is how long a file of an import that is never repeated stays.
	stateRetention = 30 * 24 * time.Hour
)

// ImportState holds the files that an unfinished import leaves for the next one into the same cluster. Any number
// of processes may share its directory.
type ImportState struct {
	directory, prefix string
}

// OpenImportState creates directory if necessary, and deletes its files that are older than stateRetention.
func OpenImportState(directory string, clusterID uint64) (*ImportState, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	all := &ImportState{directory, stateFilePrefix}
	names, err := all.ListFiles("")
	for _, name := range names {
		if info, err := os.Stat(all.getPath(name)); err == nil && time.Since(info.ModTime()) > stateRetention {
			_ = all.removeFile(name) // The next import tries again.
		}
	}
	return &ImportState{directory, stateFilePrefix + Hex(clusterID).String() + "-"}, err
}

func (s *ImportState) getPath(name string) string { return filepath.Join(s.directory, s.prefix+name) }

// ListFiles returns the names that start with prefix, including those of files that are being written.
func (s *ImportState) ListFiles(prefix string) (names []string, err error) {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if name, isOwn := strings.CutPrefix(entry.Name(), s.prefix); isOwn && strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names, err
}

// WriteFile is atomic and durable.
func (s *ImportState) WriteFile(name string, content []byte) error {
	err := objectstore.WriteFile(s.getPath(name), func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
	if err != nil {
		return fmt.Errorf("save the import's state in --state-dir=%s: %w", s.directory, err)
	}
	return nil
}

// removeFile accepts a file that another process has removed.
func (s *ImportState) removeFile(name string) error {
	if err := os.Remove(s.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
