// Package localcluster runs a cluster of real kvgate processes on loopback.
//
// One Cluster at a time owns a data directory. A directory is bootstrapped once, and keeps its
// layout from then on. Children are never restarted automatically, and on Linux they do not outlive
// the process that started them.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kiwave/kvgate/internal/ackstate"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/wire"
)

// stopTimeout is how long the nodes of one role have between SIGTERM and SIGKILL.
const stopTimeout = 3 * time.Second

// Cluster is a set of running nodes. Its methods are safe for concurrent use.
type Cluster struct {
	options   Options
	layout    Layout
	lockFile  *os.File
	ports     portReservation
	processes []*process
	// files and credentials are zero unless options.Secure.
	files       security.Files
	credentials *security.Credentials

	// These are set during Start; see disks.go.
	wipedNames          []string
	survivorsAreCurrent bool
	startedHealthy      bool

	// clusterID is that of the first status.
	clusterID atomic.Uint64

	mutex    sync.Mutex
	stopping bool
	stopOnce sync.Once
	stopErr  error
}

// Layout returns the cluster's shape, which differs from Options if the data directory recorded one.
func (c *Cluster) Layout() Layout {
	return c.layout
}

// ManifestPath returns the absolute path of cluster.json.
func (c *Cluster) ManifestPath() string {
	return filepath.Join(c.options.DataDir, ManifestFileName)
}

// Manifest returns a copy of the manifest, with the PID of each node's most recent process.
func (c *Cluster) Manifest() *Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.buildManifestLocked()
}

func (c *Cluster) buildManifestLocked() *Manifest {
	manifest := &Manifest{ClusterID: wire.ClusterID(c.clusterID.Load()), Security: c.files}
	for _, process := range c.processes {
		node := process.info
		node.Command = slices.Clone(node.Command)
		manifest.Nodes = append(manifest.Nodes, node)
	}
	return manifest
}

// Signal sends signal to the node with name.
func (c *Cluster) Signal(name string, signal syscall.Signal) error {
	_, child, err := c.findProcess(name)
	if err != nil {
		return err
	}
	if err := child.handle.Signal(signal); err != nil {
		return fmt.Errorf("send signal=%q to %s: %w", signal, name, err)
	}
	return nil
}

// Kill sends SIGKILL to the node with name, if it runs, and waits until it has exited.
func (c *Cluster) Kill(name string) error {
	_, child, err := c.findProcess(name)
	if err != nil {
		return err
	}
	return child.kill()
}

// Restart kills the node with name, if it runs, starts it again and rewrites the manifest. It does
// not wait for the node to be ready; see WaitHealthy.
func (c *Cluster) Restart(name string) error {
	process, child, err := c.findProcess(name)
	if err != nil {
		return err
	}
	if err := child.kill(); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopping {
		return fmt.Errorf("restart %s: the cluster is stopped", name)
	}
	if process.child != child {
		return nil // A concurrent Restart has started it.
	}
	if err := c.startProcessLocked(process); err != nil {
		return err
	}
	return writeJSONFile(c.ManifestPath(), c.buildManifestLocked())
}

// SetAddress changes the address at which the next process of the node with name listens and is advertised.
func (c *Cluster) SetAddress(name, address string) error {
	process, _, err := c.findProcess(name)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	process.info.SetAddress(address)
	return nil
}

// Stop ends every node and releases the data directory, whose contents stay.
func (c *Cluster) Stop() error {
	c.stopOnce.Do(func() {
		c.mutex.Lock()
		c.stopping = true
		currentDisks := c.listCurrentDisksLocked()
		c.mutex.Unlock()
		// Gateways need the storage nodes to finish their requests.
		c.stopErr = errors.Join(c.stopRole(RoleSidecar), c.stopRole(RoleGateway), c.stopRole(RoleStorage), c.recordFingerprints(currentDisks))
		c.removeWitnesses()
		c.ports.release()
		if c.lockFile != nil {
			c.stopErr = errors.Join(c.stopErr, c.lockFile.Close())
		}
	})
	return c.stopErr
}

// removeWitnesses follows the exit of all nodes, after which no process could confirm a witness.
func (c *Cluster) removeWitnesses() {
	var dataDirectories []string
	for _, process := range c.processes {
		dataDirectories = append(dataDirectories, process.info.DataDir)
	}
	ackstate.RemoveFiles(ackstate.DefaultDirectory, dataDirectories...)
}

// stopRole needs no lock: children do not change once stopping is set.
func (c *Cluster) stopRole(role string) error {
	var children []*child
	for _, process := range c.processes {
		if process.info.Role == role && process.child != nil {
			// An error means that the process has exited. SIGCONT lets a paused one handle SIGTERM.
			_ = process.child.handle.Signal(syscall.SIGTERM)
			_ = process.child.handle.Signal(syscall.SIGCONT)
			children = append(children, process.child)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	var err error
	for _, child := range children {
		select {
		case <-child.exited:
		case <-ctx.Done():
			err = errors.Join(err, child.kill())
		}
	}
	return err
}

func (c *Cluster) findProcess(name string) (*process, *child, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, process := range c.processes {
		if process.info.Name == name {
			return process, process.child, nil
		}
	}
	return nil, nil, fmt.Errorf("the cluster has no node with name=%q", name)
}

func (c *Cluster) listRunningNodes(role string) []NodeInfo {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var nodes []NodeInfo
	for _, process := range c.processes {
		if process.info.Role == role && process.child != nil && !process.child.hasExited() {
			nodes = append(nodes, process.info)
		}
	}
	return nodes
}

func (c *Cluster) startProcessLocked(process *process) error {
	child, err := startChild(process.info.Command, process.environment, process.info.LogFile, c.options.CPUsByNode[process.info.Name])
	if err != nil {
		return fmt.Errorf("start %s: %w", process.info.Name, err)
	}
	process.child, process.info.PID = child, child.handle.Pid
	process.startCount++
	if c.options.OnExit != nil {
		go c.reportExit(process.info, child)
	}
	return nil
}

func (c *Cluster) reportExit(node NodeInfo, child *child) {
	<-child.exited
	c.mutex.Lock()
	stopping := c.stopping
	c.mutex.Unlock()
	if !stopping {
		c.options.OnExit(node, child.exitStatus)
	}
}
