package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/security"
)

// expiryFlag is --valid-for.
type expiryFlag struct{ validity positiveDuration }

func (f *expiryFlag) register(command *cobra.Command) {
	f.validity = positiveDuration(security.DefaultValidity)
	command.Flags().Var(&f.validity, "valid-for", "time until expiry")
}

func (f *expiryFlag) computeTime() time.Time { return time.Now().Add(time.Duration(f.validity)) }

func newCredentialsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credentials",
		Short: "Create, rotate or revoke certificates",
		Long: "Create, rotate or revoke certificates. DIRECTORY stays with the operator. Each machine gets a\n" +
			"copy of one subdirectory, and loads a changed copy within a second, without a restart.",
		Example: "  kvgate credentials create secrets --hosts kvgate.example.com",
	}
	command.AddCommand(newCredentialsCreateCommand(), newCredentialsIssueCommand(), newCredentialsRenewCommand(), newRotateAuthorityCommand(),
		newCredentialsListCommand(), newCredentialsRevokeCommand(), newCredentialsRevokedCommand())
	return requireSubcommand(command)
}

type certificateJSON struct {
	Directory string        `json:"directory"`
	Role      security.Role `json:"role"`
	Serial    string        `json:"serial"`
	ExpiresAt time.Time     `json:"expires_at"`
}

// newStoreCommand returns a command that changes the store in its first argument and then lists it.
func newStoreCommand(use, summary string, checkArguments cobra.PositionalArgs, change func(store security.Store, rest []string) error) *cobra.Command {
	var output outputFlag
	command := &cobra.Command{Use: use, Short: summary, Args: checkArguments, RunE: func(command *cobra.Command, arguments []string) error {
		if arguments[0] == "" {
			return newUsageError("DIRECTORY is empty")
		}
		store := security.Store(arguments[0])
		if err := change(store, arguments[1:]); err != nil {
			return err
		}
		issued, err := store.List()
		if err != nil {
			return err
		}
		certificates, rows := []certificateJSON{}, []string{"DIRECTORY\tROLE\tSERIAL\tEXPIRES"}
		for _, entry := range issued {
			row := certificateJSON{store.Directory(entry.Name), entry.Role, security.FormatSerial(entry.Certificate), entry.Certificate.NotAfter}
			certificates = append(certificates, row)
			rows = append(rows, strings.Join([]string{row.Directory, string(row.Role), row.Serial, row.ExpiresAt.Format(time.RFC3339)}, "\t"))
		}
		return output.printResult(command.OutOrStdout(), map[string]any{"certificates": certificates}, alignColumns(rows))
	}}
	output.registerOutput(command)
	return command
}

func newCredentialsListCommand() *cobra.Command {
	command := newStoreCommand("list DIRECTORY", "List the certificates", expectArguments(1, 1), func(security.Store, []string) error { return nil })
	command.Example = "  kvgate credentials list secrets"
	return command
}

func registerHostsFlag(command *cobra.Command, hosts *[]string) {
	command.Flags().StringSliceVar(hosts, "hosts", nil, "comma-separated DNS names and IP addresses that HTTPS clients use; the SDK and the nodes need none")
}

func newCredentialsCreateCommand() *cobra.Command {
	var hosts []string
	var expiry expiryFlag
	command := newStoreCommand("create DIRECTORY", "Create an authority and a certificate for each role", expectArguments(1, 1),
		func(store security.Store, _ []string) error {
			err := store.Create(hosts, expiry.computeTime())
			if errors.Is(err, fs.ErrExist) {
				return exitError{err, exitConflict, "Nothing was changed. 'kvgate credentials renew' replaces certificates."}
			}
			return err
		})
	command.Example = "  kvgate credentials create secrets --hosts kvgate.example.com"
	registerHostsFlag(command, &hosts)
	expiry.register(command)
	return command
}

func newCredentialsIssueCommand() *cobra.Command {
	var hosts []string
	var expiry expiryFlag
	command := newStoreCommand("issue DIRECTORY ROLE NAME", "Issue a certificate for one machine or person, in DIRECTORY/NAME", expectArguments(3, 3),
		func(store security.Store, rest []string) error {
			identity := security.Identity{Role: security.Role(rest[0]), Name: rest[1]}
			return store.Issue(security.CertificateRequest{Identity: identity, Hosts: hosts, ExpiresAt: expiry.computeTime()})
		})
	command.Long = fmt.Sprintf("%s. ROLE is one of %s.", command.Short, security.Roles)
	command.Example = "  kvgate credentials issue secrets gateway gateway-17 --hosts 10.0.3.17"
	registerHostsFlag(command, &hosts)
	expiry.register(command)
	return command
}

func newCredentialsRenewCommand() *cobra.Command {
	var expiry expiryFlag
	command := newStoreCommand("renew DIRECTORY [NAME...]", "Replace the keys and certificates with these names, or all", cobra.MinimumNArgs(1),
		func(store security.Store, names []string) error { return store.Renew(names, expiry.computeTime()) })
	command.Example = "  kvgate credentials renew secrets\n  kvgate credentials renew secrets gateway-17 --valid-for 720h"
	expiry.register(command)
	return command
}

func newRotateAuthorityCommand() *cobra.Command {
	var expiry expiryFlag
	command := newStoreCommand("rotate-authority DIRECTORY add|switch|finish", "Replace the authority, in three steps", expectArguments(2, 2),
		func(store security.Store, rest []string) error {
			switch rest[0] {
			case "add":
				return store.AddAuthority()
			case "switch":
				return store.SwitchAuthority(expiry.computeTime())
			case "finish":
				return store.FinishRotation()
			}
			return newUsageError("step=%q must be add, switch or finish", rest[0])
		})
	command.Long = "Replace the authority. After each step, copy the files to every node and client.\n\n" +
		"  add      every ca.crt trusts a new authority as well\n" +
		"  switch   the new authority signs every certificate again\n" +
		"  finish   every ca.crt trusts only the new authority"
	command.Example = "  kvgate credentials rotate-authority secrets add"
	expiry.register(command)
	return command
}
