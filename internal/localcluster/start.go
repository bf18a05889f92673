package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kiwave/kvgate/internal/security"
)

const (
	logDirectoryName  = "logs"
	lockFileName      = "lock"
	startTimeout      = 3 * time.Minute
	gatewayBatchSize  = 50
	slowStartDelay    = 5 * time.Second
	slowStartInterval = time.Minute
	// exitAlreadyInitialized is the exit code of `kvgate init` for nodes that belong to a cluster.
	exitAlreadyInitialized = 4
	// replicationTimeout is how long Start waits for full replication once every shard serves, so
	// that a caller can normally kill a node right away. A longer repair continues in the background.
	replicationTimeout = 10 * time.Second
)

// Options configures Start.
type Options struct {
	// Binary is the kvgate executable; see FindBinary.
	Binary string
	// CopyBinary runs the nodes from a copy of Binary inside DataDir, for a Binary that is temporary.
	CopyBinary bool
	DataDir    string
	// A count of 0 selects the default. The layout recorded in DataDir overrides the counts and BasePort.
	StorageCount, GatewayCount, ShardCount int
	// SidecarCount has no default and is not part of the recorded layout.
	SidecarCount int
	// SidecarArgs and SidecarEnv are for sidecars what GatewayArgs and GatewayEnv are for gateways.
	SidecarArgs, SidecarEnv []string
	// BasePort is the first of the cluster's consecutive ports. 0 finds free ports.
	BasePort int
	// Secure runs the cluster with TLS and authentication. Credentials are created in DataDir, or reused.
	Secure bool
	// StorageArgs and GatewayArgs are appended to the nodes' commands.
	StorageArgs, GatewayArgs []string
	// StorageEnv and GatewayEnv are NAME=value entries added to the nodes' environments.
	StorageEnv, GatewayEnv []string
	// CPUsByNode restricts the named nodes to those CPUs. It needs Linux.
	CPUsByNode map[string][]int
	// AddArguments, if set, returns further arguments for the command of node. It is called once per
	// node, before any starts.
	AddArguments func(node NodeInfo) ([]string, error)
	// OnExit, if set, is called when a node exits before Stop.
	OnExit func(node NodeInfo, exitStatus string)
	// OnSlowStart, if set, is told the cause when Start has waited for a few seconds.
	OnSlowStart func(cause error)
}

// Validate checks the options as a user gave them: unlike Start, it takes no count of 0 as a default.
func (o Options) Validate() error {
	if o.DataDir == "" {
		return errors.New("data-dir is empty")
	}
	return Layout{
		StorageCount: o.StorageCount, GatewayCount: o.GatewayCount, SidecarCount: o.SidecarCount, ShardCount: newLayout(o).ShardCount, BasePort: o.BasePort,
	}.validate()
}

// Start creates or reopens the cluster in options.DataDir. It returns once every shard serves
// requests and the manifest is written. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.Binary == "" || options.DataDir == "" {
		return nil, fmt.Errorf("binary=%q and data-dir=%q must both be set", options.Binary, options.DataDir)
	}
	if err := newLayout(options).validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster := &Cluster{options: options}
	for _, step := range []func(context.Context) error{
		cluster.lockDataDirectory, cluster.prepareCredentials, cluster.planLayout, cluster.startStorage, cluster.issueDefaultToken,
		cluster.startGateways, cluster.startSidecars, cluster.publishManifest,
	} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, cluster.Stop())
		}
	}
	return cluster, nil
}

