package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	inspectionConcurrency = 64
	inspectionTimeout     = 2 * time.Second
)

func newCredentialsRevokeCommand() *cobra.Command {
	var flags clientFlags
	var isForced bool
	command := &cobra.Command{
		Use:   "revoke SERIAL|CERTIFICATE_FILE",
		Short: "Revoke a certificate in a running cluster, and close its connections",
		Long: "Revoke a certificate in a running cluster, and close its connections. This cannot be undone.\n" +
			"A certificate that a running node uses needs --force, because that cuts the node off.",
		Example: "  kvgate credentials revoke secrets/gateway-17/tls.crt --credentials secrets/admin",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			revoked, err := parseRevocation(arguments[0])
			if err != nil {
				return err
			}
			if err := flags.runAdminRequest(command, func(ctx context.Context, pool *transport.Pool, addresses []string) error {
				return flags.checkRevocation(ctx, pool, addresses, revoked.Serial, isForced)
			}); err != nil {
				return err
			}
			return flags.changeAccess(command, &wire.AccessPolicy{RevokedCertificates: []*wire.RevokedCertificate{revoked}}, func() error {
				return flags.printResult(command.OutOrStdout(), map[string]string{"serial": revoked.Serial}, "Certificate "+revoked.Serial+" is revoked.")
			})
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&isForced, "force", false, "revoke it even if running nodes use it")
	return command
}

func parseRevocation(argument string) (*wire.RevokedCertificate, error) {
	if serial, ok := new(big.Int).SetString(strings.ReplaceAll(argument, ":", ""), 16); ok {
		return &wire.RevokedCertificate{Serial: serial.Text(16)}, nil
	}
	certificates, err := security.ReadCertificates(argument)
	if err != nil {
		return nil, newUsageError("%q is neither a hexadecimal serial number nor a certificate file: %w", argument, err)
	}
	if certificates[0].IsCA {
		return nil, newUsageError("%s is an authority; 'kvgate credentials rotate-authority' replaces it", argument)
	}
	return &wire.RevokedCertificate{Serial: security.FormatSerial(certificates[0]), ExpiresUnixMs: certificates[0].NotAfter.UnixMilli()}, nil
}

// checkRevocation refuses to cut off the caller, and running nodes unless isForced: all nodes of a
// role may share the certificate.
func (f *clientFlags) checkRevocation(ctx context.Context, pool *transport.Pool, addresses []string, serial string, isForced bool) error {
	credentials, err := f.files.LoadCredentials()
	switch {
	case err != nil:
		return err
	case credentials == nil:
		return newUsageError("--credentials is required")
	case credentials.Serial() == serial:
		return exitError{fmt.Errorf("serial=%s belongs to --credentials", serial), exitConflict, "Nothing was changed. Renew that certificate first, or use another one."}
	case isForced:
		return nil
	}
	status, err := adminclient.FetchStatus(ctx, pool, addresses)
	if err != nil {
		return newUnreachableError(err)
	}
	if users := findCertificateUsers(ctx, credentials, append(adminclient.ListLiveAddresses(status), status.GatewayAddresses...), serial); len(users) > 0 {
		return exitError{
			fmt.Errorf("%d running nodes use serial=%s: %.500s", len(users), serial, strings.Join(users, ", ")), exitConflict,
			"Nothing was changed. Give them a new certificate first, or cut them off with --force.",
		}
	}
	return nil
}

// findCertificateUsers returns the addresses that answer with the certificate that has serial.
func findCertificateUsers(ctx context.Context, credentials *security.Credentials, addresses []string, serial string) []string {
	users := make([]string, len(addresses))
	dialer := tls.Dialer{Config: credentials.NewClientTLS()}
	var group errgroup.Group
	group.SetLimit(inspectionConcurrency)
	for index, address := range addresses {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
			defer cancel()
			conn, err := dialer.DialContext(ctx, "tcp", address)
			if err != nil {
				return err
			}
			if security.FormatSerial(conn.(*tls.Conn).ConnectionState().PeerCertificates[0]) == serial {
				users[index] = address
			}
			return conn.Close()
		})
	}
	_ = group.Wait() // A node that does not answer is not running.
	return slices.DeleteFunc(users, func(address string) bool { return address == "" })
}

func newCredentialsRevokedCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     "revoked",
		Short:   "List the serial numbers that a running cluster has revoked",
		Example: "  kvgate credentials revoked --credentials secrets/admin",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			access, err := flags.fetchAccess(command)
			if err != nil {
				return err
			}
			serials := []string{}
			for _, revoked := range access.GetRevokedCertificates() {
				serials = append(serials, revoked.Serial)
			}
			return flags.printResult(command.OutOrStdout(), map[string]any{"serials": serials}, strings.Join(append([]string{"SERIAL"}, serials...), "\n"))
		},
	}
	flags.register(command)
	return command
}
