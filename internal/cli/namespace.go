package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func newNamespaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "namespace",
		Short:   "List or drop namespaces, or start their change feeds; 'config apply' creates them",
		Example: "  kvgate namespace list\n  kvgate namespace drop chat-old --yes",
	}
	command.AddCommand(newNamespaceListCommand(), newNamespaceDropCommand(), newEnableFeedCommand(), newDisableFeedCommand())
	return requireSubcommand(command)
}

type namespaceJSON struct {
	Name  string `json:"name"`
	ID    uint32 `json:"id"`
	State string `json:"state"`
	// BackupID is that of the backup from which the namespace comes, if any.
	BackupID string `json:"backup_id,omitempty"`
	HasFeed  bool   `json:"feed"`
	Role     string `json:"role"`
}

// describeRole takes nil for a state that could not be read.
func describeRole(state *wire.ShardState, namespaceID uint32) string {
	switch role := state.FindRole(namespaceID); {
	case state == nil:
		return "unknown"
	case role.GetIsSeeding():
		return "seeding"
	case role.GetMode() == wire.RolePrimary:
		return "primary"
	case role.Mode == wire.RoleStandby:
		return "standby"
	default:
		return "switching"
	}
}

// fetchRoles returns nil if the first shard does not answer in time, so that the list does not depend on it.
func fetchRoles(ctx context.Context, pool *transport.Pool, addresses []string) *wire.ShardState {
	cluster, err := backup.Connect(ctx, pool, addresses, backup.Options{})
	if err != nil {
		return nil
	}
	state, _ := cluster.FetchRoles(ctx)
	return state
}

func describeNamespaces(config *wire.ClusterConfig, roles *wire.ShardState) []namespaceJSON {
	described, backupIDs := []namespaceJSON{}, map[uint32]string{}
	for _, restore := range config.Restores {
		for _, namespace := range restore.ListNamespaces() {
			if roles.FindRole(namespace.Id) == nil {
				backupIDs[namespace.Id] = backup.Hex(restore.BackupId).String()
			}
			if !restore.IsPublished {
				described = append(described, namespaceJSON{
					namespace.Name, namespace.Id, "restoring", backupIDs[namespace.Id], false, describeRole(roles, namespace.Id),
				})
			}
		}
	}
	for _, namespace := range config.Namespaces {
		hasFeed := config.Feeds.IsEnabled(namespace.Id)
		described = append(described, namespaceJSON{
			namespace.Name, namespace.Id, "active", backupIDs[namespace.Id], hasFeed, describeRole(roles, namespace.Id),
		})
	}
	return described
}

func newNamespaceListCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the namespaces and their roles, with those of unfinished restores",
		Example: "  kvgate namespace list --output json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runAdminRequest(command, func(ctx context.Context, pool *transport.Pool, addresses []string) error {
				addresses = findStorageAddresses(ctx, pool, addresses)
				config, err := adminclient.FetchClusterConfig(ctx, pool, addresses, flags.selector.ClusterID)
				if err != nil {
					return newUnreachableError(err)
				}
				namespaces := describeNamespaces(config, fetchRoles(ctx, pool, addresses))
				rows := []string{"NAME\tID\tSTATE\tROLE\tFEED\tFROM BACKUP"}
				for _, namespace := range namespaces {
					rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%s",
						namespace.Name, namespace.ID, namespace.State, namespace.Role, formatFeedState(namespace.HasFeed),
						namespace.BackupID))
				}
				return flags.printResult(command.OutOrStdout(), map[string]any{"namespaces": namespaces}, alignColumns(rows))
			})
		},
	}
	flags.register(command)
	return command
}

func newNamespaceDropCommand() *cobra.Command {
	flags := transferFlags{parallelism: backup.DefaultParallelism, isQuiet: true}
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "drop NAME --yes",
		Short: "Delete a namespace with all its data, or an unfinished restore into it",
		Long: "Delete a namespace with its rows, lists and request records, and remove it from every token. Only a backup " +
			"brings it back.\n" +
			"The command returns once no gateway can serve the namespace. The storage nodes then free its disk space in the background.\n" +
			"If an unfinished restore has reserved NAME, the command discards that restore instead.",
		Example: "  kvgate namespace drop chat-old --yes",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			name := arguments[0]
			if !isConfirmed {
				return newUsageError("dropping namespace=%.128q deletes all its data; confirm that with --yes", name)
			}
			return flags.runStorageTransfer(command, func(ctx context.Context, cluster *backup.Cluster, pool *transport.Pool) error {
				result, err := cluster.DropNamespace(ctx, name)
				switch {
				case errors.Is(err, backup.ErrNamespaceNotFound):
					return exitError{err, exitNotFound, "'kvgate namespace list' shows the names."}
				case errors.Is(err, backup.ErrDropUnconfirmed):
					return exitError{err, exitDegraded, "Each shard applies it by itself once it is available."}
				case errors.Is(err, backup.ErrConflict):
					return exitError{err, exitConflict, "Nothing was changed."}
				case err != nil:
					return exitError{err, exitOutcomeUnknown, "'kvgate namespace list' shows whether the namespace still exists."}
				}
				flags.waitForGateways(ctx, pool, cluster, result.Revision)
				return flags.printDrop(command, name, result.DiscardedRestore)
			})
		},
	}
	flags.register(command)
	flags.registerRetryTimeout(command)
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm that the data is to be deleted (required)")
	return command
}

func (f *transferFlags) printDrop(command *cobra.Command, name string, discarded *wire.NamespaceRestore) error {
	result, lines := map[string]any{"namespace": name}, []string{fmt.Sprintf("Namespace %s is dropped.", name)}
	if discarded != nil {
		result["discarded_backup_id"] = backup.Hex(discarded.BackupId)
		lines[0] = fmt.Sprintf("The unfinished restore of backup %s is discarded.", backup.Hex(discarded.BackupId))
		if discarded.ReplacedNamespaces != nil {
			lines = append(lines, "The namespaces that it would have replaced serve again.")
		}
	}
	return f.printResult(command.OutOrStdout(), result, strings.Join(append(lines, "The disk space is freed in the background."), " "))
}
