package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/compare"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
	"github.com/kiwave/kvgate/internal/backup/redisimport"
)

const compareHelp = "It prints one line per difference, and exits with 7 if any remains. A key counts as different only\n" +
	"if it is still unequal after --recheck-delay."

// compareFlags are the flags of 'compare' and 'compare-redis'.
type compareFlags struct {
	*transferFlags
	options compare.Options
}

func (f *compareFlags) registerCompare(command *cobra.Command) {
	f.registerImport(command)
	flags := command.Flags()
	flags.BoolVar(&f.options.Repairs, "repair", false, "write the keys that are missing or differ")
	flags.BoolVar(&f.options.DeletesExtra, "delete-extra", false, "delete the keys that the source lacks")
	flags.DurationVar(&f.options.RecheckDelay, "recheck-delay", compare.DefaultRecheckDelay, "wait before an unequal key is checked again")
	flags.DurationVar(&f.options.ExpiryTolerance, "expiry-tolerance", compare.DefaultExpiryTolerance, "expiry times this close are equal")
}

func newCompareRedisCommand() *cobra.Command {
	var source redisImportRun
	flags := compareFlags{transferFlags: &source.flags}
	command := &cobra.Command{
		Use:   "compare-redis SOURCE",
		Short: "Find or repair the differences from a running Redis or Valkey",
		Long: "Compare the types, values and expiry times of the keys in SOURCE and in the namespace, also while an\n" +
			"application writes to both. SOURCE is as for import-redis.\n\n" + compareHelp,
		Example: "  kvgate compare-redis localhost:6379\n  kvgate compare-redis localhost:6379 --repair --delete-extra",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := source.parseSource(arguments[0]); err != nil {
				return err
			}
			if source.options.Match == "" {
				return newUsageError("--match is empty")
			}
			return flags.runCompare(command, func(ctx context.Context, target importTarget) (compare.Result, error) {
				return redisimport.Compare(ctx, target.sender, source.buildOptions(command, target), flags.options, &flags.progress)
			})
		},
	}
	flags.registerCompare(command)
	source.registerSource(command)
	return command
}

func newCompareCommand() *cobra.Command {
	var intoNamespace string
	var areWritersStopped bool
	flags := compareFlags{transferFlags: &transferFlags{}}
	command := &cobra.Command{
		Use:     "compare [FILE]",
		Short:   "Find or repair the differences from JSON Lines",
		Long:    "Compare the rows and lists of FILE or stdin (- or no FILE) with the namespaces that it uses.\n\n" + compareHelp,
		Example: "  kvgate compare rows.jsonl\n  kvgate compare rows.jsonl --repair --delete-extra --writers-stopped",
		Args:    expectArguments(0, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if (flags.options.Repairs || flags.options.DeletesExtra) && !areWritersStopped {
				return newUsageError("--repair and --delete-extra undo all writes since the file was made, so they need --writers-stopped")
			}
			if command.Flags().Changed("into-namespace") && intoNamespace == "" {
				return newUsageError("--into-namespace is empty")
			}
			name, input, err := openInput(command, arguments)
			if err != nil {
				return err
			}
			defer input.Close()
			return flags.runCompare(command, func(ctx context.Context, target importTarget) (compare.Result, error) {
				options := jsonl.CompareOptions{Options: flags.options, DefaultNamespace: flags.namespace, IntoNamespace: intoNamespace}
				result, err := jsonl.Compare(ctx, target.sender, input, options, &flags.progress)
				if err != nil {
					err = fmt.Errorf("%s: %w", name, err)
				}
				return result, err
			})
		},
	}
	flags.registerCompare(command)
	command.Flags().Lookup("namespace").Usage = "namespace of the lines that name none (or KVGATE_NAMESPACE)"
	command.Flags().StringVar(&intoNamespace, "into-namespace", "", "compare every line with this namespace, whatever it names")
	command.Flags().BoolVar(&areWritersStopped, "writers-stopped", false, "confirm that no client has written since the file was made")
	return command
}

func (f *compareFlags) runCompare(command *cobra.Command, run func(context.Context, importTarget) (compare.Result, error)) error {
	if f.options.RecheckDelay < 0 || f.options.ExpiryTolerance < 0 {
		return newUsageError("--recheck-delay=%s and --expiry-tolerance=%s must not be negative",
			f.options.RecheckDelay, f.options.ExpiryTolerance)
	}
	f.options.Parallelism = f.parallelism
	f.options.ReportDifference = func(difference compare.Difference) error { return f.printDifference(command.OutOrStdout(), difference) }
	return f.runImport(command, func(ctx context.Context, target importTarget) error {
		result, err := run(ctx, target)
		switch {
		case errors.Is(err, redisimport.ErrClusterNode):
			return exitError{err, exitUsage, "Run the command for each primary, with --cluster-node."}
		case errors.As(err, new(*jsonl.LineError)) || errors.Is(err, compare.ErrEmptySource):
			return exitError{err, exitUsage, "Nothing was compared or changed."}
		case errors.Is(err, backup.ErrUnavailable) && target.sender.Pending.HasSentWrite():
			return exitError{err, exitOutcomeUnknown, "Some keys may be repaired. Repeat the command."}
		case err != nil:
			return classifyTransferError(err, "The comparison is incomplete. Repeat the command.")
		}
		summary := fmt.Sprintf("Compared %d keys: %d differ, and %d were repaired.",
			result.ComparedCount, result.DifferenceCount, result.RepairedCount)
		if err := f.printResult(command.OutOrStdout(), result, summary); err != nil {
			return err
		}
		if result.DifferenceCount > 0 {
			return exitError{fmt.Errorf("%d keys differ", result.DifferenceCount), exitDegraded, ""}
		}
		return nil
	})
}

func (f *compareFlags) printDifference(output io.Writer, difference compare.Difference) error {
	document := map[string]any{"kind": difference.Kind, "namespace": difference.Namespace, "is_repaired": difference.IsRepaired}
	text := fmt.Sprintf("%s namespace=%q", difference.Kind, difference.Namespace)
	addKey := func(name, key string) {
		text += fmt.Sprintf(" %s=%q", name, key)
		if utf8.ValidString(key) {
			document[name] = key
		} else {
			document[name+"_base64"] = []byte(key)
		}
	}
	if difference.IsRedisKey {
		addKey("key", difference.Key)
	} else {
		addKey("partition_key", difference.Key)
		addKey("sort_key", difference.SortKey)
	}
	if difference.IsRepaired {
		text += " repaired"
	}
	return f.printResult(output, document, text)
}
