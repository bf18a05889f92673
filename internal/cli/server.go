package cli

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/runtimetuning"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/teardown"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	defaultCacheBytes   = 1 << 30
	defaultDrainTimeout = 15 * time.Second
	// closeTimeout bounds the closing of a node, which can block on a stalled disk. Exiting without
	// it is as safe as a crash.
	closeTimeout    = 10 * time.Second
	environmentHelp = "\n\nEvery flag can also be set by a variable: --admin-listen by KVGATE_ADMIN_LISTEN, and so on."
)

// serverFlags are the flags that storage nodes and gateways share.
type serverFlags struct {
	name, listen, advertise, adminListen string
	seeds                                []string
	// disableOverloadProtection saves nothing and lets a burst cause a collapse. It is only for the
	// control arm of a benchmark; see journal/burst.md.
	disableOverloadProtection bool
	credentialsDirectory      string
	credentials               *security.Credentials
	isDryRun                  bool
	drainTimeout              time.Duration
	logLevel                  slog.Level
	logFormat                 *choice
	// instrumentation is set by runServer before it starts the node.
	instrumentation instrumentation
}

// server is a started node of either role.
type server interface {
	Address() string
	AdminAddress() string
	Done() <-chan struct{}
	Err() error
	Shutdown(context.Context) error
	Close() error
}

func (f *serverFlags) register(command *cobra.Command, listen, adminListen string) {
	f.registerProcessFlags(command, adminListen)
	flags := command.Flags()
	flags.StringVar(&f.listen, "listen", listen, "host:port of the binary protocol")
	flags.StringVar(&f.advertise, "advertise", "", "host:port at which others reach this node (default: --listen)")
	flags.StringSliceVar(&f.seeds, "seeds", nil, "comma-separated host:port of a few storage nodes")
	flags.BoolVar(&f.disableOverloadProtection, "unsafe-disable-overload-protection", false, "for benchmarks only: shed nothing and cap no connection")
}

// registerProcessFlags registers the flags that a sidecar has too.
func (f *serverFlags) registerProcessFlags(command *cobra.Command, adminListen string) {
	command.Args, command.PreRunE = cobra.NoArgs, applyEnvironment
	hostname, _ := os.Hostname() // Without a host name, validate asks for --name.
	f.logFormat = newChoice("text", "json")
	flags := command.Flags()
	flags.StringVar(&f.name, "name", hostname, "name in logs and in the cluster status")
	flags.StringVar(&f.adminListen, "admin-listen", adminListen, `host:port of health, metrics and status; "" for none`)
	registerCredentialsFlag(command, &f.credentialsDirectory, security.Role(command.Name()))
	registerSettingsFlag(command)
	flags.BoolVar(&f.isDryRun, "dry-run", false, "validate the settings and the credentials, print the settings and exit")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "lowest `level` logged: debug, info, warn or error")
	flags.Var(f.logFormat, "log-format", "format of the log on stderr")
}

// validateProcessFlags also loads the credentials.
func (f *serverFlags) validateProcessFlags(role security.Role) (err error) {
	if f.credentials, err = security.Load(f.credentialsDirectory, role); err != nil {
		return newUsageError("--credentials: %w", err)
	}
	if f.name == "" || len(f.name) > wire.MaxNameBytes {
		return newUsageError("--name=%q must have 1 to %d bytes", f.name, wire.MaxNameBytes)
	}
	if f.adminListen == "" {
		return nil
	}
	return checkListenAddress("admin-listen", f.adminListen, f.credentials != nil)
}

// validate also loads the credentials.
func (f *serverFlags) validate(role security.Role) error {
	if err := f.validateProcessFlags(role); err != nil {
		return err
	}
	if err := checkListenAddress("listen", f.listen, f.credentials != nil); err != nil {
		return err
	}
	if f.advertise != "" {
		if err := checkDialAddresses("advertise", f.advertise); err != nil {
			return err
		}
		// A template may bracket a host without knowing whether it is IPv6. Addresses are compared as text.
		host, port, _ := net.SplitHostPort(f.advertise)
		f.advertise = net.JoinHostPort(host, port)
	} else if host, _, _ := splitAddress("listen", f.listen); isWildcardHost(host) {
		return newUsageError("--listen=%s is a wildcard address; set --advertise to the host:port that others connect to", f.listen)
	}
	return checkDialAddresses("seeds", f.seeds...)
}

// runServer starts a node and runs it until it fails or the process is told to stop.
func (f *serverFlags) runServer(command *cobra.Command, start func(*slog.Logger) (server, error)) error {
	if f.isDryRun {
		return printSettings(command)
	}
	ctx, stop := notifyOnTermination(command.Context())
	defer stop()
	output := newLogWriter(command.ErrOrStderr())
	defer output.Close()
	options := &slog.HandlerOptions{Level: f.logLevel}
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if f.logFormat.value == "json" {
		handler = slog.NewJSONHandler(output, options)
	}
	logger := slog.New(handler).With("process", f.name)
	// Libraries that use package log or the default logger must not block on stderr either.
	slog.SetDefault(logger)
	f.instrumentation = startInstrumentation(ctx, command.Name(), f.name, logger, output)
	defer f.instrumentation.close()

	running, err := start(logger)
	if errors.Is(err, syscall.EADDRINUSE) {
		return exitError{err, exitFailure, "Stop the process that has the port, or choose another address."}
	}
	if err != nil {
		return err
	}
	logger.Info("started", "role", command.Name(), "address", running.Address(), "admin_address", running.AdminAddress(), "version", describeVersion())
	select {
	case <-running.Done():
		return errors.Join(running.Err(), waitForClose(closeTimeout, running.Close))
	case <-ctx.Done():
	}
	logger.Info("shutting down")
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), f.drainTimeout)
	defer cancel()
	err = waitForClose(f.drainTimeout+closeTimeout, func() error { return running.Shutdown(drainContext) })
	if errors.Is(err, context.DeadlineExceeded) {
		logger.Warn("dropped the requests that were still in progress", "drain_timeout", f.drainTimeout)
		return nil
	}
	return err
}

func waitForClose(timeout time.Duration, closeNode func() error) error {
	result := make(chan error, 1)
	go func() { result <- closeNode() }()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return errors.New("the node did not close within " + timeout.String())
	}
}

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
