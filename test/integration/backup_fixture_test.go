package integration

import (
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
