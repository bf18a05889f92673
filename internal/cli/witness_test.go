package cli

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestStorageRejectsUnusableWitnessDirectory(t *testing.T) {
	flag := "--witness-dir=" + filepath.Join(t.TempDir(), "missing")
	if exitCode, _, stderr := runLine(t, "storage --dry-run --data-dir data "+flag, ""); exitCode != exitUsage || !strings.Contains(stderr, flag) {
		t.Errorf("exit_code=%d, stderr=%q, expected a usage error that names %s", exitCode, stderr, flag)
	}
	if exitCode, _, stderr := runLine(t, "storage --dry-run --data-dir data --witness-dir=", ""); exitCode != 0 {
		t.Errorf("an empty --witness-dir gave exit_code=%d, stderr=%q, expected 0", exitCode, stderr)
	}
}
