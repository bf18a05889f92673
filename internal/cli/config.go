package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/configfile"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
	"github.com/kiwave/kvgate/internal/yamlfile"
)

func newConfigCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "config",
		Short: "Show or change namespaces, tenants and limits",
		Example: `  kvgate config get > kvgate.yaml     # edit the file, then:
  kvgate config apply kvgate.yaml`,
	}
	command.AddCommand(newConfigGetCommand(), newConfigApplyCommand())
	return requireSubcommand(command)
}

func newConfigGetCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     "get",
		Short:   "Print the configuration, in the format that 'config apply' reads",
		Example: "  kvgate config get > kvgate.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runAdminRequest(command, func(ctx context.Context, pool *transport.Pool, addresses []string) error {
				config, err := adminclient.FetchClusterConfig(ctx, pool, findStorageAddresses(ctx, pool, addresses), flags.selector.ClusterID)
				if err != nil {
					return newUnreachableError(err)
				}
				content, formatErr := configfile.Format(config)
				values, mapErr := configfile.FormatAsMap(config)
				if err := errors.Join(formatErr, mapErr); err != nil {
					return err
				}
				return flags.printResult(command.OutOrStdout(), values, strings.TrimSuffix(string(content), "\n"))
			})
		},
	}
	flags.register(command)
	return command
}

// configApplication is one run of 'config apply'.
type configApplication struct {
	flags            clientFlags
	isDryRun         bool
	expectedRevision uint64
	path             string
	file             *configfile.File
}

type applyResultJSON struct {
	Revision            uint64   `json:"revision"`
	DryRun              bool     `json:"dry_run"`
	Changes             []string `json:"changes"`
	GatewayCount        int      `json:"gateway_count"`
	UnconfirmedGateways []string `json:"unconfirmed_gateways,omitempty"`
}

func newConfigApplyCommand() *cobra.Command {
	var a configApplication
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Replace the configuration with a YAML file (- for stdin)",
		Long: "Replace the configuration with a YAML file (- for stdin), and wait until every gateway uses it.\n" +
			"An invalid file changes nothing. Only namespaces is required:\n\n" +
			"  revision: 1                  # apply only on top of this revision\n" +
			"  namespaces:\n" +
			"    - default\n" +
			"    - {name: chat, shard_key: {separator: \":\", field: 2}}   # settings:42 and chat:42 share a shard\n" +
			"    - {name: models, cached_prefixes: [flags, \"model:\"]}     # gateways cache these partitions\n" +
			"  tenants:\n" +
			"    search: {weight: 4, max_calls_per_second: 50000, max_outstanding_calls: 2000}   # limits per gateway\n" +
			"  connections: {max_age: 60s, http_max_age: 20s, http_max_requests: 10000}",
		Example: "  kvgate config apply --dry-run kvgate.yaml",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("if-revision") && a.expectedRevision == 0 {
				return newUsageError("--if-revision=0 must be positive")
			}
			a.path = arguments[0]
			if err := a.readFile(command); err != nil {
				return a.newFileError(err)
			}
			result, err := a.applyFile(command.Context())
			if err != nil {
				return err
			}
			return a.printOutcome(command, result)
		},
	}
	a.flags.register(command)
	command.Flags().BoolVar(&a.isDryRun, "dry-run", false, "validate the file and list the changes without applying them")
	command.Flags().Uint64Var(&a.expectedRevision, "if-revision", 0, "apply only if this is the current `revision` (default: the file's revision key)")
	return command
}

func (a *configApplication) readFile(command *cobra.Command) error {
	input := command.InOrStdin()
	if a.path == "-" {
		a.path = "stdin"
	} else {
		file, err := os.Open(a.path)
		if err != nil {
			return errors.Unwrap(err) // newFileError adds the path.
		}
		defer file.Close()
		input = file
	}
	content, err := yamlfile.Read(input)
	if err == nil {
		a.file, err = configfile.Parse(content)
	}
	return err
}

func (a *configApplication) newFileError(err error) error {
	return exitError{fmt.Errorf("%s: %w", a.path, err), exitUsage, "Nothing was changed. 'kvgate config apply --help' lists the keys."}
}

// applyFile ends within one --timeout, the selection of the cluster included.
func (a *configApplication) applyFile(ctx context.Context) (*applyResultJSON, error) {
	ctx, cancel := context.WithTimeout(ctx, a.flags.timeout)
	defer cancel()
	connection, err := a.flags.connectAdmin(ctx)
	if err != nil {
		return nil, err
	}
	defer connection.pool.Close()
	pool, status, clusterID := connection.pool, connection.status, a.flags.selector.ClusterID
	addresses := adminclient.ListLiveAddresses(status)
	current, err := adminclient.FetchClusterConfig(ctx, pool, addresses, clusterID)
	if err != nil {
		return nil, newUnreachableError(err)
	}
	revised, err := a.reviseConfig(current)
	if err != nil {
		return nil, err
	}
	result := &applyResultJSON{
		Revision: current.Revision, DryRun: a.isDryRun, Changes: configfile.ListChanges(current, revised), GatewayCount: len(status.GatewayAddresses),
	}
	if a.isDryRun {
		return result, nil
	}
	// The condition makes the listed changes the ones that apply.
	if result.Revision, err = adminclient.ApplyConfig(ctx, pool, addresses, clusterID, a.file.Config, current.Revision); err != nil {
		return nil, classifyAdminError(err)
	}
	result.UnconfirmedGateways = adminclient.WaitForRevision(ctx, pool, status.GatewayAddresses, result.Revision)
	return result, nil
}

// reviseConfig reports an outdated revision first, because that also explains a missing namespace.
func (a *configApplication) reviseConfig(current *wire.ClusterConfig) (*wire.ClusterConfig, error) {
	revised, err := a.file.Revise(current)
	if expected := cmp.Or(a.expectedRevision, a.file.Config.Revision, current.Revision); revised != current && expected != current.Revision {
		return nil, exitError{
			fmt.Errorf("the configuration has revision=%d, expected %d", current.Revision, expected), exitConflict,
			fmt.Sprintf("Nothing was changed. Start again from 'kvgate config get', or overwrite it with --if-revision=%d.", current.Revision),
		}
	}
	if err != nil {
		return nil, a.newFileError(err)
	}
	return revised, nil
}

func (a *configApplication) printOutcome(command *cobra.Command, result *applyResultJSON) error {
	summary := fmt.Sprintf("Revision %d is in use on %d of %d gateways.", result.Revision, result.GatewayCount-len(result.UnconfirmedGateways), result.GatewayCount)
	if result.DryRun {
		summary = fmt.Sprintf("Dry run: the file is valid, and revision %d stays in use.", result.Revision)
	}
	if len(result.Changes) == 0 {
		summary = "No changes. " + summary
	}
	if err := a.flags.printResult(command.OutOrStdout(), result, strings.Join(append(result.Changes, summary), "\n")); err != nil {
		return err
	}
	if len(result.UnconfirmedGateways) > 0 {
		return exitError{
			fmt.Errorf("revision=%d is committed, but these gateways have not confirmed it: %.500s", result.Revision, strings.Join(result.UnconfirmedGateways, ", ")),
			exitDegraded, "They get it as soon as they reach a storage node. Repeat the command to wait again.",
		}
	}
	return nil
}
