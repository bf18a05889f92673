package cli

import (
	"context"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admin"
)

func newAppendCommand() *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:   "append PARTITION_KEY PREFIX [VALUE]",
		Short: "Store a value after the last row of a prefix",
		Long: "Store a value in a new row and print its sort key: PREFIX, ~ and 20 digits. The keys are in commit\n" +
			"order, so a reader that scans from its last key misses no row. Without VALUE, or with -, it is read\nfrom stdin.",
		Example: `  kvgate append chat:42 message/ Hello
  kvgate append audit:7 event/ --ttl 720h < event.json`,
		Args: expectArguments(2, 3),
		RunE: func(command *cobra.Command, arguments []string) error {
			value, options, err := flags.readValueAndOptions(command, arguments[2:])
			if err != nil {
				return err
			}
			return flags.runWrite(command, arguments[0], func(ctx context.Context, store *client.Client) error {
				sortKey, version, err := store.Append(ctx, arguments[0], arguments[1], value, options...)
				if err != nil {
					return err
				}
				return flags.printResult(command.OutOrStdout(), newAppendJSON(sortKey, version), admin.QuoteIfNeeded(sortKey))
			})
		},
	}
	flags.registerRequest(command)
	flags.registerTTL(command)
	return command
}

func newAppendJSON(sortKey string, version uint64) writeJSON {
	if utf8.ValidString(sortKey) {
		return writeJSON{SortKey: sortKey, Version: version}
	}
	return writeJSON{SortKeyBase64: []byte(sortKey), Version: version}
}
