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

// Export writes the rows of namespace, or of all namespaces if it is empty. Each partition is from one moment,
// and the partitions are in no particular order.
func Export(ctx context.Context, cluster *backup.Cluster, namespace string, output io.Writer, progress *backup.Progress) error {
	config, err := cluster.FetchConfig(ctx)
	if err != nil {
		return err
	}
	names, err := selectNamespaces(config.Namespaces, namespace)
	if err != nil {
		return err
	}
	return cluster.VisitRows(ctx, names, progress, startExport(names, output, progress))
}

// ExportWithCursor is Export for one namespace, and returns the cursor of the changes that follow the rows.
func ExportWithCursor(
	ctx context.Context, cluster *backup.Cluster, namespace string, output io.Writer, progress *backup.Progress,
) (cursor string, err error) {
	config, err := cluster.FetchConfig(ctx)
	if err != nil {
		return "", err
	}
	selected := config.FindNamespace(namespace)
	if selected == nil {
		return "", fmt.Errorf("namespace=%.128q: %w", namespace, ErrNamespaceNotFound)
	}
	newSink := startExport(map[uint32]string{selected.Id: selected.Name}, output, progress)
	position, err := cluster.VisitRowsWithCursor(ctx, selected, progress, newSink)
	if err != nil {
		return "", err
	}
	return position.Encode(), nil
}

// startExport returns the constructor of the export's sinks.
func startExport(names map[uint32]string, output io.Writer, progress *backup.Progress) func() backup.RowSink {
	progress.StartPhase("export")
	var outputMutex sync.Mutex
	return func() backup.RowSink {
		return &lineSink{namespaceNames: names, output: output, outputMutex: &outputMutex, progress: progress}
	}
}

// selectNamespaces returns the names by ID: only name, or all if that is empty.
func selectNamespaces(namespaces []*wire.Namespace, name string) (map[uint32]string, error) {
	names := map[uint32]string{}
	for _, listed := range namespaces {
		if name == "" || listed.Name == name {
			names[listed.Id] = listed.Name
		}
	}
	if len(names) == 0 && name != "" {
		return nil, fmt.Errorf("namespace=%.128q: %w", name, ErrNamespaceNotFound)
	}
	return names, nil
}

// A lineSink is a backup.RowSink that writes lines.
type lineSink struct {
	// namespaceNames has the namespaces to export, by ID.
	namespaceNames map[uint32]string
	output         io.Writer
	outputMutex    *sync.Mutex
	progress       *backup.Progress

	lists               listExporter
	listLines, rowLines spool
	// counts covers the lines in the spools.
	counts backup.Counts
}

func (s *lineSink) AddRows(rows []*wire.BackupRow) error {
	for _, row := range rows {
		name, isSelected := s.namespaceNames[row.NamespaceId&^wire.ListNamespaceBit]
		if !isSelected {
			continue
		}
		lines, appendRow := &s.rowLines, appendLine
		if wire.IsListNamespace(row.NamespaceId) {
			lines, appendRow = &s.listLines, s.lists.appendLine
		}
		start := len(lines.buffer)
		if lines.buffer = appendRow(lines.buffer, name, row); len(lines.buffer) > start {
			s.counts.RowCount++
			s.counts.StoredBytes += int64(len(lines.buffer) - start)
		}
	}
	return errors.Join(s.listLines.limitMemory(), s.rowLines.limitMemory())
}

// Commit writes the lists first, because the import of a list deletes the other rows of its key.
func (s *lineSink) Commit() error {
	s.progress.AddCounts(s.counts)
	s.counts = backup.Counts{}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if err := s.listLines.flushLines(s.output); err != nil {
		return err
	}
	return s.rowLines.flushLines(s.output)
}

func (s *lineSink) Close() {
	s.listLines.discardLines()
	s.rowLines.discardLines()
}
