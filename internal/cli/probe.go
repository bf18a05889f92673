package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/wire"
)

const maxProbeBodyBytes = 4096

func newProbeCommand() *cobra.Command {
	var output outputFlag
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "probe URL",
		Short: "Exit with 0 if a health endpoint answers 200",
		Long: "Exit with 0 if a health endpoint answers 200, and with 5 otherwise. It is for a container whose admin port is\n" +
			"on loopback without TLS: an orchestrator cannot reach that port, and the image has no curl.",
		Example: "  kvgate probe http://127.0.0.1:7401/readyz",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if timeout <= 0 {
				return newUsageError("--timeout=%s must be positive", timeout)
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, arguments[0], nil)
			if err != nil || request.URL.Scheme != "http" || request.URL.Host == "" {
				return newUsageError("URL=%q must have the form http://HOST:PORT/PATH", arguments[0])
			}
			if err := sendProbe(request); err != nil {
				return exitError{err, exitUnavailable, "Check the process's --admin-listen and its log."}
			}
			return output.printResult(command.OutOrStdout(), map[string]int{"status": http.StatusOK}, "OK")
		},
	}
	output.registerOutput(command)
	command.Flags().DurationVar(&timeout, "timeout", wire.DefaultTimeout, "timeout of the request")
	return command
}

func sendProbe(request *http.Request) error {
	// A bare transport uses no proxy and follows no redirect.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxProbeBodyBytes)) // The status is the result.
	return fmt.Errorf("%s answered %d: %s", request.URL, response.StatusCode, admin.QuoteIfNeeded(strings.TrimSpace(string(body))))
}
