package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/seeds"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// tokenVariable has no flag, because every user of a machine can read a command line.
const tokenVariable = "KVGATE_TOKEN"

var defaultManifestPath = filepath.Join(defaultDevDirectory, localcluster.ManifestFileName)

// clientFlags are the flags of every command that talks to a running cluster.
type clientFlags struct {
	outputFlag
	addresses    []string
	manifestPath string
	namespace    string
	timeout      time.Duration
	files        security.Files
	// maxAttempts is client.Config.MaxAttempts.
	maxAttempts int
	// ignoresNamespaceVariable keeps KVGATE_NAMESPACE from setting namespace.
	ignoresNamespaceVariable bool
	// selector keeps every request of the command with one cluster.
	selector seeds.Selector[*wire.ClusterStatus]
}

func (f *clientFlags) register(command *cobra.Command) {
	f.registerOutput(command)
	flags := command.Flags()
	flags.StringSliceVar(&f.addresses, "address", nil, "comma-separated host:port of gateways or, with --credentials, storage nodes (or KVGATE_ADDRESS)")
	flags.StringVar(&f.manifestPath, "cluster", "", "cluster.json of a local cluster (or KVGATE_CLUSTER; default "+defaultManifestPath+")")
	flags.DurationVar(&f.timeout, "timeout", wire.DefaultTimeout, "timeout of each request")
	registerCredentialsFlag(command, &f.files.Credentials, "admin")
	command.PreRunE = func(*cobra.Command, []string) error {
		// Options of a write, such as --ttl, never come from the environment.
		flagNames := []string{"timeout", "credentials", "ca-file", "token-file"}
		if !f.ignoresNamespaceVariable {
			flagNames = append(flagNames, "namespace")
		}
		if !flags.Changed("address") && !flags.Changed("cluster") {
			flagNames = append(flagNames, "address", "cluster")
		}
		if err := applyEnvironmentTo(flags, flagNames...); err != nil {
			return err
		}
		return f.validate(command)
	}
}

// registerWithNamespace is register for the commands that read or write keys.
func (f *clientFlags) registerWithNamespace(command *cobra.Command) {
	f.register(command)
	command.Flags().StringVarP(&f.namespace, "namespace", "n", "default", "namespace of the keys (or KVGATE_NAMESPACE)")
	command.Flags().StringVar(&f.files.CAFile, "ca-file", "", "PEM file of a secure cluster's authorities (or KVGATE_CA_FILE)")
	command.Flags().StringVar(&f.files.TokenFile, "token-file", "", "file with a tenant token (or KVGATE_TOKEN_FILE, or the token in "+tokenVariable+")")
}

func registerCredentialsFlag(command *cobra.Command, directory *string, role security.Role) {
	command.Flags().StringVar(directory, "credentials", "", "`directory` with the "+string(role)+" certificate, for a secure cluster (or KVGATE_CREDENTIALS)")
}

func (f *clientFlags) validate(command *cobra.Command) error {
	// An empty value, such as an unset shell variable, must not select another cluster or namespace.
	for flagName, isEmpty := range map[string]bool{"address": len(f.addresses) == 0, "cluster": f.manifestPath == "", "namespace": f.namespace == ""} {
		if isEmpty && command.Flags().Changed(flagName) {
			return newUsageError("--%s is empty", flagName)
		}
	}
	if len(f.addresses) > 0 && f.manifestPath != "" {
		return newUsageError("--address=%s contradicts --cluster=%s; set only one", strings.Join(f.addresses, ","), f.manifestPath)
	}
	if f.timeout <= 0 || f.timeout > wire.MaxTimeout {
		return newUsageError("--timeout=%s must be positive and at most %s", f.timeout, wire.MaxTimeout)
	}
	return checkDialAddresses("address", f.addresses...)
}

// findAddresses returns --address, or else the manifest's nodes with role. A manifest also supplies
// its cluster's ID, and its credentials, unless the caller has given some.
func (f *clientFlags) findAddresses(role string) ([]string, error) {
	if len(f.addresses) > 0 {
		return f.addresses, nil
	}
	manifest, err := localcluster.ReadManifest(cmp.Or(f.manifestPath, defaultManifestPath))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newUnreachableError(fmt.Errorf("found no cluster: %w", err))
	}
	if err != nil {
		return nil, err
	}
	f.selector.ClusterID = cmp.Or(f.selector.ClusterID, uint64(manifest.ClusterID))
	if f.files.Credentials == "" && f.files.TokenFile == "" {
		f.files.Credentials = manifest.Security.Credentials
	}
	f.files.CAFile = cmp.Or(f.files.CAFile, manifest.Security.CAFile)
	return manifest.Addresses(role), nil
}

