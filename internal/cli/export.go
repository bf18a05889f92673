package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/transport"
)

func newExportCommand() *cobra.Command {
	var flags transferFlags
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write all rows as JSON Lines, to a new file or stdout",
		Long: "Write one JSON object per row, in no particular order, to a new file or to stdout (- or no FILE).\n" +
			"Request records and the configuration are left out; 'kvgate backup' has them.",
		Example: "  kvgate export rows.jsonl\n  kvgate export --namespace chat | gzip > chat.jsonl.gz",
		Args:    expectArguments(0, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, _ *transport.Pool) error {
				export := func(output io.Writer) error {
					err := jsonl.Export(ctx, cluster, flags.namespace, output, &flags.progress)
					if errors.Is(err, jsonl.ErrNamespaceNotFound) {
						return usageError{err}
					}
					return classifyTransferError(err, "The export is incomplete.")
				}
				if len(arguments) == 0 || arguments[0] == "-" {
					return export(command.OutOrStdout())
				}
				if err := exportToFile(arguments[0], export); err != nil {
					return err
				}
				counts := flags.progress.GetStatus().Counts
				return flags.printResult(command.OutOrStdout(), counts, fmt.Sprintf("Exported %s.", formatCounts(counts)))
			})
		},
	}
	flags.registerStorageTransfer(command)
	command.Flags().StringVarP(&flags.namespace, "namespace", "n", "", "export only this namespace (or KVGATE_NAMESPACE; default all)")
	return command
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
		if err := objectstore.CreateFile(path, func(file *os.File) error { return export(file) }); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return exitError{fmt.Errorf("%s already exists", path), exitConflict, "Nothing was changed. Remove it, or name another file."}
}
