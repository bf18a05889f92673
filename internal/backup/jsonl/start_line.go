package jsonl

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/internal/backup"
)

// ErrWrongStartLine means that the lines before ImportOptions.StartLine are not those that were imported.
var ErrWrongStartLine = errors.New("the input does not fit --start-line")

// A position is the start of a line.
type position struct {
	number int64
	// checksum covers all lines before it.
	checksum uint64
}

// StopRecords has the positions at which imports into one cluster have stopped, as the names of empty files. They are
// local, because an import that stops often cannot reach its cluster. A nil value has none and keeps none.
type StopRecords struct {
	Directory string
	ClusterID uint64
}

func (r *StopRecords) getNamePrefix(p position) string {
	return fmt.Sprintf("kvgate-import-%s-line-%d-", backup.Hex(r.ClusterID), p.number)
}

func (r *StopRecords) getName(p position) string {
	return r.getNamePrefix(p) + backup.Hex(p.checksum).String()
}

// checkStart returns an error if imports have stopped at the line of start, and each had other lines before it.
func (r *StopRecords) checkStart(start position) error {
	if r == nil || start.number <= 1 {
		return nil
	}
	entries, _ := os.ReadDir(r.Directory) // An import needs no such directory, and saveStop has reported its absence.
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return !strings.HasPrefix(entry.Name(), r.getNamePrefix(start)) })
	if len(entries) > 0 && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == r.getName(start) }) {
		return fmt.Errorf("%w=%d: the lines before it differ from those of the import that stopped there", ErrWrongStartLine, start.number)
	}
	return nil
}

// saveStop records that an import has written every line before stop.
func (r *StopRecords) saveStop(stop position) error {
	if r == nil || stop.number <= 1 {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(r.Directory, r.getName(stop)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		err = file.Close()
	}
	if err != nil && !errors.Is(err, os.ErrExist) {
		return fmt.Errorf("save the checksum for --start-line: %w", err)
	}
	return nil
}
