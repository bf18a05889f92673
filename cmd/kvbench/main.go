// Command kvbench offers load to a kvgate cluster, checks every answer and reports the results.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/scenario"
	"github.com/kiwave/kvgate/internal/bench/workload"
	"github.com/kiwave/kvgate/internal/cli"
	"github.com/kiwave/kvgate/internal/runtimetuning"
)

const (
	exitCodeFailure     = 1
	exitCodeUsage       = 2
	exitCodeInterrupted = 130
	exitCodeHelp        = `Exit codes:
  0    no wrong answer; the run may still be slow or invalid
  1    a wrong answer, an error, or no successful action
  2    invalid flag, argument, scenario or workload
  130  interrupted`
)

// usageError is an invalid flag, argument or parameter file.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

func main() {
	// The faults scenario runs its nodes from this executable.
	if fault.IsNodeCommand(os.Args[1:]) {
		os.Exit(fault.RunNode(os.Args[1:]))
	}
	runtimetuning.TuneGenerator()
	if scenario.IsSourceCommand(os.Args[1:]) {
		if err := scenario.ServeSource(context.Background(), os.Stdin, os.Stdout, os.Stderr); err != nil {
			fmt.Fprintln(os.Stderr, "kvbench: the process of burst.source:", err)
			os.Exit(exitCodeFailure)
		}
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	// Without this, a closed output pipe would end the process before it removes its data.
	signal.Ignore(syscall.SIGPIPE)
	os.Exit(runCommandLine(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// runCommandLine returns the process's exit code.
func runCommandLine(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand(stdout)
	root.SetArgs(append([]string{}, arguments...)) // For nil, cobra reads os.Args.
	root.SetErr(stderr)
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		// Cobra would check these after this hook.
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		isParsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return 0
	case ctx.Err() != nil:
		// err may also report wrong answers or a failed cleanup.
		fmt.Fprintln(stderr, "kvbench: interrupted:", err)
		return exitCodeInterrupted
	case !isParsed || errors.As(err, &usageError{}):
		fmt.Fprintf(stderr, "kvbench: %v\nRun '%s --help' for usage.\n", err, command.CommandPath())
		return exitCodeUsage
	}
	fmt.Fprintln(stderr, "kvbench:", err)
	return exitCodeFailure
}

func newRootCommand(stdout io.Writer) *cobra.Command {
	root := &cobra.Command{
		Use:   "kvbench",
		Short: "Benchmark kvgate and check every answer",
		Long: "Benchmark kvgate and check every answer.\n\n" +
			"Scenarios: " + strings.Join(scenario.Catalog.ListNames(), ", ") + "\n" +
			"Workloads: " + strings.Join(workload.Catalog.ListNames(), ", ") + "\n\n" + exitCodeHelp,
		Example:       "  kvbench run steady\n  kvbench show steady > mine.yaml    # edit the file, then:\n  kvbench run mine.yaml --output report.json",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetOut(stdout)
	root.AddCommand(newRunCommand(), newShowCommand(), newReportCommand(), newGenerateCommand(), newMergeCommand())
	cli.AddVersion(root)
	cli.AddCompletion(root)
	return root
}

func newShowCommand() *cobra.Command {
	var flags specFlags
	var format string
	command := &cobra.Command{
		Use:               "show <scenario name or YAML file>",
		Short:             "Validate a scenario and print all its parameters as YAML",
		Example:           "  kvbench show steady > mine.yaml\n  kvbench show mine.yaml --rate 200 --output json",
		ValidArgsFunction: completeScenario,
		Args:              requireScenario,
		RunE: func(command *cobra.Command, arguments []string) error {
			spec, err := flags.loadSpec(command.Flags(), arguments[0])
			if err != nil {
				return err
			}
			return printSpec(command.OutOrStdout(), spec, format)
		},
	}
	flags.registerFlags(command.Flags())
	registerWorkloadCompletion(command)
	command.Flags().StringVarP(&format, "output", "o", formatText, "output format: text or json")
	return command
}

func printSpec(output io.Writer, spec *scenario.Spec, format string) error {
	switch format {
	case formatText:
		encoder := yaml.NewEncoder(output)
		encoder.SetIndent(2)
		return errors.Join(encoder.Encode(spec), encoder.Close())
	case formatJSON:
		// Going through YAML keeps its keys and durations, so that the output is a valid scenario file.
		var node yaml.Node
		var values map[string]any
		if err := errors.Join(node.Encode(spec), node.Decode(&values)); err != nil {
			return err
		}
		return json.NewEncoder(output).Encode(values)
	}
	return newUsageError("--output=%q must be text or json", format)
}

// completeScenario leaves file names to the shell, which offers them when no built-in matches.
func completeScenario(_ *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return scenario.Catalog.ListNames(), cobra.ShellCompDirectiveDefault
}

func registerWorkloadCompletion(command *cobra.Command) {
	// It fails only for an unknown flag or a second registration.
	_ = command.RegisterFlagCompletionFunc("workload", cobra.FixedCompletions(workload.Catalog.ListNames(), cobra.ShellCompDirectiveDefault))
}

func requireScenario(_ *cobra.Command, arguments []string) error {
	if len(arguments) != 1 {
		return fmt.Errorf("expected one scenario (%s) or YAML file, got %d arguments",
			strings.Join(scenario.Catalog.ListNames(), ", "), len(arguments))
	}
	return nil
}
