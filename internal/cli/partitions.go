package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/wire"
)

type partitionJSON struct {
	PartitionKey       string `json:"partition_key,omitempty"`
	PartitionKeyBase64 []byte `json:"partition_key_base64,omitempty"`
}

func newPartitionJSON(partition string) partitionJSON {
	if utf8.ValidString(partition) {
		return partitionJSON{PartitionKey: partition}
	}
	return partitionJSON{PartitionKeyBase64: []byte(partition)}
}

func newPartitionsCommand() *cobra.Command {
	var flags clientFlags
	var worker backup.Worker
	options := client.PartitionOptions{Limit: wire.MaxScanLimit}
	command := &cobra.Command{
		Use:   "partitions",
		Short: "List a namespace's partitions",
		Long: "List the partitions that have a live key, one per line and in no useful order. A key that is not\n" +
			"printable is quoted. The time grows with the partitions of all namespaces, whatever the prefix.",
		Example: `  kvgate partitions --namespace chat --prefix outbox:
  kvgate partitions --worker 3/16 --output json`,
		Args: expectArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			store, err := flags.dialCluster(command.Context())
			if err != nil {
				return err
			}
			defer store.Close()
			options.Worker = worker.Number
			options.WorkerCount = worker.Count
			output := bufio.NewWriter(command.OutOrStdout())
			err = flags.printPartitions(command.Context(), store, options, output)
			return errors.Join(err, output.Flush())
		},
	}
	flags.registerWithNamespace(command)
	command.Flags().StringVar(&options.Prefix, "prefix", "", "list only the partition keys that start with this")
	command.Flags().Var(&worker, "worker", "list one share of the partitions, such as 3/16")
	return command
}

// printPartitions applies the timeout to each page. After an error the JSON document stays unterminated, so that it cannot pass
// as complete.
func (f *clientFlags) printPartitions(
	ctx context.Context, store *client.Client, options client.PartitionOptions, output *bufio.Writer,
) error {
	printedCount := 0
	for isFirstPage := true; isFirstPage || options.Cursor != ""; isFirstPage = false {
		pageContext, cancel := context.WithTimeout(ctx, f.timeout)
		page, err := store.ListPartitionsPage(pageContext, options)
		cancel()
		if err != nil {
			return err
		}
		if isFirstPage && f.isJSON() {
			fmt.Fprintln(output, `{"partitions":[`)
		}
		for _, partition := range page.Partitions {
			if printedCount++; printedCount > 1 && f.isJSON() {
				fmt.Fprint(output, ",")
			}
			if err := f.printResult(output, newPartitionJSON(partition), admin.QuoteIfNeeded(partition)); err != nil {
				return err
			}
		}
		if err := output.Flush(); err != nil {
			return err
		}
		options.Cursor = page.NextCursor
	}
	if f.isJSON() {
		fmt.Fprintln(output, "]}")
	}
	return nil
}
