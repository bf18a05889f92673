package fault

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
)

// Processes controls the nodes of a cluster. *localcluster.Cluster implements it.
type Processes interface {
	Manifest() *localcluster.Manifest
	Signal(name string, signal syscall.Signal) error
	// Kill returns once the process has exited.
	Kill(name string) error
	Restart(name string) error
	// SetAddress takes effect at the next Restart.
	SetAddress(name, address string) error
}

// Cluster applies faults to nodes and remembers them. It is not safe for concurrent use.
type Cluster struct {
	processes Processes
	// controlDirectory is the argument of the nodes' ControlFlag, or empty if they accept no Rules.
	controlDirectory string
	pool             *transport.Pool
	credentials      *security.Credentials

	// isDown has the nodes whose exit is expected. Any other exit is a failure.
	isDown   map[string]bool
	isPaused map[string]bool
	rules    map[string]Rules
}

// NewCluster returns a cluster without faults. controlDirectory is empty unless the nodes were
// started by RunNode with it.
func NewCluster(processes Processes, controlDirectory string) (*Cluster, error) {
	credentials, err := processes.Manifest().Security.LoadCredentials()
	if err != nil {
		return nil, err
	}
	return &Cluster{
		processes: processes, controlDirectory: controlDirectory,
		pool:        transport.NewPool(transport.ChannelOptions{Network: credentials.SecureNetwork(transport.TCP)}),
		credentials: credentials,
		isDown:      map[string]bool{}, isPaused: map[string]bool{}, rules: map[string]Rules{},
	}, nil
}

// Network returns TCP, with TLS and the admin certificate if the cluster is secure.
func (c *Cluster) Network() transport.Network { return c.pool.Network() }

// Close resumes and restarts the nodes that a failed or interrupted run left paused or down.
func (c *Cluster) Close() error {
	c.pool.Close()
	return c.RestoreNodes()
}

func findNode(processes Processes, name string) localcluster.NodeInfo {
	nodes := processes.Manifest().Nodes
	return nodes[slices.IndexFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Name == name })]
}

// ListNames returns the names of the nodes that have one of roles.
func (c *Cluster) ListNames(roles ...string) (names []string) {
	for _, node := range c.processes.Manifest().Nodes {
		if slices.Contains(roles, node.Role) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c *Cluster) listAllNames() []string {
	return c.ListNames(localcluster.RoleStorage, localcluster.RoleGateway)
}

func (c *Cluster) isRunning(name string) bool {
	return !c.isDown[name] && !c.isPaused[name]
}

// KillNodes sends SIGKILL to all of names at once, and returns when they have exited.
func (c *Cluster) KillNodes(names ...string) (err error) {
	if err := c.checkProcesses(); err != nil {
		return err
	}
	for _, name := range names {
		c.isDown[name] = true
		err = errors.Join(err, c.processes.Signal(name, syscall.SIGKILL))
	}
	for _, name := range names {
		err = errors.Join(err, c.processes.Kill(name))
	}
	return err
}

// PauseNode sends SIGSTOP, and returns when every thread has stopped.
func (c *Cluster) PauseNode(ctx context.Context, name string) error {
	if err := c.processes.Signal(name, syscall.SIGSTOP); err != nil {
		return err
	}
	c.isPaused[name] = true
	return c.waitUntil(ctx, confirmationTimeout, func() error {
		threads, err := procfs.AllThreads(findNode(c.processes, name).PID)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.State != "T" {
				return fmt.Errorf("thread=%d of %s has state=%s after SIGSTOP", thread.PID, name, stat.State)
			}
		}
		return err
	})
}

// RestoreNodes resumes every paused node and restarts every node that is down.
func (c *Cluster) RestoreNodes() (err error) {
	for name := range c.isPaused {
		err = errors.Join(err, c.processes.Signal(name, syscall.SIGCONT))
	}
	for name := range c.isDown {
		delete(c.rules, name)
		err = errors.Join(err, c.processes.Restart(name))
	}
	clear(c.isPaused)
	clear(c.isDown)
	return err
}

// hasExited treats a zombie as exited once its other threads are gone, and with them its files.
func hasExited(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return true
	}
	stat, err := process.Stat()
	return err != nil || stat.State == "Z" && stat.NumThreads <= 1
}

// checkProcesses returns an error if a node has exited by itself.
func (c *Cluster) checkProcesses() error {
	for _, node := range c.processes.Manifest().Nodes {
		if !c.isDown[node.Name] && hasExited(node.PID) {
			return permanentError{fmt.Errorf("%s exited by itself; see %s", node.Name, node.LogFile)}
		}
	}
	return nil
}

// updateRules changes the rules of names. A paused node receives them with its next update.
func (c *Cluster) updateRules(ctx context.Context, change func(*Rules), names ...string) error {
	for _, name := range names {
		rules := c.rules[name]
		change(&rules)
		c.rules[name] = rules
	}
	_, err := c.sumCounters(ctx, names...)
	return err
}

// sumCounters sends their rules to the running nodes among names, and adds up their counters.
func (c *Cluster) sumCounters(ctx context.Context, names ...string) (sum counters, err error) {
	for _, name := range names {
		if c.controlDirectory == "" || !c.isRunning(name) {
			continue
		}
		var values counters
		// A restarted node takes a moment to listen.
		if err := c.waitUntil(ctx, confirmationTimeout, func() error { return c.exchangeRules(ctx, name, &values) }); err != nil {
			return sum, fmt.Errorf("send the fault rules to %s: %w", name, err)
		}
		for index, value := range values {
			sum[index] += value
		}
	}
	return sum, nil
}

func (c *Cluster) exchangeRules(ctx context.Context, name string, values *counters) error {
	body, err := json.Marshal(c.rules[name])
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://localhost/", bytes.NewReader(body))
	if err != nil {
		return err
	}
	socketPath := getSocketPath(c.controlDirectory, findNode(c.processes, name).Address)
	client := http.Client{Timeout: confirmationTimeout, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socketPath)
		},
	}}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(values)
}
