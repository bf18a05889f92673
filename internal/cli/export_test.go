package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestExportKeepsAFileThatAppearsMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	err := exportToFile(path, func(io.Writer) error { return os.WriteFile(path, []byte("other"), 0o600) })
	content, _ := os.ReadFile(path)
	paths, _ := filepath.Glob(path + "*")
	if exitCode, _ := classifyError(err, "export"); exitCode != exitConflict || string(content) != "other" || len(paths) != 1 {
		t.Fatalf("error=%v, content=%q and paths=%q, expected a conflict and only the other file", err, content, paths)
	}
}
