package jsonl

import (
	"errors"
	"fmt"
	"slices"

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

func (p position) getFilePrefix() string { return fmt.Sprintf("line-%d-", p.number) }

func (p position) getFileName() string { return p.getFilePrefix() + backup.Hex(p.checksum).String() }

// checkStart returns an error if imports have stopped at the line of start, and each had other lines before it.
func checkStart(state *backup.ImportState, start position) error {
	if state == nil || start.number <= 1 {
		return nil
	}
	names, err := state.ListFiles(start.getFilePrefix())
	if err == nil && len(names) > 0 && !slices.Contains(names, start.getFileName()) {
		return fmt.Errorf("%w=%d: the lines before it differ from those of the import that stopped there", ErrWrongStartLine, start.number)
	}
	return err
}

// saveStop records that an import has written every line before stop.
func saveStop(state *backup.ImportState, stop position) error {
	if state == nil || stop.number <= 1 {
		return nil
	}
	return state.WriteFile(stop.getFileName(), nil)
}
