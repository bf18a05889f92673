package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/controller"
	"github.com/kiwave/kvgate/internal/transport"
)

func newRestoreCommand() *cobra.Command {
	var flags transferFlags
	var location storeFlags
	var options backup.RestoreOptions
	command := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Load a backup into an empty cluster",
		Long: "Verify a backup and load it into a running cluster that has no rows. The shard and node counts may differ.\n" +
			"Clients get \"unavailable\" until all of it is loaded. After an interruption, the same command continues.\n\n" + locationHelp,
		Example: "  kvgate restore /backups/monday --cluster new-cluster/cluster.json",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			store, err := location.openStore(arguments[0])
			if err != nil {
				return err
			}
			return flags.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, pool *transport.Pool) error {
				source, err := backup.Open(ctx, store)
				if err != nil {
					return classifyTransferError(err, "Nothing was changed.")
				}
				defer source.Close()
				result, err := backup.Restore(ctx, cluster, source, options, &flags.progress)
				if errors.Is(err, backup.ErrUnfinished) {
					return classifyTransferError(err, "The cluster refuses clients until the restore has finished. Repeat the command to continue it.")
				}
				if errors.Is(err, backup.ErrTokensMissing) {
					return exitError{err, exitOutcomeUnknown, "Repeat the command to add them."}
				}
				if err != nil {
					return classifyTransferError(err, "Nothing was changed.")
				}
				if flags.waitForGateways(ctx, pool, cluster, result.Revision); result.IsTokensOnly {
					backupID := source.Summary().BackupID
					return flags.printResult(command.OutOrStdout(), map[string]any{"backup_id": backupID, "tokens_only": true},
						fmt.Sprintf("Added the tokens of backup %s and loaded no row, because another run has restored it. Changes since then remain.", backupID))
				}
				reportLostNamespaces(command, source)
				return flags.printSummary(command, store, source.Summary(), "is restored")
			})
		},
	}
	flags.registerStorageTransfer(command)
	location.register(command)
	command.Flags().BoolVar(&options.SkipPrecheck, "skip-precheck", false, "verify each file only when it is loaded, not also before the cluster is changed")
	command.Flags().BoolVar(&options.KeepConfig, "keep-config", false, "keep the cluster's tenants and limits, and only add the backup's namespaces")
	command.Flags().BoolVar(&options.RestoreTokens, "restore-tokens", false, "accept the backup's tenant tokens, including any that were revoked after it")
	command.Flags().BoolVar(&options.DiscardUnfinished, "discard-unfinished", false, "delete the data of an unfinished restore of another backup")
	return command
}

// waitForGateways lets the next command use the restored namespaces. A gateway that is slower than the
// timeout still gets them.
func (f *transferFlags) waitForGateways(ctx context.Context, pool *transport.Pool, cluster *backup.Cluster, revision uint64) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	if status, err := controller.FetchClusterStatus(ctx, pool, cluster.ListAddresses(), cluster.ID()); err == nil {
		controller.WaitForRevision(ctx, pool, status.GatewayAddresses, revision)
	}
}
