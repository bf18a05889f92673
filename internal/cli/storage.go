package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/runtimetuning"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/teardown"
	"github.com/kiwave/kvgate/internal/wire"
)

func newStorageCommand(starter NodeStarter) *cobra.Command {
	flags := serverFlags{drainTimeout: defaultDrainTimeout}
	var config node.StorageConfig
	cacheSize, memTableSize := byteSize(defaultCacheBytes), byteSize(128<<20)
	var witnessDirectory string
	command := &cobra.Command{
		Use:   "storage --data-dir DIRECTORY",
		Short: "Run a storage node",
		Long: "Run a storage node. With an empty data directory it joins the cluster of its seeds, or waits\n" +
			"for 'kvgate init'. The same command restarts it, whatever the state of the directory." + environmentHelp,
		Example: `  kvgate storage --name storage-0 --zone zone-0 --data-dir data/storage-0 \
    --seeds 127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404`,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.validate(security.RoleStorage); err != nil {
				return err
			}
			if config.DataDir == "" {
				return newUsageError("--data-dir is required")
			}
			if config.Zone == "" || len(config.Zone) > wire.MaxNameBytes {
				return newUsageError("--zone=%q must have 1 to %d bytes", config.Zone, wire.MaxNameBytes)
			}
			if err := configureWitness(&config.Config, witnessDirectory); err != nil {
				return err
			}
			config.Name, config.Address, config.Seeds, config.CacheBytes = flags.name, flags.advertise, flags.seeds, int64(cacheSize)
			config.ListenAddress, config.AdminAddress, config.Credentials = flags.listen, flags.adminListen, flags.credentials
			config.MemTableBytes = int64(memTableSize)
			config.Admission.Disabled = flags.disableOverloadProtection
			return flags.runServer(command, func(logger *slog.Logger) (server, error) {
				config.CPUCount, config.ReadCPUTime = runtimetuning.TuneStorage(config.CacheBytes), runtimetuning.ReadProcessCPUTime
				if !runtimetuning.HasOffHeapAllocator {
					logger.Warn("this executable was built with CGO_ENABLED=0, so garbage collections lengthen as the block cache fills")
				}
				config.Logger = logger
				config.Registerer, config.Tracer = flags.instrumentation.registry, flags.instrumentation.traces.Tracer()
				if err := teardown.StartCleanupProcess(); err != nil {
					logger.Info("peers will notice a crash only after this node's memory is freed", "error", err)
				}
				return starter.StartStorage(config)
			})
		},
	}
	flags.register(command, "127.0.0.1:7400", "127.0.0.1:7401")
	command.Flags().StringVar(&config.Zone, "zone", "default", "failure domain; a shard's replicas are placed in different zones")
	command.Flags().StringVar(&config.DataDir, "data-dir", "", "directory of the node's data, created if missing (required)")
	command.Flags().Var(&cacheSize, "cache-size", "memory for cached data")
	command.Flags().Var(&memTableSize, "memtable-size", "upper limit of a memtable; a low one gives small data the levels of large data")
	command.Flags().BoolVar(&config.UsesZstandard, "zstandard", false, "compress most data better, for slower uncached reads")
	registerWitnessFlag(command, &witnessDirectory)
	return command
}
