package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admin"
)

const scanPageLimit = 1000

// expectArguments is cobra.RangeArgs with an error that shows the expected arguments.
func expectArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || len(arguments) > maxCount {
			return fmt.Errorf("got %d arguments, expected: %s", len(arguments), command.UseLine())
		}
		return nil
	}
}

func newGetCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "get PARTITION_KEY SORT_KEY",
		Short: "Print a value",
		Long:  "Print a value exactly as stored; only a terminal gets a final newline. The exit code is 3 if\nthe key is absent.",
		Example: `  kvgate get user:42 theme
  kvgate get user:42 avatar > avatar.png
  kvgate get user:42 theme --output json    # with the version and expiry; the value is base64`,
		Args: expectArguments(2, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runRequest(command, func(ctx context.Context, store *client.Client) error {
				item, err := store.Get(ctx, client.Key{Partition: arguments[0], Sort: arguments[1]})
				if errors.Is(err, client.ErrNotFound) {
					return exitError{fmt.Errorf("no value at partition_key=%q, sort_key=%q", arguments[0], arguments[1]), exitNotFound, ""}
				}
				if err != nil {
					return err
				}
				output := command.OutOrStdout()
				if flags.isJSON() {
					return json.NewEncoder(output).Encode(newItemJSON(item))
				}
				if _, err = output.Write(item.Value); err == nil && isCharacterDevice(output) && !bytes.HasSuffix(item.Value, []byte("\n")) {
					_, err = fmt.Fprintln(output)
				}
				return err
			})
		},
	}
	flags.registerWithNamespace(command)
	return command
}

func newScanCommand() *cobra.Command {
	var flags clientFlags
	var options client.ScanOptions
	command := &cobra.Command{
		Use:   "scan PARTITION_KEY",
		Short: "List a partition's keys and values in order",
		Long: "List a partition in order of sort key: one line per key, with the sort key, the version and\n" +
			"the value separated by tabs. A field that is empty or not printable is quoted.",
		Example: `  kvgate scan user:42
  kvgate scan conversation:7 --prefix message: --reverse --limit 20
  kvgate scan user:42 --output json`,
		Args: expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Limit < 0 || options.Limit == 0 && command.Flags().Changed("limit") {
				return newUsageError("--limit=%d must be positive", options.Limit)
			}
			store, err := flags.dialCluster(command.Context())
			if err != nil {
				return err
			}
			defer store.Close()
			output := bufio.NewWriter(command.OutOrStdout())
			err = flags.printScan(command.Context(), store, arguments[0], options, output)
			return errors.Join(err, output.Flush())
		},
	}
	flags.registerWithNamespace(command)
	command.Flags().StringVar(&options.Prefix, "prefix", "", "list only the sort keys that start with this")
	command.Flags().StringVar(&options.Start, "start", "", "list only the sort keys at or above this")
	command.Flags().StringVar(&options.End, "end", "", "list only the sort keys below this")
	command.Flags().IntVar(&options.Limit, "limit", 0, "the most keys to list (default all)")
	command.Flags().BoolVar(&options.Reverse, "reverse", false, "list in descending order")
	return command
}

// printScan streams up to options.Limit items, or all if it is 0. The timeout applies to each page.
// After an error the JSON document stays unterminated, so that it cannot pass as complete.
func (f *clientFlags) printScan(ctx context.Context, store *client.Client, partition string, options client.ScanOptions, output *bufio.Writer) error {
	maxCount, printedCount := options.Limit, 0
	for isFirstPage := true; isFirstPage || options.Cursor != "" && (maxCount == 0 || printedCount < maxCount); isFirstPage = false {
		if options.Limit = scanPageLimit; maxCount > 0 {
			options.Limit = min(maxCount-printedCount, scanPageLimit)
		}
		pageContext, cancel := context.WithTimeout(ctx, f.timeout)
		page, err := store.ScanPage(pageContext, partition, options)
		cancel()
		if err != nil {
			return err
		}
		if isFirstPage && f.isJSON() {
			fmt.Fprintln(output, `{"items":[`)
		}
		for _, item := range page.Items {
			if printedCount++; printedCount > 1 && f.isJSON() {
				fmt.Fprint(output, ",")
			}
			line := fmt.Sprintf("%s\t%d\t%s", admin.QuoteIfNeeded(item.SortKey), item.Version, admin.QuoteIfNeeded(string(item.Value)))
			if err := f.printResult(output, newItemJSON(item), line); err != nil {
				return err
			}
		}
		options.Cursor = page.NextCursor
	}
	if f.isJSON() {
		fmt.Fprintln(output, "]}")
	}
	return nil
}
