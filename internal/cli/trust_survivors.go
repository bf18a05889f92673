package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// recoveryOutput is the JSON form of a adminclient.RecoveryResult.
type recoveryOutput struct {
	Generation        uint64                       `json:"generation"`
	ReplicaCount      int                          `json:"replica_count"`
	RetiredNodes      []string                     `json:"retired_nodes"`
	Shards            []adminclient.RecoveredShard `json:"shards"`
	SilentGateways    []string                     `json:"silent_gateways"`
	MayHaveLostConfig bool                         `json:"may_have_lost_config"`
}

func newTrustSurvivorsCommand() *cobra.Command {
	var flags clientFlags
	var acceptsDataLoss bool
	var abandonedShards []uint
	command := &cobra.Command{
		Use:   "trust-survivors LOST_NAME... --accept-data-loss",
		Short: "Stop waiting for nodes that will never return",
		Long: "Let shards serve without nodes that are lost for good, and retire those nodes. A shard that has no\n" +
			"quorum without them continues from its surviving voter's log. Acknowledged writes are lost if a\n" +
			"surviving disk is an older copy, or if two of a shard's three voters are lost. Stop the lost nodes'\n" +
			"processes first, and wipe or move their data directories before they start again. Use it only when\n" +
			"'kvgate status' shows shards that wait for those nodes.",
		Example: "  kvgate node trust-survivors storage-2 --accept-data-loss",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, lostNames []string) error {
			if !acceptsDataLoss {
				return newUsageError("--accept-data-loss is required: acknowledged writes are lost if no surviving voter has them")
			}
			var abandonedShardIDs []uint64
			for _, shardID := range abandonedShards {
				abandonedShardIDs = append(abandonedShardIDs, uint64(shardID))
			}
			var result adminclient.RecoveryResult
			err := flags.runAdminRequest(command, func(_ context.Context, pool *transport.Pool, _ []string) error {
				// An address that answers late may know nodes that the others do not. The survey refuses any other cluster among them.
				addresses, err := flags.findAddresses(localcluster.RoleStorage)
				if err != nil {
					return err
				}
				// Each request has its own timeout. One for all could end the command between two shards.
				if result, err = adminclient.TrustSurvivors(command.Context(), pool, addresses, lostNames, abandonedShardIDs...); err != nil && result.Generation == 0 {
					return classifyRefusedRecovery(err)
				}
				return err
			})
			if err != nil && result.Generation == 0 {
				return err
			}
			output := newRecoveryOutput(result)
			printErr := flags.printResult(command.OutOrStdout(), output, output.formatText())
			if err != nil {
				// The cause is not wrapped, because its own exit code would claim that nothing was changed.
				return exitError{errors.New(err.Error()), exitOutcomeUnknown,
					"The lost nodes are retired on some or all live nodes, and the listed shards have changed. Do not start the lost nodes; repeat the command."}
			}
			return cmp.Or(checkRecoveryResult(result, flags.files.Credentials != ""), printErr)
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm the risk")
	command.Flags().UintSliceVar(&abandonedShards, "abandon-shards", nil, "recover the other shards although the shards with these `IDs` have no survivor, and stay unavailable for good")
	return command
}

// checkRecoveryResult returns an error with exitDegraded if result needs a further step from the operator. Only a
// secure cluster has revocations. The loss of any other change is what --accept-data-loss has confirmed.
func checkRecoveryResult(result adminclient.RecoveryResult, isSecure bool) error {
	var problems, steps []string
	if len(result.MissingNodeNames) > 0 {
		problems = append(problems, "some shards stay unavailable, because these voters are down too: "+strings.Join(result.MissingNodeNames, ", "))
		steps = append(steps, "Start them or name them as lost, and repeat the command if 'kvgate status' asks for it.")
	}
	if len(result.SilentGateways) > 0 {
		problems = append(problems, fmt.Sprintf("these gateways have not confirmed the change: %.500s", strings.Join(result.SilentGateways, ", ")))
		steps = append(steps, fmt.Sprintf("Stop those gateways, or restart them with --min-generation %d.", result.Generation))
	}
	if result.MayHaveLostConfig && isSecure {
		problems = append(problems, "recent configuration changes and revocations may be lost")
		steps = append(steps, "Check 'kvgate config get', 'kvgate token list' and 'kvgate credentials revoked', and repeat what is missing.")
	}
	if len(problems) == 0 {
		return nil
	}
	return exitError{errors.New(strings.Join(problems, "; ")), exitDegraded, strings.Join(steps, " ")}
}

// classifyRefusedRecovery takes an error that precedes every change.
func classifyRefusedRecovery(err error) error {
	if orphaned, ok := errors.AsType[*placement.NoSurvivorError](err); ok {
		var shardIDs []string
		for _, shardID := range orphaned.ShardIDs {
			shardIDs = append(shardIDs, strconv.FormatUint(shardID, 10))
		}
		advice := "Nothing was changed. Bring back a voter of each of these shards, or restore a backup. "
		if slices.Contains(orphaned.ShardIDs, wire.MetadataShardID) {
			advice += "Without shard 0 the cluster serves keys, but can never again repair a shard, admit a node or change its configuration. "
		}
		return exitError{err, exitConflict, advice + "To give up their keys and recover the other shards, add: --abandon-shards " + strings.Join(shardIDs, ",")}
	}
	if errors.As(err, new(*wire.RequestError)) {
		return err
	}
	return newUnreachableError(err)
}

func newRecoveryOutput(result adminclient.RecoveryResult) recoveryOutput {
	output := recoveryOutput{
		Generation: result.Generation, ReplicaCount: result.ReplicaCount, RetiredNodes: []string{},
		Shards: append([]adminclient.RecoveredShard{}, result.Shards...), SilentGateways: append([]string{}, result.SilentGateways...),
		MayHaveLostConfig: result.MayHaveLostConfig,
	}
	for _, node := range result.RetiredNodes {
		output.RetiredNodes = append(output.RetiredNodes, node.Name)
	}
	return output
}

func (o recoveryOutput) formatText() string {
	if o.Generation == 0 {
		return "0 replicas stopped waiting. No shard needs the command, so nothing was changed."
	}
	lines := []string{fmt.Sprintf("%d replicas stopped waiting.", o.ReplicaCount)}
	for _, shard := range o.Shards {
		if shard.IsForced {
			lines = append(lines, fmt.Sprintf("Shard %d continues from %s alone, at log index %d.", shard.ShardID, shard.SurvivorName, shard.LastLogIndex))
		} else {
			lines = append(lines, fmt.Sprintf("Shard %d continues from its surviving voters, of which %s is at log index %d.", shard.ShardID, shard.SurvivorName, shard.LastLogIndex))
		}
	}
	if len(o.RetiredNodes) > 0 {
		lines = append(lines, "Retired: "+strings.Join(o.RetiredNodes, ", ")+". Wipe or move their data directories before they start again.")
	}
	if len(o.SilentGateways) > 0 {
		lines = append(lines, "These gateways have not confirmed the change, and may still use the lost nodes; stop them: "+strings.Join(o.SilentGateways, ", "))
	}
	if o.MayHaveLostConfig {
		lines = append(lines, "Recent configuration changes and revocations may be lost: the lost nodes were a quorum of the metadata shard.")
	}
	lines = append(lines, fmt.Sprintf("Start every gateway with --min-generation %d from now on.", o.Generation),
		"Without it, a gateway that reaches only the lost nodes serves their old data to HTTP clients,",
		"and to SDK clients and sidecars that have not reached a gateway with this generation.")
	return strings.Join(lines, "\n")
}
