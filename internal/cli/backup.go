package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/atomicfile"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/transport"
)

const locationHelp = "LOCATION is a directory or s3://BUCKET/PREFIX. S3 credentials come from AWS_ACCESS_KEY_ID and\n" +
	"AWS_SECRET_ACCESS_KEY, or else from the shared credentials file."

// storeFlags select the object store of a backup, and this process's share of it.
type storeFlags struct {
	s3Endpoint, keyPath string
	worker              backup.Worker
}

func (f *storeFlags) register(command *cobra.Command) {
	f.registerAccess(command)
	command.Flags().Var(&f.worker, "worker", "do one share of the work, such as 3/16; the other workers can run anywhere and at any time")
}

func (f *storeFlags) registerAccess(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.s3Endpoint, "s3-endpoint", "", "`URL` of an S3-compatible service (or AWS_ENDPOINT_URL; default Amazon S3)")
	flags.StringVar(&f.keyPath, "key-file", "", "`file` with the age key of an encrypted backup; 'kvgate backup create-key' writes one")
}

func (f *storeFlags) openStore(command *cobra.Command, location string) (objectstore.Store, error) {
	// An empty value, such as an unset shell variable, must neither turn off the encryption nor select a whole cluster.
	for _, name := range []string{"key-file", "namespace", "into-namespace"} {
		if flag := command.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return nil, newUsageError("--%s is empty", name)
		}
	}
	store, err := objectstore.Open(location, f.s3Endpoint)
	if err != nil {
		return nil, usageError{err}
	}
	if f.keyPath == "" {
		return store, nil
	}
	keyFile, err := os.ReadFile(f.keyPath)
	if err == nil {
		store, err = objectstore.Encrypt(store, keyFile)
	}
	if err != nil {
		return nil, newUsageError("--key-file=%s: %w", f.keyPath, err)
	}
	return store, nil
}

// registerNamespaceFilter adds a --namespace that KVGATE_NAMESPACE does not set, so that no shell narrows a backup unnoticed.
func (f *transferFlags) registerNamespaceFilter(command *cobra.Command, usage string) {
	command.Flags().StringVarP(&f.namespace, "namespace", "n", "", usage)
	f.ignoresNamespaceVariable = true
}

func newBackupCommand() *cobra.Command {
	var flags transferFlags
	var location storeFlags
	var continuous continuousFlags
	var resume bool
	command := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Copy a running cluster to a directory or an S3 bucket",
		Long: "Copy the rows, request records and configuration of a running cluster to an empty location.\n" +
			"The backup has every write that was acknowledged before it started, and each partition as of one moment.\n" +
			"With --worker it is complete once every worker has exited with code 0.\n" +
			"With --continuous it copies one namespace and then its writes, so that a restore can choose any time.\n\n" + locationHelp,
		Example: `  kvgate backup /backups/monday
  kvgate backup s3://backups/kvgate/monday --worker 3/16 --key-file backup.key
  kvgate backup s3://backups/chat --namespace chat --continuous --retention 720h
  kvgate backup verify /backups/monday`,
		Args: expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			store, err := location.openStore(command, arguments[0])
			if err := cmp.Or(err, continuous.validate(command, &flags)); err != nil {
				return err
			}
			if continuous.isEnabled {
				return continuous.runBackup(command, &flags, store, location.worker)
			}
			return flags.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, _ *transport.Pool) error {
				options := backup.CreateOptions{Namespace: flags.namespace, Resume: resume, Worker: location.worker}
				result, err := backup.Create(ctx, cluster, store, options, &flags.progress)
				switch {
				case errors.Is(err, backup.ErrNotRecorded):
					return exitError{err, exitDegraded,
						"Only the metric of the last backup is outdated. The command with --worker 1/1 records it."}
				case err != nil:
					return classifyBackupError(err, "The backup is incomplete. Repeat the command with --resume to continue it.")
				}
				outcome := "is complete"
				if !result.IsComplete {
					outcome = fmt.Sprintf("has the share of worker %s, and is incomplete until the others finish", location.worker)
				} else if len(result.AbandonedShardIDs) > 0 {
					outcome = "is finished"
				}
				return flags.printSummary(command, store, summaryJSON{Summary: result.Summary, IsComplete: result.IsComplete}, outcome)
			})
		},
	}
	flags.registerStorageTransfer(command)
	location.register(command)
	flags.registerSkipAbandonedShards(command)
	flags.registerNamespaceFilter(command, "copy only this namespace (default all, with the configuration)")
	command.Flags().BoolVar(&resume, "resume", false, "continue an unfinished backup in LOCATION, if there is one")
	continuous.register(command)
	command.AddCommand(newVerifyCommand(), newCreateKeyCommand(), newPruneCommand(), newEraseCommand())
	return command
}

