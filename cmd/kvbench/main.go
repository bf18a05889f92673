// Command kvbench offers load to a kvgate cluster, checks every answer and reports the results.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/scenario"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

const exitCodeInterrupted = 130

func main() {
	// The faults scenario runs its nodes from this executable.
	if fault.IsNodeCommand(os.Args[1:]) {
		os.Exit(fault.RunNode(os.Args[1:]))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	// Without this, a closed output pipe would end the process before it removes its data.
	signal.Ignore(syscall.SIGPIPE)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		if ctx.Err() != nil {
			// err may also report wrong answers or a failed cleanup.
			fmt.Fprintln(os.Stderr, "kvbench: interrupted:", err)
			os.Exit(exitCodeInterrupted)
		}
		fmt.Fprintln(os.Stderr, "kvbench:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "kvbench",
		Short: "Benchmark kvgate and check every answer",
		Long: "Benchmark kvgate and check every answer.\n\n" +
			"Scenarios: " + strings.Join(scenario.Catalog.ListNames(), ", ") + "\n" +
			"Workloads: " + strings.Join(workload.Catalog.ListNames(), ", "),
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{HiddenDefaultCmd: true},
	}
	root.AddCommand(newRunCommand(), newShowCommand(), newReportCommand(), newGenerateCommand(), newMergeCommand())
	return root
}

func newShowCommand() *cobra.Command {
	var flags specFlags
	command := &cobra.Command{
		Use:   "show <scenario name or YAML file>",
		Short: "Validate a scenario and print all its parameters as YAML",
		Args:  requireScenario,
		RunE: func(command *cobra.Command, arguments []string) error {
			spec, err := flags.loadSpec(command.Flags(), arguments[0])
			if err != nil {
				return err
			}
			encoder := yaml.NewEncoder(command.OutOrStdout())
			encoder.SetIndent(2)
			if err := encoder.Encode(spec); err != nil {
				return err
			}
			return encoder.Close()
		},
	}
	flags.registerFlags(command.Flags())
	return command
}

func requireScenario(_ *cobra.Command, arguments []string) error {
	if len(arguments) != 1 {
		return fmt.Errorf("expected one scenario (%s) or YAML file, got %d arguments",
			strings.Join(scenario.Catalog.ListNames(), ", "), len(arguments))
	}
	return nil
}
