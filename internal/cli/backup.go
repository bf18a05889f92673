package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/transport"
)

const locationHelp = "LOCATION is a directory or s3://BUCKET/PREFIX. S3 credentials come from AWS_ACCESS_KEY_ID and\n" +
	"AWS_SECRET_ACCESS_KEY, or else from the shared credentials file."

// storeFlags select the object store of a backup.
type storeFlags struct {
	s3Endpoint string
}

func (f *storeFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.s3Endpoint, "s3-endpoint", "", "`URL` of an S3-compatible service (or AWS_ENDPOINT_URL; default Amazon S3)")
}

func (f *storeFlags) openStore(location string) (objectstore.Store, error) {
	store, err := objectstore.Open(location, f.s3Endpoint)
	if err != nil {
		return nil, usageError{err}
	}
	return store, nil
}

func newBackupCommand() *cobra.Command {
	var flags transferFlags
	var location storeFlags
	var resume bool
	command := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Copy a running cluster to a directory or an S3 bucket",
		Long: "Copy the rows, request records and configuration of a running cluster to an empty location.\n" +
			"The backup has every write that was acknowledged before it started, and each partition as of one moment.\n\n" + locationHelp,
		Example: `  kvgate backup /backups/monday
  kvgate backup s3://backups/kvgate/monday --resume
  kvgate backup verify /backups/monday`,
		Args: expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			store, err := location.openStore(arguments[0])
			if err != nil {
				return err
			}
			return flags.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, _ *transport.Pool) error {
				summary, err := backup.Create(ctx, cluster, store, resume, &flags.progress)
				if err != nil {
					return classifyTransferError(err, "The backup is incomplete. Repeat the command with --resume to continue it.")
				}
				outcome := "is complete"
				if len(summary.AbandonedShardIDs) > 0 {
					outcome = "is finished"
				}
				return flags.printSummary(command, store, summary, outcome)
			})
		},
	}
	flags.registerStorageTransfer(command)
	location.register(command)
	flags.registerSkipAbandonedShards(command)
	command.Flags().BoolVar(&resume, "resume", false, "continue an unfinished backup in LOCATION, if there is one")
	command.AddCommand(newVerifyCommand())
	return command
}

func newVerifyCommand() *cobra.Command {
	var flags transferFlags
	var location storeFlags
	command := &cobra.Command{
		Use:     "verify LOCATION",
		Short:   "Check that a backup is complete and intact",
		Long:    "Read and decode every file of a backup, and name those that are missing or damaged. It needs no cluster.\n\n" + locationHelp,
		Example: "  kvgate backup verify s3://backups/kvgate/monday",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			store, err := location.openStore(arguments[0])
			if err != nil {
				return err
			}
			return flags.runTransfer(command, func(ctx context.Context) error {
				source, err := backup.Open(ctx, store)
				if err != nil {
					return err
				}
				defer source.Close()
				if err := source.Verify(ctx, flags.parallelism, &flags.progress); err != nil {
					return err
				}
				reportLostNamespaces(command, source)
				return flags.printSummary(command, store, source.Summary(), "is intact")
			})
		},
	}
	flags.registerOutput(command)
	flags.registerProgress(command, backup.DefaultParallelism)
	location.register(command)
	return command
}

func reportLostNamespaces(command *cobra.Command, source *backup.Reader) {
	for _, name := range slices.Sorted(maps.Values(source.ListLostNamespaces())) {
		fmt.Fprintf(command.ErrOrStderr(), "The backup has entries of a namespace that its configuration lacks. A restore names it %s.\n", name)
	}
}

func (f *transferFlags) printSummary(command *cobra.Command, store objectstore.Store, summary *backup.Summary, outcome string) error {
	if count := f.progress.GetStatus().OmittedCount; count > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Left out %d rows and request records that belong to no namespace, so no client can read them.\n", count)
	}
	err := f.printResult(command.OutOrStdout(), summary, fmt.Sprintf("Backup %s %s: %s, taken from %s to %s, in %s.", summary.BackupID, outcome,
		formatCounts(summary.Counts), summary.StartedAt.Format(time.RFC3339), summary.FinishedAt.Format(time.RFC3339), store.FormatPath("")))
	return cmp.Or(err, checkNoShardSkipped("backup", summary.AbandonedShardIDs))
}
