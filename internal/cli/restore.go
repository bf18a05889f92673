package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/transport"
)

func newRestoreCommand() *cobra.Command {
	var flags transferFlags
	var location storeFlags
	var at timeFlag
	var options backup.RestoreOptions
	command := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Load a backup into an empty cluster, or one namespace into any cluster",
		Long: "Verify a backup and load it into a running cluster, whose shard and node counts may differ. A whole backup needs\n" +
			"a cluster with no rows. One namespace can go into a cluster in use, under a name that does not exist there.\n" +
			"Clients see nothing of it until all is loaded. After an interruption, the same command continues.\n" +
			"With --worker it is complete once every worker has exited with code 0.\n\n" + locationHelp,
		Example: `  kvgate restore /backups/monday --cluster new-cluster/cluster.json
  kvgate restore /backups/monday --namespace chat --into-namespace chat-monday
  kvgate restore s3://backups/chat --at 2027-01-31T09:30:00Z --into-namespace chat-2`,
		Args: expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			store, err := location.openStore(command, arguments[0])
			if err != nil {
				return err
			}
			options.Namespace = flags.namespace
			options.Worker = location.worker
			return flags.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, pool *transport.Pool) error {
				source, err := flags.openRestoreSource(ctx, store, at.Time)
				if err != nil {
					return classifyBackupError(err, "Nothing was changed.")
				}
				defer source.Close()
				result, err := backup.Restore(ctx, cluster, source, options, &flags.progress)
				if err != nil {
					return classifyRestoreError(err, result)
				}
				if flags.waitForGateways(ctx, pool, cluster, result.Revision); result.IsTokensOnly {
					backupID := source.Summary().BackupID
					return flags.printResult(command.OutOrStdout(), map[string]any{"backup_id": backupID, "tokens_only": true},
						fmt.Sprintf("Added the tokens of backup %s and loaded no row, because another run has restored it. Changes since then remain.", backupID))
				}
				reportLostNamespaces(command, source)
				outcome := "is restored"
				if !result.IsComplete {
					outcome = fmt.Sprintf("is loaded in the share of worker %s, and is not restored until the others finish",
						options.Worker)
				} else if result.Namespace != "" {
					outcome = fmt.Sprintf("is restored into namespace %s", result.Namespace)
				}
				if !at.IsZero() {
					return flags.printResult(command.OutOrStdout(),
						map[string]any{"at": at.UTC(), "complete": result.IsComplete, "into_namespace": result.Namespace},
						fmt.Sprintf("The state at %s %s.", at.String(), outcome))
				}
				if result.IsComplete && result.Namespace != "" {
					outcome += ". It has in all"
				}
				return flags.printSummary(command, store, summaryJSON{*source.Summary(), result.IsComplete, result.Namespace}, outcome)
			})
		},
	}
	flags.registerStorageTransfer(command)
	location.register(command)
	flags.registerNamespaceFilter(command, "restore only this namespace of the backup")
	command.Flags().Var(&at, "at", "restore the state of a continuous backup at this time, in RFC 3339")
	command.Flags().StringVar(&options.IntoNamespace, "into-namespace", "",
		"new `name` of the restored namespace (default its name in the backup)")
	command.Flags().BoolVar(&options.SkipPrecheck, "skip-precheck", false, "verify each file only when it is loaded, not also before the cluster is changed")
	command.Flags().BoolVar(&options.KeepConfig, "keep-config", false, "keep the cluster's tenants and limits, and only add the backup's namespaces")
	command.Flags().BoolVar(&options.RestoreTokens, "restore-tokens", false, "accept the backup's tenant tokens, including any that were revoked after it")
	command.Flags().BoolVar(&options.DiscardUnfinished, "discard-unfinished", false,
		"delete the data of another unfinished restore into these namespaces")
	return command
}

func classifyRestoreError(err error, result backup.RestoreResult) error {
	switch {
	case errors.Is(err, backup.ErrUnfinished) && result.Namespace != "":
		return classifyTransferError(err,
			fmt.Sprintf("Repeat the command to continue the restore, or discard it with 'kvgate namespace drop %s --yes'.",
				result.Namespace))
	case errors.Is(err, backup.ErrUnfinished):
		return classifyTransferError(err, "The cluster refuses clients until the restore has finished. Repeat the command to continue it.")
	case errors.Is(err, backup.ErrTokensMissing):
		return exitError{err, exitOutcomeUnknown, "Repeat the command to add them."}
	}
	return classifyBackupError(err, "Nothing was changed.")
}

// waitForGateways lets the next command use the restored namespaces. A gateway that is slower than the
// timeout still gets them.
func (f *transferFlags) waitForGateways(ctx context.Context, pool *transport.Pool, cluster *backup.Cluster, revision uint64) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	if status, err := adminclient.FetchClusterStatus(ctx, pool, cluster.ListAddresses(), cluster.ID()); err == nil {
		adminclient.WaitForRevision(ctx, pool, status.GatewayAddresses, revision)
	}
}
