package jsonl

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/wire"
)

// ErrNamespaceNotFound means that the namespace to export does not exist.
var ErrNamespaceNotFound = errors.New("the namespace does not exist")

// Export writes the rows of namespace, or of all namespaces if it is empty, in no particular order.
func Export(ctx context.Context, cluster *backup.Cluster, namespace string, output io.Writer, progress *backup.Progress) error {
	config, err := cluster.FetchConfig(ctx)
	if err != nil {
		return err
	}
	names := map[uint32]string{}
	for _, listed := range config.Namespaces {
		if namespace == "" || listed.Name == namespace {
			names[listed.Id] = listed.Name
		}
	}
	if len(names) == 0 {
		return fmt.Errorf("namespace=%.128q: %w", namespace, ErrNamespaceNotFound)
	}
	progress.StartPhase("export")
	lists := listExporter{openLists: map[listID]*openList{}}
	var outputMutex sync.Mutex
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	return cluster.VisitRows(ctx, progress, func(rows []*wire.BackupRow) error {
		buffer := buffers.Get().(*[]byte)
		defer buffers.Put(buffer)
		var rowCount int64
		*buffer = (*buffer)[:0]
		for _, row := range rows {
			start := len(*buffer)
			switch name, isSelected := names[row.NamespaceId&^wire.ListNamespaceBit]; {
			case isSelected && wire.IsListNamespace(row.NamespaceId):
				*buffer = lists.appendLine(*buffer, name, row)
			case isSelected:
				*buffer = appendLine(*buffer, name, row)
			}
			if len(*buffer) > start {
				rowCount++
			}
		}
		progress.AddCounts(backup.Counts{RowCount: rowCount, StoredBytes: int64(len(*buffer))})
		outputMutex.Lock()
		defer outputMutex.Unlock()
		_, err := output.Write(*buffer)
		return err
	})
}
