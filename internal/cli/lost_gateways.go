package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/wire"
)

func formatLostGateways(text *strings.Builder, gateways []admin.LostGateway) {
	for _, gateway := range gateways {
		fmt.Fprintf(text, "\nGateway %s is lost since %s", admin.QuoteIfNeeded(gateway.Address), gateway.LostAt.Format(time.RFC3339))
	}
	if len(gateways) > 0 {
		text.WriteString("\nRestart a lost gateway, or run 'kvgate node dismiss ADDRESS' if it will not return.")
	}
}

func newDismissCommand() *cobra.Command {
	var flags clientFlags
	var dismissesAll bool
	command := &cobra.Command{
		Use:     "dismiss [ADDRESS...]",
		Short:   "Stop reporting lost gateways that will not return",
		Example: "  kvgate node dismiss 10.0.3.7:7406\n  kvgate node dismiss --all",
		Args:    cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, addresses []string) error {
			if dismissesAll == (len(addresses) > 0) {
				return newUsageError("expected either the addresses of lost gateways or --all")
			}
			status, err := flags.fetchStatus(command.Context())
			if err != nil {
				return err
			}
			lostAddresses := []string{}
			for _, gateway := range status.LostGateways {
				lostAddresses = append(lostAddresses, gateway.Address)
			}
			for _, address := range addresses {
				if !slices.Contains(lostAddresses, address) {
					return newUsageError("address=%q is not a lost gateway; 'kvgate status' lists them", address)
				}
			}
			if dismissesAll {
				addresses = lostAddresses
			}
			action := &wire.ClusterAdminRequest_DismissGateways{DismissGateways: &wire.DismissGateways{Addresses: addresses}}
			if _, err := flags.sendAdminAction(command, &wire.ClusterAdminRequest{Action: action}); err != nil {
				return err
			}
			return flags.printResult(command.OutOrStdout(), map[string][]string{"dismissed": addresses}, fmt.Sprintf("Dismissed gateways: %d", len(addresses)))
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&dismissesAll, "all", false, "dismiss every lost gateway")
	return command
}