// openAdminPool returns a pool that presents the admin credential, and the addresses of findAddresses.
// Those may belong to several clusters; see connectAdmin. The caller must close the pool.
func (f *clientFlags) openAdminPool(role string) (*transport.Pool, []string, error) {
	addresses, err := f.findAddresses(role)
	if err != nil {
		return nil, nil, err
	}
	credentials, err := f.files.LoadCredentials()
	if err != nil {
		return nil, nil, usageError{err}
	}
	return transport.NewPool(transport.ChannelOptions{Network: credentials.SecureNetwork(transport.TCP)}), addresses, nil
}

// adminConnection reaches the command's cluster.
type adminConnection struct {
	pool *transport.Pool
	// addresses are those given that have answered for the cluster, and status is the first one's answer.
	addresses []string
	status    *wire.ClusterStatus
}

// connectAdmin selects the command's cluster, within the timeout. The caller must close the pool.
// Commands get their connections only here and from buildClientConfig.
func (f *clientFlags) connectAdmin(ctx context.Context) (adminConnection, error) {
	pool, addresses, err := f.openAdminPool(localcluster.RoleStorage)
	if err != nil {
		return adminConnection{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	addresses, status, err := adminclient.SelectCluster(ctx, pool, addresses, &f.selector)
	if err != nil {
		pool.Close()
		return adminConnection{}, newUnreachableError(err)
	}
	if err := status.CheckRelease(strings.Join(addresses, ",")); err != nil {
		pool.Close()
		return adminConnection{}, newUnreachableError(err)
	}
	return adminConnection{pool, addresses, status}, nil
}

// buildClientConfig returns the SDK configuration for the gateways, with the token or the admin credential.
func (f *clientFlags) buildClientConfig() (config client.Config, err error) {
	if config.Seeds, err = f.findAddresses(localcluster.RoleGateway); err != nil {
		return config, err
	}
	config.ClusterID, config.MaxAttempts = f.selector.ClusterID, f.maxAttempts
	if config.Namespace = f.namespace; f.files.TokenFile == "" {
		config.Token = os.Getenv(tokenVariable)
	}
	if err := f.files.ConfigureClient(&config); err != nil {
		return config, usageError{err}
	}
	return config, nil
}

func newUnreachableError(cause error) error {
	if errors.Is(cause, wire.ErrUnsupportedRelease) {
		return exitError{cause, exitUnavailable, "Nothing was changed. Until then, use the kvgate command of the cluster's release."}
	}
	if errors.Is(cause, seeds.ErrConflict) {
		return exitError{cause, exitUnavailable, "Nothing was changed. Set --address or KVGATE_ADDRESS to the addresses of one cluster."}
	}
	return exitError{cause, exitUnavailable, "Start a local cluster with 'kvgate dev', or set --address or KVGATE_ADDRESS to a running gateway (not its HTTP port)."}
}

func (f *clientFlags) dialCluster(ctx context.Context) (*client.Client, error) {
	config, err := f.buildClientConfig()
	if err != nil {
		return nil, err
	}
	// Each step has its own timeout, because a silent address can use up that of the first.
	dialSeeds := func() (*client.Client, error) {
		ctx, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		return client.Dial(ctx, config)
	}
	store, err := dialSeeds()
	if errors.Is(err, client.ErrUnauthenticated) && f.files.Credentials != "" {
		// An operator's --address may name storage nodes, whose certificates the SDK does not accept.
		if status, _ := f.fetchStatus(ctx); len(status.Gateways) > 0 {
			config.Seeds, config.ClusterID = status.Gateways, f.selector.ClusterID
			store, err = dialSeeds()
		}
	}
	if err != nil && !errors.Is(err, client.ErrInvalidArgument) && !errors.Is(err, client.ErrTooLarge) {
		return nil, newUnreachableError(err)
	}
	return store, err
}

// runConnected connects and calls run. SIGINT cancels its context rather than the process, so that an interrupted
// write still reports its request ID.
func (f *clientFlags) runConnected(command *cobra.Command, run func(context.Context, *client.Client) error) error {
	store, err := f.dialCluster(command.Context())
	if err != nil {
		return err
	}
	defer store.Close()
	ctx, stop := notifyOnTermination(command.Context())
	defer stop()
	return run(ctx, store)
}

// runRequest is runConnected under the timeout.
func (f *clientFlags) runRequest(command *cobra.Command, request func(context.Context, *client.Client) error) error {
	return f.runConnected(command, func(ctx context.Context, store *client.Client) error {
		ctx, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		return request(ctx, store)
	})
}
