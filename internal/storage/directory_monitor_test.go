package storage

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The copy has every file of the original, but the node's open files are not in it.
func TestDirectoryCheckDetectsReplacementByCopy(t *testing.T) {
	dataDirectory, movedDirectory := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "moved")
	node, err := openNodeWithoutStart(dataDirectory)
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	if err := node.checkDirectory(); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(dataDirectory, movedDirectory); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(dataDirectory, os.DirFS(movedDirectory)); err != nil {
		t.Fatal(err)
	}
	if err := node.checkDirectory(); err == nil || !strings.Contains(err.Error(), "replaced") {
		t.Errorf("checkDirectory returned error=%v, expected it to name the replacement", err)
	}
}

func openNodeWithoutStart(dataDirectory string) (*Node, error) {
	config, err := Config{Name: "s0", Address: "s0:1", DataDir: dataDirectory, CacheBytes: 1 << 20}.withDefaults()
	if err != nil {
		return nil, err
	}
	return openNode(config)
}
