package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/bench/scenario"
)

// maxStartDelay catches a start time in the wrong unit or time zone.
const maxStartDelay = 24 * time.Hour

func newGenerateCommand() *cobra.Command {
	var overrides specFlags
	var options scenario.GenerateOptions
	var start string
	command := &cobra.Command{
		Use:   "generate <scenario name or YAML file>",
		Short: "Run one of many generators against a running cluster",
		Long: "Run one of many generators against a running cluster. All take the same arguments, apart from\n" +
			"--index and --output. 'kvbench merge' combines their result files.",
		Example: "  kvbench generate distributed --index 0 --count 40 --start 2030-01-01T12:00:00Z \\\n" +
			"    --seeds gateway-0:7406,gateway-1:7406 --rate 5000 --output 0.result",
		Args:              requireScenario,
		ValidArgsFunction: completeScenario,
		RunE: func(command *cobra.Command, arguments []string) error {
			spec, err := overrides.loadSpec(command.Flags(), arguments[0])
			if err != nil {
				return err
			}
			if options.Start, err = parseTime(start); err != nil {
				return newUsageError("--start: %w", err)
			}
			if delay := time.Until(options.Start); delay <= 0 || delay > maxStartDelay {
				return newUsageError("--start=%s is %s from now, expected between 0s and %s", start, delay.Round(time.Second), maxStartDelay)
			}
			if options.OutputPath == "" {
				return newUsageError("--output is empty")
			}
			if err := checkWritable("--output", options.OutputPath); err != nil {
				return err
			}
			options.Name, options.Progress = arguments[0], command.ErrOrStderr()
			return scenario.Generate(command.Context(), spec, options)
		},
	}
	flags := command.Flags()
	overrides.registerLoadFlags(flags)
	registerWorkloadCompletion(command)
	flags.IntVar(&options.Index, "index", 0, "this generator's index, from 0 to count-1")
	flags.IntVar(&options.Count, "count", 0, "number of generators")
	flags.StringVar(&start, "start", "", "when the first phase begins, as RFC 3339 or Unix seconds; the preload must end before it")
	flags.StringSliceVar(&options.Seeds, "seeds", nil, "comma-separated host:port of a few gateways")
	flags.StringSliceVar(&options.ClockReferences, "clock-references", nil, "comma-separated host:port of up to 6 gateways whose clocks order the history (default: --seeds)")
	flags.StringSliceVar(&options.AdminAddresses, "observe", nil, "comma-separated admin host:port of all servers, for their CPU time and counters")
	flags.StringVar(&options.Security.Credentials, "credentials", "", "directory of a secure cluster's admin certificate, or of a monitor certificate beside --token-file")
	flags.StringVar(&options.Security.CAFile, "ca-file", "", "PEM file of a secure cluster's authorities (default: the one in --credentials)")
	flags.StringVar(&options.Security.TokenFile, "token-file", "", "file with a tenant token; all of this generator's clients then belong to that tenant")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the traffic")
	flags.StringVarP(&options.OutputPath, "output", "o", "", "file for this generator's result")
	for _, name := range []string{"index", "count", "start", "seeds", "output"} {
		_ = command.MarkFlagRequired(name) // It fails only for an unknown flag.
	}
	return command
}

func newMergeCommand() *cobra.Command {
	var output reportFlags
	var options scenario.MergeOptions
	var events []string
	command := &cobra.Command{
		Use:     "merge <result file>...",
		Short:   "Combine generators' results into one report; exit non-zero on any wrong answer",
		Example: "  kvbench merge *.result --event node-lost=95s --event zone-cut=150s+20s --output report.json --html report.html",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			for _, text := range events {
				event, err := parseEvent(text)
				if err != nil {
					return newUsageError("--event=%q: %w", text, err)
				}
				options.Events = append(options.Events, event)
			}
			for _, outputPath := range []string{output.getReportPath(), output.plots.htmlPath, output.plots.svgPath, options.HistoryPath} {
				if slices.ContainsFunc(paths, func(path string) bool { return isSameFile(path, outputPath) }) {
					return newUsageError("an output would overwrite the result file %s", outputPath)
				}
			}
			if err := errors.Join(output.checkPaths(), checkWritable("--history", options.HistoryPath)); err != nil {
				return err
			}
			result, err := scenario.MergeResults(paths, options)
			return errors.Join(err, output.writeReport(command.OutOrStdout(), result))
		},
	}
	flags := command.Flags()
	output.registerFlags(flags)
	flags.StringArrayVar(&events, "event", nil, "NAME=TIME[+DURATION] of a disturbance; TIME is an offset such as 95s, or Unix seconds (repeatable)")
	flags.StringVar(&options.HistoryPath, "history", "", "file for the merged history, as JSON lines")
	return command
}

func parseTime(text string) (time.Time, error) {
	// Ten digits of seconds reach the year 2286.
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < 1e10 {
		return time.UnixMilli(int64(seconds * 1000)), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return time.Time{}, fmt.Errorf("%q is neither an RFC 3339 time nor Unix seconds", text)
	}
	return parsed, nil
}

func parseEvent(text string) (event scenario.ObservedEvent, err error) {
	name, period, hasTime := strings.Cut(text, "=")
	if !hasTime || name == "" {
		return event, errors.New("expected NAME=TIME or NAME=TIME+DURATION")
	}
	event.Name = name
	start, duration, hasDuration := strings.Cut(period, "+")
	if event.At, err = time.ParseDuration(start); err != nil {
		event.Time, err = parseTime(start)
	}
	if err == nil && hasDuration {
		event.Duration, err = time.ParseDuration(duration)
	}
	return event, err
}
