package integration

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/client"
)

func TestBackupWithDataFileAbove64MiBRestores(t *testing.T) {
	t.Parallel()
	cluster := startTransferCluster(t, 3, 2)
	cluster.runCommand("", "restore", "../../internal/backup/testdata/large_file")
	item, err := cluster.kv.Get(cluster.ctx, client.Key{Partition: "session"})
	requireNoError(t, err)
	if lineCount := len(cluster.exportSortedLines()); string(item.Value) != strings.Repeat("s", 200_000) || lineCount != 6 {
		t.Fatalf("the session has %d bytes and the export %d lines, expected 200000 and 6", len(item.Value), lineCount)
	}
}

func TestBackupWithEntriesOfNoNamespaceRestores(t *testing.T) {
	t.Parallel()
	cluster := startTransferCluster(t, 3, 2)
	cluster.startCommand("", "restore", "../../internal/backup/testdata/no_namespace").requireExit(0, "Left out 2 rows and request records")
	if lines := cluster.exportSortedLines(); len(lines) != 1 {
		t.Fatalf("the export has lines=%q, expected the row of the namespace default", lines)
	}
}

// An earlier release wrote such a manifest after trust-survivors had lost the creation of a namespace.
func TestEntriesOfALostNamespaceAreRestoredUnderANewName(t *testing.T) {
	t.Parallel()
	cluster, directory := startTransferCluster(t, 3, 2), t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS("../../internal/backup/testdata/no_namespace")))
	path := filepath.Join(directory, "manifest.json")
	encoded, err := os.ReadFile(path)
	var manifest struct{ Content json.RawMessage }
	requireNoError(t, errors.Join(err, json.Unmarshal(encoded, &manifest)))
	content := bytes.Replace(manifest.Content, []byte(`"id":1`), []byte(`"id":2`), 1)
	requireNoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"format_version":3,"sha256":"%x","content":%s}`, sha256.Sum256(content), content), 0o600))

	cluster.startCommand("", "restore", directory, "--skip-precheck").requireExit(0, "A restore names it recovered-")
	if lines := cluster.exportSortedLines(); len(lines) != 1 || !strings.HasPrefix(lines[0], `{"namespace":"recovered-`) {
		t.Fatalf("the export has lines=%q, expected one row in a new namespace", lines)
	}
}
