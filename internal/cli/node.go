package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "node",
		Short:   "Drain or remove storage nodes, and dismiss lost gateways",
		Long:    "Drain or remove storage nodes. NAME is a name or an ID from 'kvgate status'.",
		Example: "  kvgate node drain storage-3 --wait 1h    # then stop its process\n  kvgate node remove storage-3",
	}
	command.AddCommand(
		newDrainCommand(),
		newNodeActionCommand("undrain", "Let a drained node hold replicas again", "is active.",
			func(name string) *wire.ClusterAdminRequest {
				return &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_UndrainNode{UndrainNode: name}}
			}),
		newNodeActionCommand("remove", "Retire a node's identity permanently",
			"is removed. Once it is a voter of no shard its identity is retired, and if its process runs, it rejoins as an empty node.",
			func(name string) *wire.ClusterAdminRequest {
				return &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: name}}
			}),
		newTrustSurvivorsCommand(),
		newDismissCommand(),
	)
	return requireSubcommand(command)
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
			if _, err := flags.sendAdminAction(command, newRequest(name)); err != nil {
				return err
			}
			return flags.printNodeAction(command, name, confirmation)
		},
	}
	flags.register(command)
	return command
}

// sendAdminAction returns the cluster state after request.
func (f *clientFlags) sendAdminAction(command *cobra.Command, request *wire.ClusterAdminRequest) (state *wire.ClusterState, err error) {
	err = f.runAdminRequest(command, func(ctx context.Context, pool *transport.Pool, addresses []string) (err error) {
		request.ClusterId = f.selector.ClusterID
		addresses = findStorageAddresses(ctx, pool, addresses)
		if state, err = adminclient.Administer(ctx, pool, addresses, request); err != nil {
			return classifyAdminError(err)
		}
		return nil
	})
	return state, err
}

func (f *clientFlags) printNodeAction(command *cobra.Command, name, confirmation string) error {
	return f.printResult(command.OutOrStdout(), map[string]string{"node": name, "action": command.Name()}, name+" "+confirmation)
}

func newDrainCommand() *cobra.Command {
	var flags clientFlags
	var waitTimeout positiveDuration
	command := &cobra.Command{
		Use:     "drain NAME",
		Short:   "Move a node's replicas to other nodes while it keeps serving",
		Example: "  kvgate node drain storage-3 --wait 1h",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			name := arguments[0]
			state, err := flags.sendAdminAction(command, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DrainNode{DrainNode: name}})
			if err != nil {
				return err
			}
			if waitTimeout == 0 {
				return flags.printNodeAction(command, name, "is draining. It can be removed once 'kvgate status' shows 0 replicas on it.")
			}
			isDrained := func(status admin.Status) bool {
				// The replica counts of an unavailable shard may be outdated.
				return status.UnavailableShardCount == 0 && !status.MayBeOutdated && areNodesEmpty(status, adminclient.ListDrainingNodes(state, name))
			}
			if status, err := flags.waitForStatus(command, time.Duration(waitTimeout), isDrained); err != nil || !isDrained(status) {
				return exitError{
					errors.Join(fmt.Errorf("the drain of %s has not finished after --wait=%s", name, &waitTimeout), err), exitDegraded,
					"It continues. Keep the node running, check with 'kvgate status' that other nodes can take its replicas, and repeat the command.",
				}
			}
			return flags.printNodeAction(command, name, "has no replicas. Stop its process, then run: kvgate node remove "+name)
		},
	}
	flags.register(command)
	command.Flags().Var(&waitTimeout, "wait", "wait up to this long until the node has no replicas, or exit with code 7")
	return command
}

// areNodesEmpty reports whether status has each of nodes without replicas, and not in a state in which it gets new ones.
// That includes the identity that a node takes after a quarantine, which has the same name and address.
func areNodesEmpty(status admin.Status, nodes []*wire.Node) bool {
	for _, node := range nodes {
		isListed := false
		for _, listed := range status.Nodes {
			if listed.ID != fmt.Sprintf("%016x", node.Id) && (listed.Name != node.Name || listed.Address != node.Address) {
				continue
			}
			if isListed = true; listed.ReplicaCount > 0 || listed.State == "active" {
				return false
			}
		}
		if !isListed {
			return false
		}
	}
	return len(nodes) > 0
}

// findStorageAddresses returns the live storage nodes, because addresses may name gateways, which
// serve no administration. If the status is unknown it returns addresses.
func findStorageAddresses(ctx context.Context, pool *transport.Pool, addresses []string) []string {
	status, _ := adminclient.FetchStatus(ctx, pool, addresses) // The request that follows reports the cause.
	if liveAddresses := adminclient.ListLiveAddresses(status); len(liveAddresses) > 0 {
		return liveAddresses
	}
	return addresses
}

func classifyAdminError(err error) error {
	if errors.As(err, new(*wire.RequestError)) {
		return err
	}
	return exitError{err, exitOutcomeUnknown, "The change may have applied. Check 'kvgate status', 'kvgate config get' or 'kvgate token list' before you repeat the command."}
}
