package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

type tokenJSON struct {
	ID         string    `json:"id"`
	Tenant     string    `json:"tenant"`
	Namespaces []string  `json:"namespaces"`
	ExpiresAt  time.Time `json:"expires_at"`
	State      string    `json:"state"`
	// Token is present only in the result of 'token create'.
	Token string `json:"token,omitempty"`
}

func describeToken(token *wire.Token) tokenJSON {
	described := tokenJSON{
		ID: security.FormatTokenID(token), Tenant: token.Tenant, Namespaces: token.Namespaces,
		ExpiresAt: time.UnixMilli(token.ExpiresUnixMs).UTC().Truncate(time.Second), State: "active",
	}
	if token.Revoked {
		described.State = "revoked"
	} else if time.Now().UnixMilli() >= token.ExpiresUnixMs {
		described.State = "expired"
	}
	return described
}

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "token",
		Short:   "Create, list or revoke the tokens of tenants",
		Example: "  kvgate token create chat --namespaces default --file chat.token\n  kvgate token list",
	}
	command.AddCommand(newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
	return requireSubcommand(command)
}

func newTokenCreateCommand() *cobra.Command {
	var flags clientFlags
	var namespaces []string
	var path string
	var expiry expiryFlag
	command := &cobra.Command{
		Use:   "create TENANT --namespaces NAMES",
		Short: "Create a token, and wait until every gateway accepts it",
		Long: "Create a token, and wait until every gateway accepts it. The token is shown only once: the\n" +
			"cluster stores its hash. Requests with the token count toward TENANT's share and limits.",
		Example: "  kvgate token create chat --namespaces default --file chat.token",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(namespaces) == 0 {
				return newUsageError("--namespaces is required")
			}
			secret, record := security.NewToken(arguments[0], namespaces, expiry.computeTime())
			return flags.changeAccess(command, &wire.AccessPolicy{Tokens: []*wire.Token{record}}, func() error {
				result := describeToken(record)
				if path == "" {
					result.Token = secret
					return flags.printResult(command.OutOrStdout(), result, secret)
				}
				if err := security.WriteSecretFile(path, []byte(secret+"\n")); err != nil {
					return fmt.Errorf("token %s was created but not saved, so revoke it: %w", result.ID, err)
				}
				return flags.printResult(command.OutOrStdout(), result, fmt.Sprintf("Token %s is in %s and expires at %s.", result.ID, path, result.ExpiresAt.Format(time.RFC3339)))
			})
		},
	}
	flags.register(command)
	expiry.register(command)
	command.Flags().StringSliceVar(&namespaces, "namespaces", nil, "comma-separated namespaces that the token may use (required)")
	command.Flags().Func("file", "`file` to replace with the token, with mode 0600 (default: print it)", func(value string) error {
		// A rename would replace a device or a directory entry that the user meant to write through.
		if info, err := os.Lstat(value); value == "" || err == nil && !info.Mode().IsRegular() || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return errors.New("expected the path of a regular file")
		}
		path = value
		return nil
	})
	return command
}

func newTokenListCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the tokens, without their secrets",
		Example: "  kvgate token list --output json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			access, err := flags.fetchAccess(command)
			if err != nil {
				return err
			}
			tokens, rows := []tokenJSON{}, []string{"ID\tTENANT\tNAMESPACES\tEXPIRES\tSTATE"}
			for _, record := range access.GetTokens() {
				token := describeToken(record)
				tokens = append(tokens, token)
				rows = append(rows, strings.Join([]string{token.ID, token.Tenant, strings.Join(token.Namespaces, ","), token.ExpiresAt.Format(time.RFC3339), token.State}, "\t"))
			}
			return flags.printResult(command.OutOrStdout(), map[string]any{"tokens": tokens}, alignColumns(rows))
		},
	}
	flags.register(command)
	return command
}

func newTokenRevokeCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     "revoke ID",
		Short:   "Revoke a token, and wait until every gateway has closed its connections",
		Example: "  kvgate token revoke 3f2a9c1e5b7d8046    # an ID from 'kvgate token list'",
		Args:    expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			access, err := flags.fetchAccess(command)
			if err != nil {
				return err
			}
			index := slices.IndexFunc(access.GetTokens(), func(token *wire.Token) bool { return security.FormatTokenID(token) == arguments[0] })
			if index < 0 {
				// The argument is shortened, because it may be the token itself.
				return exitError{fmt.Errorf("no token has the ID that starts with %.8q", arguments[0]), exitNotFound, "Run 'kvgate token list' for the IDs."}
			}
			token := access.Tokens[index]
			token.Revoked = true
			return flags.changeAccess(command, &wire.AccessPolicy{Tokens: []*wire.Token{token}}, func() error {
				return flags.printResult(command.OutOrStdout(), describeToken(token), "Token "+arguments[0]+" is revoked.")
			})
		},
	}
	flags.register(command)
	return command
}

func (f *clientFlags) fetchAccess(command *cobra.Command) (access *wire.AccessPolicy, err error) {
	err = f.runAdminRequest(command, func(ctx context.Context, pool *transport.Pool, addresses []string) error {
		config, err := adminclient.FetchConfig(ctx, pool, findStorageAddresses(ctx, pool, addresses))
		if err != nil {
			return newUnreachableError(err)
		}
		access = config.Access
		return nil
	})
	return access, err
}

// changeAccess calls printOutcome once change is committed, even if some gateways have not confirmed it.
func (f *clientFlags) changeAccess(command *cobra.Command, change *wire.AccessPolicy, printOutcome func() error) error {
	return f.runAdminRequest(command, func(ctx context.Context, pool *transport.Pool, addresses []string) error {
		unconfirmed, err := adminclient.ChangeAccess(ctx, pool, addresses, change)
		if err != nil {
			return classifyAdminError(err)
		}
		if err := printOutcome(); err != nil || len(unconfirmed) == 0 {
			return err
		}
		return exitError{
			fmt.Errorf("the change is committed, but these nodes have not confirmed it: %.500s", strings.Join(unconfirmed, ", ")),
			exitDegraded, "They get it as soon as they reach the cluster. Run 'kvgate node dismiss ADDRESS' for a gateway that has stopped for good.",
		}
	})
}

// alignColumns formats rows of tab-separated cells as a table.
func alignColumns(rows []string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, strings.Join(rows, "\n"))
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}