// classifyBackupError is classifyTransferError for the commands that read or write a backup.
func classifyBackupError(err error, advice string) error {
	if errors.Is(err, objectstore.ErrKey) || errors.Is(err, backup.ErrInvalidOptions) || errors.Is(err, backup.ErrNamespaceNotFound) {
		return usageError{err}
	}
	return classifyTransferError(err, advice)
}

func newCreateKeyCommand() *cobra.Command {
	var output outputFlag
	command := &cobra.Command{
		Use:     "create-key FILE",
		Short:   "Write a new key for --key-file",
		Long:    "Write a new age key to FILE, with mode 0600. Keep a copy outside the cluster: without it a backup cannot be restored.",
		Example: "  kvgate backup create-key backup.key",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := objectstore.GenerateKey()
			if err != nil {
				return err
			}
			err = atomicfile.Create(arguments[0], func(file *os.File) error {
				_, err := file.Write(key)
				return err
			})
			if errors.Is(err, fs.ErrExist) {
				return exitError{fmt.Errorf("%s already exists", arguments[0]), exitConflict,
					"Nothing was changed. A backup may need that key."}
			} else if err != nil {
				return err
			}
			text := fmt.Sprintf("The key is in %s. Keep a copy outside the cluster.", arguments[0])
			return output.printResult(command.OutOrStdout(), map[string]string{"file": arguments[0]}, text)
		},
	}
	output.registerOutput(command)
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
			store, err := location.openStore(command, arguments[0])
			if err != nil {
				return err
			}
			return flags.runTransfer(command, func(ctx context.Context) error {
				source, continuous, err := openAnyBackup(ctx, store)
				if err != nil {
					return classifyBackupError(err, "")
				}
				if continuous != nil {
					return flags.verifyContinuous(ctx, command, continuous, location.worker)
				}
				defer source.Close()
				if err := source.Verify(ctx, location.worker, flags.parallelism, &flags.progress); err != nil {
					return err
				}
				reportLostNamespaces(command, source)
				outcome := "is intact"
				if location.worker.Count > 1 {
					outcome += " in the share of worker " + location.worker.String()
				}
				return flags.printSummary(command, store,
					summaryJSON{Summary: *source.Summary(), IsComplete: location.worker.Count <= 1}, outcome)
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

type summaryJSON struct {
	backup.Summary
	// IsComplete is false if this process cannot tell that the other workers have finished.
	IsComplete    bool   `json:"complete"`
	IntoNamespace string `json:"into_namespace,omitempty"`
}

func (f *transferFlags) printSummary(command *cobra.Command, store objectstore.Store, summary summaryJSON, outcome string) error {
	if count := f.progress.GetStatus().OmittedCount; count > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Left out %d rows and request records that belong to no namespace, so no client can read them.\n", count)
	}
	err := f.printResult(command.OutOrStdout(), summary, fmt.Sprintf("Backup %s %s: %s, taken from %s to %s, in %s.", summary.BackupID, outcome,
		formatCounts(summary.Counts), summary.StartedAt.Format(time.RFC3339), summary.FinishedAt.Format(time.RFC3339), store.FormatPath("")))
	return cmp.Or(err, checkNoShardSkipped("backup", summary.AbandonedShardIDs))
}
