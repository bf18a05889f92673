package main

import (
	"errors"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/bench/scenario"
)

type runCommand struct {
	specFlags
	options scenario.Options
	output  reportFlags
}

func newRunCommand() *cobra.Command {
	run := &runCommand{}
	command := &cobra.Command{
		Use:   "run <scenario name or YAML file>",
		Short: "Run a scenario; exit non-zero on any wrong answer",
		Example: "  kvbench run steady\n" +
			"  kvbench run capacity --workload flat --output report.json\n" +
			"  kvbench run steady --cluster .kvgate/cluster.json --rate 200",
		Args:              requireScenario,
		ValidArgsFunction: completeScenario,
		RunE:              run.runScenario,
	}
	flags := command.Flags()
	run.registerFlags(flags)
	registerWorkloadCompletion(command)
	run.output.registerFlags(flags)
	flags.StringVar(&run.options.ManifestPath, "cluster", "", "cluster.json of a running cluster (default: start one)")
	flags.StringVar(&run.options.DataDir, "data-dir", "", "directory in which to create the cluster's temporary data (default $TMPDIR)")
	flags.StringVar(&run.options.Binary, "binary", "", "kvgate executable (default: built from source, or found beside kvbench or on PATH)")
	flags.StringVar(&run.options.CPUProfilePath, "cpu-profile", "", "file for the generator's CPU profile of the measured period")
	return command
}

func (r *runCommand) runScenario(command *cobra.Command, arguments []string) error {
	flags := command.Flags()
	for _, name := range []string{"storage", "gateways", "secure", "data-dir", "binary"} {
		if flags.Changed("cluster") && flags.Changed(name) {
			return newUsageError("--%s configures a new cluster and cannot be combined with --cluster", name)
		}
	}
	spec, err := r.loadSpec(flags, arguments[0])
	if err != nil {
		return err
	}
	if err := errors.Join(r.output.checkPaths(), checkWritable("--cpu-profile", r.options.CPUProfilePath)); err != nil {
		return err
	}
	r.options.Seed = r.seed
	r.options.Name, r.options.Progress = arguments[0], command.ErrOrStderr()

	result, err := scenario.Run(command.Context(), spec, r.options)
	return errors.Join(err, r.output.writeReport(command.OutOrStdout(), result))
}

// checkWritable fails before a long run rather than after it, and leaves path unchanged.
func checkWritable(flagName, path string) error {
	if path == "" {
		return nil
	}
	_, statErr := os.Lstat(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return newUsageError("%s: %w", flagName, err)
	}
	if errors.Is(statErr, fs.ErrNotExist) {
		defer os.Remove(path)
	}
	return file.Close()
}
