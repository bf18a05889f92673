package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestFailedWriteLeavesOnlyThePreviousContent(t *testing.T) {
	directory, errFailed := t.TempDir(), errors.New("the write failed")
	path := filepath.Join(directory, "file")
	for index, step := range []struct {
		publish                  func(string, func(*os.File) error) error
		content, expectedContent string
		writeErr, expectedErr    error
	}{
		{Create, "first", "first", nil, nil},
		{Create, "second", "first", nil, fs.ErrExist},
		{Replace, "third", "first", errFailed, errFailed},
		{Replace, "fourth", "fourth", nil, nil},
	} {
		err := step.publish(path, func(file *os.File) error {
			if !IsTemporaryName(filepath.Base(file.Name()), "file") {
				t.Errorf("step %d writes to path=%s, expected a temporary file", index, file.Name())
			}
			_, err := file.WriteString(step.content)
			return errors.Join(err, step.writeErr)
		})
		content, readErr := os.ReadFile(path)
		entries, listErr := os.ReadDir(directory)
		if !errors.Is(err, step.expectedErr) || string(content) != step.expectedContent || len(entries) != 1 {
			t.Errorf("step %d: error=%v, content=%q, entries=%v (%v), expected error=%v, content=%q and one file",
				index, err, content, entries, errors.Join(readErr, listErr), step.expectedErr, step.expectedContent)
		}
	}
}
