package cli

import (
	"cmp"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/redis/resp"
	"github.com/kiwave/kvgate/internal/redis/sidecar"
	"github.com/kiwave/kvgate/internal/runtimetuning"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/wire"
)

// sidecarFlags are the flags of `kvgate sidecar`.
type sidecarFlags struct {
	serverFlags
	config         node.SidecarConfig
	files          security.Files
	passwordFile   string
	clientTimeout  string
	crossPartition *choice
	ordering       *choice
}

func newSidecarCommand() *cobra.Command {
	flags := sidecarFlags{crossPartition: newChoice(resp.CrossPartitionModeNames...), ordering: newChoice("connection", "partition")}
	command := &cobra.Command{
		Use:   "sidecar --seeds ADDRESSES",
		Short: "Serve the Redis protocol and the HTTP API on top of the SDK",
		Long: "Run next to an application in any language. The sidecar serves the Redis protocol and the HTTP API,\n" +
			"and gives them the SDK's routing, batching and retries. See docs/redis.md." + environmentHelp,
		Example: `  kvgate sidecar --seeds 127.0.0.1:7406,127.0.0.1:7409
  kvgate sidecar --seeds gateways.example.com:7406 --ca-file ca.crt --token-file chat.token --namespace chat`,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.validate(); err != nil {
				return err
			}
			return flags.runServer(command, func(logger *slog.Logger) (server, error) {
				runtimetuning.TuneSidecar()
				flags.config.Logger, flags.config.Registerer = logger, flags.instrumentation.registry
				return node.StartSidecar(flags.config)
			})
		},
	}
	flags.register(command)
	return command
}

func (f *sidecarFlags) register(command *cobra.Command) {
	f.registerProcessFlags(command, "127.0.0.1:7379")
	flags, config := command.Flags(), &f.config
	flags.StringSliceVar(&config.Client.Seeds, "seeds", nil, "comma-separated host:port of a few gateways (required)")
	flags.StringVar(&config.RedisAddress, "redis-listen", "127.0.0.1:6379", "host:port of the Redis protocol")
	flags.StringVar(&config.HTTPAddress, "http-listen", "127.0.0.1:7380", `host:port of the HTTP API; "" for none`)
	flags.StringVar(&config.Client.Namespace, "namespace", "default", "namespace of the Redis keys")
	flags.StringVar(&config.Client.Tenant, "tenant", "", "name of the calling service, for fair sharing; a token overrides it")
	flags.StringVar(&config.Client.Zone, "zone", "", "failure domain; the sidecar prefers the gateways with this --zone")
	flags.StringVar(&f.files.CAFile, "ca-file", "", "PEM `file` of a secure cluster's authority (default: the one in --credentials)")
	flags.StringVar(&f.files.TokenFile, "token-file", "", "`file` with the tenant token that the sidecar presents to gateways")
	flags.StringVar(&f.passwordFile, "password-file", "", "`file` of passwords, one per line, of which Redis and HTTP clients must present one")
	flags.Var(f.crossPartition, "cross-partition", "atomic refuses MSET, DEL and MULTI across partitions; "+
		"split runs MSET, DEL, MGET and EXISTS partition by partition; split-transactions also MULTI, unless it has a WATCH")
	flags.Var(f.ordering, "ordering", "connection applies a pipeline's commands in order, as Redis does; partition runs different partitions concurrently")
	flags.DurationVar(&config.Redis.Timeout, "timeout", resp.DefaultTimeout, "limit of one Redis command, retries included")
	flags.StringVar(&f.clientTimeout, "client-timeout", "auto",
		"read timeout of the Redis clients, before which the rest of a pipeline is refused: a `duration`, none, or auto for each library's default")
	flags.IntVar(&config.Redis.MaxConnections, "max-connections", resp.DefaultMaxConnections, "limit of Redis connections")
	flags.DurationVar(&f.drainTimeout, "drain-timeout", defaultDrainTimeout, "how long a shutdown waits for commands in progress")
}

// validate also loads the credentials and completes f.config.
func (f *sidecarFlags) validate() error {
	config := &f.config
	switch {
	case len(config.Client.Seeds) == 0:
		return newUsageError("--seeds is required: the addresses of a few gateways")
	case config.Client.Namespace == "":
		return newUsageError("--namespace is empty")
	case config.Redis.Timeout <= 0 || config.Redis.Timeout > wire.MaxTimeout:
		return newUsageError("--timeout=%s must be positive and at most %s", config.Redis.Timeout, wire.MaxTimeout)
	case config.Redis.MaxConnections <= 0:
		return newUsageError("--max-connections=%d must be positive", config.Redis.MaxConnections)
	case f.drainTimeout <= 0:
		return newUsageError("--drain-timeout=%s must be positive", f.drainTimeout)
	}
	if err := cmp.Or(f.validateProcessFlags(security.RoleSidecar), checkDialAddresses("seeds", config.Client.Seeds...)); err != nil {
		return err
	}
	if err := f.checkClientAddress("redis-listen", config.RedisAddress); err != nil {
		return err
	}
	if config.HTTPAddress != "" {
		if err := f.checkClientAddress("http-listen", config.HTTPAddress); err != nil {
			return err
		}
	}
	clientTimeout, err := parseClientTimeout(f.clientTimeout)
	if err != nil {
		return err
	}
	config.Redis.ClientTimeout = clientTimeout
	config.AdminAddress, config.Credentials = f.adminListen, f.credentials
	config.Redis.CrossPartitionMode = resp.CrossPartitionMode(slices.Index(resp.CrossPartitionModeNames, f.crossPartition.value))
	config.Redis.Version = describeVersion()
	config.Redis.OrdersByPartition = f.ordering.value == "partition"
	return f.loadSecrets()
}

// parseClientTimeout returns a value of resp.Options.ClientTimeout.
func parseClientTimeout(text string) (time.Duration, error) {
	switch timeout, err := time.ParseDuration(text); {
	case text == "auto":
		return 0, nil
	case text == "none":
		return resp.NoClientTimeout, nil
	case err != nil || timeout <= 0:
		return 0, newUsageError("--client-timeout=%s must be auto, none or a positive duration such as 30s", text)
	default:
		return timeout, nil
	}
}

// checkClientAddress requires a password besides TLS, because the sidecar lends its token to every client.
func (f *sidecarFlags) checkClientAddress(flagName, address string) error {
	if err := checkListenAddress(flagName, address, f.credentials != nil); err != nil {
		return err
	}
	if f.passwordFile == "" && checkListenAddress(flagName, address, false) != nil {
		return newUsageError("--%s=%s is not a loopback address, so it requires --password-file: "+
			"anyone who reached the port could use the sidecar's token", flagName, address)
	}
	return nil
}

func (f *sidecarFlags) loadSecrets() (err error) {
	if f.passwordFile != "" {
		if f.config.Passwords, err = sidecar.LoadPasswords(f.passwordFile); err != nil {
			return newUsageError("--password-file: %w", err)
		}
	}
	if f.files.CAFile == "" && f.credentialsDirectory != "" {
		f.files.CAFile = filepath.Join(f.credentialsDirectory, security.CAFileName)
	}
	if (f.files.CAFile == "") != (f.files.TokenFile == "") {
		return newUsageError("a secure cluster needs both --token-file and one of --ca-file and --credentials")
	}
	f.config.Client.CAFile, f.config.Client.TokenFile = f.files.CAFile, f.files.TokenFile
	return nil
}