// lockDataDirectory takes the lock and then removes the stale manifest; in the other order, a second
// Start would remove the manifest of a running cluster.
func (c *Cluster) lockDataDirectory(ctx context.Context) (err error) {
	if c.options.DataDir, err = filepath.Abs(c.options.DataDir); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(c.options.DataDir, logDirectoryName), 0o755); err != nil {
		return fmt.Errorf("data-dir=%s: %w", c.options.DataDir, err)
	}
	if c.lockFile, err = os.OpenFile(filepath.Join(c.options.DataDir, lockFileName), os.O_RDWR|os.O_CREATE, 0o644); err != nil {
		return err
	}
	err = retryFor(ctx, releaseTimeout, func() error {
		return syscall.Flock(int(c.lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	})
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("data-dir=%s is in use by another running cluster; stop it or choose another directory", c.options.DataDir)
	}
	if err != nil {
		return fmt.Errorf("lock %s: %w", c.lockFile.Name(), err)
	}
	if err := os.Remove(c.ManifestPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (c *Cluster) planLayout(ctx context.Context) (err error) {
	if c.layout, err = loadLayout(c.options); err != nil {
		return err
	}
	if c.layout.BasePort, c.ports, err = reservePorts(ctx, c.layout.BasePort, c.layout.countPorts()); err != nil {
		return fmt.Errorf("%w; stop the process that uses it, or create a cluster with another base port", err)
	}
	if c.options.Binary, err = exec.LookPath(c.options.Binary); err != nil {
		return err
	}
	if c.options.CopyBinary {
		c.options.Binary, err = copyBinary(c.options.Binary, c.options.DataDir)
	} else {
		c.options.Binary, err = filepath.Abs(c.options.Binary)
	}
	if err != nil {
		return err
	}
	c.processes = c.layout.planProcesses(c.options)
	for index := 0; c.options.AddArguments != nil && index < len(c.processes); index++ {
		node := &c.processes[index].info
		arguments, err := c.options.AddArguments(*node)
		if err != nil {
			return err
		}
		node.Command = append(node.Command, arguments...)
	}
	if c.layout.Bootstrapped {
		if err := c.inspectDisks(); err != nil {
			return err
		}
	}
	c.layout.Fingerprints = nil
	return c.saveLayout()
}

func (c *Cluster) saveLayout() error {
	return writeJSONFile(filepath.Join(c.options.DataDir, layoutFileName), c.layout)
}

// startStorage starts the storage nodes and bootstraps them unless the layout records a bootstrap.
// The record precedes the manifest, so a cluster that has had clients is never bootstrapped again.
func (c *Cluster) startStorage(ctx context.Context) error {
	if err := c.startProcesses(c.processes[:c.layout.StorageCount]); err != nil {
		return err
	}
	if err := c.waitDuringStart(ctx, func() error { return c.checkNodes(ctx, RoleStorage, "/healthz") }); err != nil {
		return err
	}
	if c.layout.Bootstrapped {
		return nil
	}
	err := c.runCommand(ctx, "init", "--shards", strconv.Itoa(c.layout.ShardCount), "--nodes", strings.Join(c.Manifest().Addresses(RoleStorage), ","))
	// An earlier start may have ended between the bootstrap and its record.
	if exitErr, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || exitErr.ExitCode() != exitAlreadyInitialized) {
		return err
	}
	c.layout.Bootstrapped = true
	return c.saveLayout()
}

func (c *Cluster) runCommand(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, c.options.Binary, append(arguments, c.options.listCredentialsArguments(security.RoleAdmin)...)...)
	command.Env = listInheritedVariables()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("kvgate %s: %w: %s", arguments[0], errors.Join(ctx.Err(), err), strings.TrimSpace(string(output)))
	}
	return nil
}

func (c *Cluster) startGateways(ctx context.Context) error {
	// Hundreds of gateways that start together starve the storage nodes' first elections. A batch that
	// is not ready in time delays the next one no further.
	for batch := range slices.Chunk(c.processes[c.layout.StorageCount:][:c.layout.GatewayCount], gatewayBatchSize) {
		if err := c.startProcesses(batch); err != nil {
			return err
		}
		if len(batch) == gatewayBatchSize {
			_ = retryFor(ctx, slowStartDelay, func() error {
				_, err := c.fetchAdminPath(ctx, batch[len(batch)-1].info, "/readyz")
				return err
			})
		}
	}
	if err := c.waitDuringStart(ctx, func() error { return c.checkServingAfterReopen(ctx) }); err != nil {
		return err
	}
	if retryFor(ctx, replicationTimeout, func() error { return c.checkHealthy(ctx) }) == nil {
		c.startedHealthy = true
		return nil
	}
	return c.waitDuringStart(ctx, func() error { return c.checkServing(ctx) })
}

func (c *Cluster) startProcesses(processes []*process) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, process := range processes {
		if err := c.startProcessLocked(process); err != nil {
			return err
		}
	}
	return nil
}

// waitDuringStart retries check, and fails at once if a node has exited.
func (c *Cluster) waitDuringStart(ctx context.Context, check func() error) error {
	reportAt := time.Now().Add(slowStartDelay)
	err := retryUntilDone(ctx, func() error {
		err := errors.Join(check(), c.findExitedNode())
		if err != nil && c.options.OnSlowStart != nil && time.Now().After(reportAt) {
			c.options.OnSlowStart(err)
			reportAt = time.Now().Add(slowStartInterval)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("the cluster did not start (logs are in %s): %w", filepath.Join(c.options.DataDir, logDirectoryName), err)
	}
	return nil
}

func (c *Cluster) findExitedNode() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, process := range c.processes {
		if process.child != nil && process.child.hasExited() {
			return permanentError{fmt.Errorf("%s exited (%s):\n%s", process.info.Name, process.child.exitStatus, readLogTail(process.info.LogFile))}
		}
	}
	return nil
}

func (c *Cluster) publishManifest(context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return writeJSONFile(c.ManifestPath(), c.buildManifestLocked())
}
