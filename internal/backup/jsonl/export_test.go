package jsonl

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/wire"
)

// addLargePartition adds 30 MiB of rows, and returns their lines.
func addLargePartition(sink *lineSink, partitionKey string) (lines []byte, err error) {
	for index := 0; index < 30 && err == nil; index++ {
		row := &wire.BackupRow{NamespaceId: 1, PartitionKey: []byte(partitionKey), SortKey: []byte{byte(index)}, Value: make([]byte, 1<<20)}
		lines, err = appendLine(lines, "default", row), sink.AddRows([]*wire.BackupRow{row})
	}
	return lines, err
}

func newTestSink(output *bytes.Buffer) *lineSink {
	return &lineSink{namespaceNames: map[uint32]string{1: "default"}, output: output, outputMutex: &sync.Mutex{}, progress: &backup.Progress{}}
}

func TestOnlyCommittedPartitionsReachTheOutput(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	var output bytes.Buffer
	var expected []byte
	sink := newTestSink(&output)
	for _, partitionKey := range []string{"first", "second", "uncommitted"} {
		lines, err := addLargePartition(sink, partitionKey)
		if files, _ := os.ReadDir(directory); err != nil || len(files) > 0 || len(sink.rowLines.buffer) >= maxSpoolMemoryBytes {
			t.Fatalf("error=%v, temporary files=%v, buffered_bytes=%d", err, files, len(sink.rowLines.buffer))
		}
		if partitionKey == "uncommitted" {
			sink.Close()
		} else if expected = append(expected, lines...); sink.Commit() != nil {
			t.Fatal("Commit failed")
		}
	}
	if counts := sink.progress.GetStatus().Counts; !bytes.Equal(output.Bytes(), expected) || counts.RowCount != 60 {
		t.Fatalf("the output has %d bytes and counts=%+v, expected %d bytes and 60 rows", output.Len(), counts, len(expected))
	}
}

func TestExportFailsWithoutATemporaryDirectory(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if _, err := addLargePartition(newTestSink(&bytes.Buffer{}), "large"); err == nil || !strings.Contains(err.Error(), "TMPDIR=") {
		t.Fatalf("error=%v, expected one that names TMPDIR", err)
	}
}
