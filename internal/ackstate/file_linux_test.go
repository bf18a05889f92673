package ackstate

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func makeMemoryDirectory(t *testing.T) string {
	t.Helper()
	if err := CheckDirectory(DefaultDirectory); err != nil {
		t.Skip(err)
	}
	directory, err := os.MkdirTemp(DefaultDirectory, "kvgate-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

func requireOpenFile(t *testing.T, directory string, nodeID uint64, dataDirectory string) *File {
	t.Helper()
	memory, err := OpenFile(directory, nodeID, dataDirectory)
	if err != nil {
		t.Fatal(err)
	}
	return requireOpen(t, memory)
}

func requireClose(t *testing.T, w *File) {
	t.Helper()
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestFileKeepsRecordsOfSeveralPages(t *testing.T) {
	directory, dataDirectory := makeMemoryDirectory(t), t.TempDir()
	w := requireOpenFile(t, directory, 1, dataDirectory)
	for shardID := range uint64(500) {
		requireRecord(t, w, shardID, 1, Record{}).Store(Record{1, 2, 3, shardID, 5, 6})
	}
	if _, err := OpenFile(directory, 1, t.TempDir()); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second process with a copy of the data directory got error=%v, expected a refusal", err)
	}
	requireClose(t, w)
	w = requireOpenFile(t, directory, 1, dataDirectory)
	for shardID := range uint64(500) {
		requireRecord(t, w, shardID, 1, Record{1, 2, 3, shardID, 5, 6})
	}
	requireClose(t, w)
}

func TestOpenRemovesOnlyAbandonedFiles(t *testing.T) {
	directory, wipedDirectory := makeMemoryDirectory(t), t.TempDir()
	missingDirectory := filepath.Join(t.TempDir(), "missing")
	defer requireClose(t, requireOpenFile(t, directory, 1, missingDirectory))
	for nodeID, dataDirectory := range map[uint64]string{2: t.TempDir(), 3: missingDirectory, 4: wipedDirectory} {
		requireClose(t, requireOpenFile(t, directory, nodeID, dataDirectory))
	}
	requireClose(t, requireOpenFile(t, directory, 5, wipedDirectory))
	entries, err := os.ReadDir(getUserDirectory(directory))
	var nodeIDs []string
	for _, entry := range entries {
		nodeIDs = append(nodeIDs, strings.TrimLeft(entry.Name(), "0"))
	}
	if expected := []string{"1", "2", "5"}; !slices.Equal(nodeIDs, expected) {
		t.Errorf("node_ids=%v remain, error=%v, expected %v", nodeIDs, err, expected)
	}
}

func TestOpenRefusesUnsafeDirectories(t *testing.T) {
	linked, shared := makeMemoryDirectory(t), makeMemoryDirectory(t)
	for _, err := range []error{
		os.Symlink(t.TempDir(), getUserDirectory(linked)), os.Mkdir(getUserDirectory(shared), 0o700), os.Chmod(getUserDirectory(shared), 0o777),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	cases := map[string]string{linked: "not a private directory", shared: "not a private directory", filepath.Join(linked, "missing"): "no such file"}
	if diskDirectory := t.TempDir(); CheckDirectory(diskDirectory) != nil {
		cases[diskDirectory] = "not on a tmpfs"
	}
	for directory, expected := range cases {
		if _, err := OpenFile(directory, 1, t.TempDir()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("directory=%s returned error=%v, expected %q", directory, err, expected)
		}
	}
}
