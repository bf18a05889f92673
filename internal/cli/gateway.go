package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/runtimetuning"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/wire"
)

func newGatewayCommand(starter NodeStarter) *cobra.Command {
	var flags serverFlags
	var config node.GatewayConfig
	cacheSize := byteSize(gateway.DefaultCacheBytes)
	command := &cobra.Command{
		Use:   "gateway --seeds ADDRESSES",
		Short: "Run a gateway",
		Long: "Run a stateless gateway. On SIGTERM or SIGINT it sends its clients to other gateways and\n" +
			"finishes their requests before it exits." + environmentHelp,
		Example: "  kvgate gateway --seeds 127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404",
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.validate(security.RoleGateway); err != nil {
				return err
			}
			if config.HTTPAddress != "" {
				if err := checkListenAddress("http-listen", config.HTTPAddress, flags.credentials != nil); err != nil {
					return err
				}
			}
			if len(flags.seeds) == 0 {
				return newUsageError("--seeds is required: the addresses of a few storage nodes")
			}
			if len(config.Zone) > wire.MaxNameBytes {
				return newUsageError("--zone=%q must have at most %d bytes", config.Zone, wire.MaxNameBytes)
			}
			if flags.drainTimeout <= 0 {
				return newUsageError("--drain-timeout=%s must be positive", flags.drainTimeout)
			}
			config.Address, config.Seeds, config.CacheBytes = flags.advertise, flags.seeds, int64(cacheSize)
			config.ListenAddress, config.AdminAddress, config.Credentials = flags.listen, flags.adminListen, flags.credentials
			if config.Admission.Disabled = flags.disableOverloadProtection; config.Admission.Disabled {
				config.MaxConnectionAge, config.MaxConnectionRequests = -1, -1
				config.HTTP.MaxConnectionAge, config.HTTP.MaxConnectionRequests, config.HTTP.DisableRebalancing = -1, -1, true
			}
			return flags.runServer(command, func(logger *slog.Logger) (server, error) {
				runtimetuning.TuneGateway()
				config.ReadCPUTime = runtimetuning.ReadProcessCPUTime
				config.Logger = logger
				config.Registerer, config.Tracer = flags.instrumentation.registry, flags.instrumentation.traces.Tracer()
				started, err := starter.StartGateway(config)
				if err != nil {
					return nil, err
				}
				runtimetuning.AddGatewayCache(started.GetCacheSizeBytes)
				return started, nil
			})
		},
	}
	flags.register(command, "127.0.0.1:7406", "127.0.0.1:7407")
	command.Flags().StringVar(&config.Zone, "zone", "", "failure domain; a slow storage node loses its leaderships only if gateways in two zones find it slow")
	command.Flags().Uint64Var(&config.MinGeneration, "min-generation", 0,
		"refuse requests until the cluster state has this `generation`, which 'kvgate node trust-survivors' prints")
	command.Flags().Var(&cacheSize, "cache-size", "memory for the rows of the namespaces' cached prefixes")
	command.Flags().StringVar(&config.HTTPAddress, "http-listen", "127.0.0.1:7408", `host:port of the HTTP API; "" for none`)
	command.Flags().BoolVar(&config.HTTP.DisableRebalancing, "http-disable-rebalancing", false, "keep HTTP connections while this gateway is busier than the fleet's mean")
	command.Flags().DurationVar(&flags.drainTimeout, "drain-timeout", defaultDrainTimeout, "how long a shutdown waits for requests in progress")
	return command
}
