package storage

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The lock file remains in each directory, so neither becomes empty.
func TestDirectoryCheckDetectsDeletedFiles(t *testing.T) {
	for name, pattern := range map[string]string{"segments": "log/*.log", "manifests": "state/pebble/MANIFEST-*"} {
		t.Run(name, func(t *testing.T) {
			node, err := openNodeWithoutStart(filepath.Join(t.TempDir(), "data"))
			if err != nil {
				t.Fatal(err)
			}
			defer node.Close()
			if err := node.checkDirectory(); err != nil {
				t.Fatal(err)
			}
			paths, err := filepath.Glob(node.directory.getPath(pattern))
			if err != nil || len(paths) == 0 {
				t.Fatalf("paths=%v, error=%v, expected a match of pattern=%s", paths, err, pattern)
			}
			for _, path := range paths {
				if err := os.Remove(path); err != nil {
					t.Fatal(err)
				}
			}
			if err := node.checkDirectory(); err == nil || !strings.Contains(err.Error(), "deleted") {
				t.Errorf("checkDirectory returned error=%v, expected it to name the deletion", err)
			}
		})
	}
}
