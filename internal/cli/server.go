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

	"github.com/kiwave/kvgate/internal/security"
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
