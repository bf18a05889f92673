package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
)

const minStorageNodeCount = 3

func newInitCommand() *cobra.Command {
	var addresses []string
	var files security.Files
	var output outputFlag
	var shardCount int
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "init --nodes ADDRESSES",
		Short: "Create a cluster from empty storage nodes",
		Long: "Create a cluster, with the namespace \"default\", from at least three running storage nodes.\n" +
			"Run it once. Later nodes join through their --seeds." + environmentHelp,
		Example: "  kvgate init --nodes 127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404",
		Args:    cobra.NoArgs,
		PreRunE: applyEnvironment,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("shards") {
				shardCount = topology.ChooseShardCount(len(addresses))
			}
			switch {
			case len(addresses) < minStorageNodeCount:
				return newUsageError("--nodes has %d addresses, expected at least %d", len(addresses), minStorageNodeCount)
			case shardCount < 1:
				return newUsageError("--shards=%d must be positive", shardCount)
			case timeout <= 0:
				return newUsageError("--timeout=%s must be positive", timeout)
			}
			if err := checkDialAddresses("nodes", addresses...); err != nil {
				return err
			}
			credentials, err := files.LoadCredentials()
			if err != nil {
				return usageError{err}
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			err = adminclient.Bootstrap(ctx, credentials.SecureNetwork(transport.TCP), addresses, shardCount)
			if errors.Is(err, adminclient.ErrPartlyInitialized) || err != nil && ctx.Err() != nil && !errors.Is(err, adminclient.ErrAlreadyInitialized) {
				return exitError{err, exitOutcomeUnknown, "Check that 'kvgate storage' runs at each address of --nodes, and repeat the command."}
			}
			if err != nil {
				return err
			}
			return output.printResult(command.OutOrStdout(), map[string]any{"nodes": addresses, "shard_count": shardCount},
				"The cluster is initialized. Check it with: kvgate status --address "+addresses[0])
		},
	}
	command.Flags().StringSliceVar(&addresses, "nodes", nil, "comma-separated host:port of the storage nodes (required)")
	command.Flags().IntVar(&shardCount, "shards", 0, "number of data shards (default 4 per node)")
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait for the nodes")
	registerCredentialsFlag(command, &files.Credentials, security.RoleAdmin)
	output.registerOutput(command)
	registerSettingsFlag(command)
	return command
}
