package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/atomicfile"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func newExportCommand() *cobra.Command {
	var flags transferFlags
	var savedReplicaDirectory, cursorPath string
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write all rows as JSON Lines, to a new file or stdout",
		Long: "Write one JSON object per row, in no particular order, to a new file or to stdout (- or no FILE).\n" +
			"Request records and the configuration are left out; 'kvgate backup' has them.",
		Example: "  kvgate export rows.jsonl\n  kvgate export --namespace chat | gzip > chat.jsonl.gz",
		Args:    expectArguments(0, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("cursor-file") {
				return flags.exportWithCursor(command, arguments, cursorPath)
			}
			if command.Flags().Changed("saved-replica") {
				return flags.runTransfer(command, func(ctx context.Context) error {
					return flags.writeExport(command, arguments, func(output io.Writer) error {
						return flags.exportSavedReplica(ctx, savedReplicaDirectory, output)
					})
				})
			}
			return flags.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, _ *transport.Pool) error {
				err := flags.writeExport(command, arguments, func(output io.Writer) error {
					return jsonl.Export(ctx, cluster, flags.namespace, output, &flags.progress)
				})
				return cmp.Or(err, checkNoShardSkipped("export", cluster.ListAbandonedShardIDs()))
			})
		},
	}
	flags.registerStorageTransfer(command)
	flags.registerSkipAbandonedShards(command)
	command.Flags().StringVarP(&flags.namespace, "namespace", "n", "", "export only this namespace (or KVGATE_NAMESPACE; default all)")
	command.Flags().StringVar(&savedReplicaDirectory, "saved-replica", "", "export this saved-shard-* directory of a storage node instead of the cluster")
	command.Flags().StringVar(&cursorPath, "cursor-file", "",
		"also create this `file`, with the cursor of the changes that follow the rows")
	return command
}

// exportWithCursor creates the cursor file only after the rows are complete.
func (f *transferFlags) exportWithCursor(command *cobra.Command, arguments []string, cursorPath string) error {
	switch {
	case cursorPath == "" || len(arguments) > 0 && filepath.Clean(arguments[0]) == filepath.Clean(cursorPath):
		return newUsageError("--cursor-file=%q must name a file of its own", cursorPath)
	case f.namespace == "":
		return newUsageError("--cursor-file needs --namespace, because each namespace has its own feed")
	case command.Flags().Changed("saved-replica") || f.skipsAbandonedShards:
		return newUsageError("--cursor-file needs every shard of the cluster, so it contradicts --saved-replica and --skip-abandoned-shards")
	}
	return f.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, _ *transport.Pool) error {
		return exportToFile(cursorPath, func(cursorOutput io.Writer) error {
			return f.writeExport(command, arguments, func(output io.Writer) error {
				cursor, err := jsonl.ExportWithCursor(ctx, cluster, f.namespace, output, &f.progress)
				if err != nil {
					return err
				}
				return writeCursor(cursorOutput, cursor)
			})
		})
	})
}

// writeExport runs writeRows on the file that arguments name, or on stdout.
func (f *transferFlags) writeExport(command *cobra.Command, arguments []string, writeRows func(io.Writer) error) error {
	export := func(output io.Writer) error {
		err := writeRows(output)
		if errors.Is(err, jsonl.ErrNamespaceNotFound) || errors.Is(err, errNoSavedReplica) {
			return usageError{err}
		}
		if errors.Is(err, backup.ErrFeedDisabled) {
			return exitError{err, exitConflict, ""}
		}
		return classifyTransferError(err, "The export is incomplete.")
	}
	if len(arguments) == 0 || arguments[0] == "-" || isPathOfStream(arguments[0], command.OutOrStdout()) {
		return export(command.OutOrStdout())
	}
	if err := exportToFile(arguments[0], export); err != nil {
		return err
	}
	counts := f.progress.GetStatus().Counts
	return f.printResult(command.OutOrStdout(), counts, fmt.Sprintf("Exported %s.", formatCounts(counts)))
}

var errNoSavedReplica = errors.New("expected a saved-shard-* directory from a storage node's data directory")

func (f *transferFlags) exportSavedReplica(ctx context.Context, directory string, output io.Writer) error {
	saved, err := kv.OpenSavedReplica(vfs.Default, directory)
	if err != nil {
		return fmt.Errorf("--saved-replica=%q: %w: %w", directory, errNoSavedReplica, err)
	}
	visitRows := func(visit func(*wire.BackupRow) error) error {
		return saved.VisitRows(func(row *wire.BackupRow) error { return cmp.Or(context.Cause(ctx), visit(row)) })
	}
	return errors.Join(jsonl.ExportSavedReplica(saved.Namespaces, visitRows, f.namespace, output, &f.progress), saved.Close())
}

// exportToFile creates the file only once it is complete. A pipe or a device is written directly.
func exportToFile(path string, export func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() && !info.IsDir() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(export(file), file.Close())
	}
	if _, err := os.Lstat(path); err != nil {
		if err := atomicfile.Create(path, func(file *os.File) error { return export(file) }); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return exitError{fmt.Errorf("%s already exists", path), exitConflict, "Nothing was changed. Remove it, or name another file."}
}
