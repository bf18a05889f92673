package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/wire"
)

type outcomeJSON struct {
	Outcome string `json:"outcome"`
	Final   bool   `json:"final"`
	writeJSON
	ResultExpired bool   `json:"result_expired,omitempty"`
	Error         string `json:"error,omitempty"`
}

func newLookupCommand() *cobra.Command {
	var flags clientFlags
	var resolve bool
	command := &cobra.Command{
		Use:   "lookup REQUEST_ID [PARTITION_KEY]",
		Short: "Show whether a write was applied",
		Long: "Show the outcome of the write with REQUEST_ID. \"not_applied\" may still change unless it is\n" +
			"final; --resolve makes it final by preventing the write from ever applying.",
		Example: `  kvgate lookup "$order_uuid_v7"
  kvgate lookup "$order_uuid_v7" user:42 --resolve`,
		Args: expectArguments(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			var partition string
			if len(arguments) == 2 {
				partition = arguments[1]
			}
			fetchOutcome := (*client.Client).Lookup
			if resolve {
				if partition == "" {
					return newUsageError("--resolve needs the write's PARTITION_KEY")
				}
				fetchOutcome = (*client.Client).Resolve
			}
			return flags.runRequest(command, func(ctx context.Context, store *client.Client) error {
				outcome, err := fetchOutcome(store, ctx, arguments[0], partition)
				if err != nil {
					return err
				}
				document := newOutcomeJSON(outcome)
				return flags.printResult(command.OutOrStdout(), document, document.formatText())
			})
		},
	}
	flags.registerWithNamespace(command)
	command.Flags().BoolVar(&resolve, "resolve", false, "if the write has not applied, ensure that it never will")
	return command
}

func newOutcomeJSON(outcome client.Outcome) outcomeJSON {
	document := outcomeJSON{Outcome: "not_applied", Final: outcome.Final}
	if outcome.Applied {
		document.Outcome = "applied"
	}
	switch result := outcome.Result; {
	case result == nil:
	case errors.Is(result.Err, client.ErrResultExpired):
		document.ResultExpired = true
	case result.Err != nil:
		document.Error = result.Err.Error()
	case wire.IsSequenceKey(result.Value):
		document.writeJSON = newAppendJSON(string(result.Value), result.Version)
	default:
		document.Value, document.Version = result.Value, result.Version
	}
	return document
}

func (o outcomeJSON) formatText() string {
	text := fmt.Sprintf("%s final=%t", o.Outcome, o.Final)
	if o.Version != 0 {
		text += fmt.Sprintf(" version=%d", o.Version)
	}
	if sortKey := o.SortKey + string(o.SortKeyBase64); sortKey != "" {
		text += " sort_key=" + admin.QuoteIfNeeded(sortKey)
	}
	if len(o.Value) > 0 {
		text += " value=" + admin.QuoteIfNeeded(string(o.Value))
	}
	if o.ResultExpired {
		text += " result_expired=true"
	}
	if o.Error != "" {
		text += fmt.Sprintf(" error=%q", o.Error)
	}
	return text
}
