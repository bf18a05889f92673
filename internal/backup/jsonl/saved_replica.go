package jsonl

import (
	"bufio"
	"fmt"
	"io"
	"sync"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/wire"
)

// ExportSavedReplica is Export for the rows that visitRows yields in key order. The rows of a namespace ID that
// namespaces lacks get the namespace "unknown-ID".
func ExportSavedReplica(namespaces []*wire.Namespace, visitRows func(func(*wire.BackupRow) error) error, namespace string, output io.Writer, progress *backup.Progress) error {
	names, err := selectNamespaces(namespaces, namespace)
	if err != nil {
		return err
	}
	progress.StartPhase("export")
	buffered := bufio.NewWriter(output)
	sink := &lineSink{namespaceNames: names, output: buffered, outputMutex: &sync.Mutex{}, progress: progress}
	defer sink.Close()
	var previousHash uint64
	err = visitRows(func(row *wire.BackupRow) error {
		if backup.IsPendingWritesRow(row) {
			return nil
		}
		if id := row.NamespaceId &^ wire.ListNamespaceBit; namespace == "" && names[id] == "" {
			names[id] = fmt.Sprintf("unknown-%d", id)
		}
		if hash := row.RoutingHash(); hash != previousHash {
			if err := sink.Commit(); err != nil {
				return err
			}
			previousHash = hash
		}
		return sink.AddRows([]*wire.BackupRow{row})
	})
	if err != nil {
		return err
	}
	if err := sink.Commit(); err != nil {
		return err
	}
	return buffered.Flush()
}
