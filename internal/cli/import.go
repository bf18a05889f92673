package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/backup/jsonl"
)

// importRun is one run of 'import'.
type importRun struct {
	flags        transferFlags
	options      jsonl.ImportOptions
	skipsInvalid bool
}

func newImportCommand() *cobra.Command {
	var run importRun
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Write rows from JSON Lines, from a file or stdin",
		Long: "Write one row per line of FILE or stdin (- or no FILE), replacing any existing value:\n\n" +
			`  {"partition_key": "user:42", "sort_key": "theme", "value_text": "dark", "ttl": "24h"}` + "\n" +
			`  {"namespace": "chat", "partition_key_base64": "/w==", "sort_key": "", "value": "aGk=", "expires_at": "2030-01-02T15:04:05Z"}` + "\n\n" +
			"It stops at the first invalid line. All lines before that line are then imported, and none after it.\n" +
			"A line whose expires_at has passed is counted and changes nothing.",
		Example: "  kvgate import rows.jsonl\n  gunzip < chat.jsonl.gz | kvgate import --into-namespace chat-copy",
		Args:    expectArguments(0, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if run.options.StartLine < 1 {
				return newUsageError("--start-line=%d must be positive", run.options.StartLine)
			}
			if command.Flags().Changed("into-namespace") && run.options.IntoNamespace == "" {
				return newUsageError("--into-namespace is empty")
			}
			if run.options.IfAbsent && run.options.DeletesExpired {
				return newUsageError("--if-absent and --delete-expired are both set, expected at most one")
			}
			name, input, err := openInput(command, arguments)
			if err != nil {
				return err
			}
			defer input.Close()
			return run.flags.runImport(command, func(ctx context.Context, target importTarget) error {
				return run.importLines(ctx, command, target, name, input)
			})
		},
	}
	run.flags.registerImport(command)
	command.Flags().Lookup("namespace").Usage = "namespace of the lines that name none (or KVGATE_NAMESPACE)"
	command.Flags().StringVar(&run.options.IntoNamespace, "into-namespace", "", "write every line to this namespace, whatever it names")
	command.Flags().Int64Var(&run.options.StartLine, "start-line", 1, "skip the lines before this `number`")
	command.Flags().BoolVar(&run.skipsInvalid, "skip-invalid", false, "report each invalid line and import the others; the exit code is still 2")
	command.Flags().BoolVar(&run.options.IfAbsent, "if-absent", false, "write only the rows and lists that do not exist")
	command.Flags().BoolVar(&run.options.DeletesExpired, "delete-expired", false, "let a line that has expired delete its row or list")
	return command
}

// openInput returns the file that arguments name, or stdin.
func openInput(command *cobra.Command, arguments []string) (name string, input io.ReadCloser, err error) {
	if len(arguments) == 1 && arguments[0] != "-" {
		file, err := os.Open(arguments[0])
		if err != nil {
			return "", nil, usageError{err}
		}
		return arguments[0], file, nil
	}
	if file, isFile := command.InOrStdin().(*os.File); isFile {
		return "stdin", file, nil
	}
	return "stdin", io.NopCloser(command.InOrStdin()), nil
}

func isRegularFile(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

func (r *importRun) importLines(ctx context.Context, command *cobra.Command, target importTarget, name string, input io.Reader) error {
	options, streamAdvice := r.options, ""
	if options.Pending = target.sender.Pending; !isRegularFile(input) {
		options.Stops = &jsonl.StopRecords{Directory: os.TempDir(), ClusterID: target.clusterID}
		streamAdvice = " If the earlier lines can differ, as those of another 'kvgate export' do, repeat it from the first line instead."
	}
	options.DefaultNamespace, options.Parallelism = r.flags.namespace, r.flags.parallelism
	options.CallTimeout, options.RetryTimeout = r.flags.timeout, r.flags.retryTimeout
	if r.skipsInvalid {
		options.ReportInvalid = func(invalid *jsonl.LineError) { fmt.Fprintf(command.ErrOrStderr(), "%s: %v\n", name, invalid) }
	}
	options.ReportIncomplete = func(message string) { fmt.Fprintf(command.ErrOrStderr(), "%s: %s\n", name, message) }
	result, err := jsonl.Import(ctx, target.sender.Executor, input, options, &r.flags.progress)
	if errors.Is(err, jsonl.ErrWrongStartLine) {
		return exitError{fmt.Errorf("%s: %w", name, err), exitUsage, "Nothing was changed. Repeat the command from the first line."}
	}
	if errors.As(err, new(*jsonl.LineError)) {
		return exitError{fmt.Errorf("%s: %w", name, err), exitUsage, fmt.Sprintf(
			"The %d rows before it are imported, and none after it. Correct it and repeat with --start-line %d, or add --skip-invalid.%s",
			result.ImportedCount, result.NextLine, streamAdvice)}
	}
	if isReadOnlyRejection(err) {
		return exitError{fmt.Errorf("%s: %w", name, err), exitConflict,
			fmt.Sprintf("Import into the primary cluster, with --start-line %d.%s", result.NextLine, streamAdvice)}
	}
	if err != nil {
		if options.IfAbsent {
			streamAdvice += " With --if-absent, a repeat keeps any list that was written in part, so check the result with 'kvgate compare'."
		}
		return exitError{fmt.Errorf("%s: %w", name, err), exitOutcomeUnknown, fmt.Sprintf(
			"The lines before line %d are imported, and later ones may be. Repeat the command with --start-line %[1]d.%s", result.NextLine, streamAdvice)}
	}
	if err := r.flags.printResult(command.OutOrStdout(), result, r.describeResult(result)); err != nil {
		return err
	}
	if result.InvalidCount > 0 {
		return exitError{fmt.Errorf("%s: skipped %d invalid lines", name, result.InvalidCount), exitUsage, ""}
	}
	if result.IncompleteCount > 0 {
		return exitError{fmt.Errorf("%s: %d lists may be incomplete", name, result.IncompleteCount), exitUsage, ""}
	}
	return nil
}

func (r *importRun) describeResult(result jsonl.ImportResult) string {
	text := fmt.Sprintf("Imported %d rows.", result.ImportedCount)
	if result.ExistingCount > 0 {
		text += fmt.Sprintf(" Skipped %d lines whose keys exist.", result.ExistingCount)
	}
	if result.ExpiredCount > 0 && r.options.DeletesExpired {
		text += fmt.Sprintf(" Deleted the keys of %d expired lines.", result.ExpiredCount)
	} else if result.ExpiredCount > 0 {
		text += fmt.Sprintf(" Skipped %d expired lines.", result.ExpiredCount)
	}
	return text
}
