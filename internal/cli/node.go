package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/controller"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "Drain or remove storage nodes",
		Long:  "Drain or remove storage nodes. NAME is a name or an ID from 'kvgate status'.",
		// Without these two fields, cobra accepts a misspelled subcommand and exits with 0.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newNodeActionCommand("drain", "Move a node's replicas to other nodes while it keeps serving",
			"is draining. It can be removed once 'kvgate status' shows 0 replicas on it.",
			func(name string) *wire.ClusterAdminRequest {
				return &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DrainNode{DrainNode: name}}
			}),
		newNodeActionCommand("undrain", "Let a drained node hold replicas again", "is active.",
			func(name string) *wire.ClusterAdminRequest {
				return &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_UndrainNode{UndrainNode: name}}
			}),
		newNodeActionCommand("remove", "Retire a node's identity permanently",
			"is removed. If its process runs, it rejoins as an empty node.",
			func(name string) *wire.ClusterAdminRequest {
				return &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: name}}
			}),
		newTrustSurvivorsCommand(),
	)
	return command
}

func newNodeActionCommand(action, summary, confirmation string, newRequest func(name string) *wire.ClusterAdminRequest) *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     action + " NAME",
		Short:   summary,
		Example: "  kvgate node " + action + " storage-3",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			name := arguments[0]
			return flags.runAdminRequest(command, func(ctx context.Context, pool *transport.Pool, addresses []string) error {
				if _, err := controller.Administer(ctx, pool, findStorageAddresses(ctx, pool, addresses), newRequest(name)); err != nil {
					return classifyAdminError(err)
				}
				return flags.printResult(command.OutOrStdout(), map[string]string{"node": name, "action": action}, name+" "+confirmation)
			})
		},
	}
	flags.register(command)
	return command
}

func newTrustSurvivorsCommand() *cobra.Command {
	var flags clientFlags
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "trust-survivors LOST_NAME... --accept-data-loss",
		Short: "Stop waiting for nodes that will never return",
		Long: "Let shards serve without nodes that are lost for good. A shard that has no quorum without them\n" +
			"continues from its surviving voter's log. Acknowledged writes are lost if a surviving disk is an\n" +
			"older copy, or if two of a shard's three voters are lost. Make sure that the lost nodes' processes\n" +
			"have stopped, and use it only when 'kvgate status' shows shards that wait for those nodes.",
		Example: "  kvgate node trust-survivors storage-2 --accept-data-loss",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, lostNames []string) error {
			if !acceptsDataLoss {
				return newUsageError("--accept-data-loss is required: acknowledged writes are lost if no surviving voter has them")
			}
			return flags.runAdminRequest(command, func(ctx context.Context, pool *transport.Pool, addresses []string) error {
				replicaCount, err := controller.TrustSurvivors(ctx, pool, findStorageAddresses(ctx, pool, addresses), lostNames)
				if err != nil {
					return classifyAdminError(err)
				}
				return flags.printResult(command.OutOrStdout(), map[string]int{"replica_count": replicaCount},
					fmt.Sprintf("%d replicas stopped waiting.", replicaCount))
			})
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm the risk")
	return command
}

// findStorageAddresses returns the live storage nodes, because addresses may name gateways, which
// serve no administration. If the status is unknown it returns addresses.
func findStorageAddresses(ctx context.Context, pool *transport.Pool, addresses []string) []string {
	status, _ := controller.FetchStatus(ctx, pool, addresses) // The request that follows reports the cause.
	if liveAddresses := controller.ListLiveAddresses(status); len(liveAddresses) > 0 {
		return liveAddresses
	}
	return addresses
}

func classifyAdminError(err error) error {
	if errors.As(err, new(*controller.RequestError)) {
		return err
	}
	return exitError{err, exitOutcomeUnknown, "The change may have applied. Check 'kvgate status'; repeating the command is safe."}
}
