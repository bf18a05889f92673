package fault

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/wire"
)

// attachedProcesses controls a cluster that another program started.
type attachedProcesses struct {
	manifestPath string
	clusterID    wire.ClusterID
	files        security.Files
	mutex        sync.Mutex
	nodes        []localcluster.NodeInfo
}

// Attach returns the processes of the manifest at manifestPath. A restarted node outlives this
// process, and its new PID is written to the manifest.
func Attach(manifestPath string) (Processes, error) {
	manifest, err := localcluster.ReadManifest(manifestPath)
	if err != nil {
		return nil, err
	}
	for _, node := range manifest.Nodes {
		// The PID in a stale manifest may belong to an unrelated process by now.
		var command []string
		if process, err := procfs.NewProc(node.PID); err == nil {
			command, _ = process.CmdLine()
		}
		if len(command) == 0 || !slices.Equal(command, node.Command) {
			return nil, fmt.Errorf("manifest %s: pid=%d does not run the command of %s on this machine", manifestPath, node.PID, node.Name)
		}
	}
	return &attachedProcesses{manifestPath: manifestPath, clusterID: manifest.ClusterID, files: manifest.Security, nodes: manifest.Nodes}, nil
}

func (p *attachedProcesses) Manifest() *localcluster.Manifest {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return &localcluster.Manifest{ClusterID: p.clusterID, Nodes: slices.Clone(p.nodes), Security: p.files}
}

func (p *attachedProcesses) Signal(name string, signal syscall.Signal) error {
	if err := syscall.Kill(findNode(p, name).PID, signal); err != nil {
		return fmt.Errorf("send signal=%q to %s: %w", signal, name, err)
	}
	return nil
}

func (p *attachedProcesses) Kill(name string) error {
	pid := findNode(p, name).PID
	if hasExited(pid) {
		return nil
	}
	_ = p.Signal(name, syscall.SIGKILL) // The process may have exited by now; the wait decides.
	return pollUntil(context.Background(), confirmationTimeout, func() error {
		return expectTrue(hasExited(pid), "%s still runs after SIGKILL", name)
	})
}

func (p *attachedProcesses) SetAddress(name, address string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nodes[slices.IndexFunc(p.nodes, func(node localcluster.NodeInfo) bool { return node.Name == name })].SetAddress(address)
	return nil
}

func (p *attachedProcesses) Restart(name string) error {
	if err := p.Kill(name); err != nil {
		return err
	}
	node := findNode(p, name)
	logFile, err := os.OpenFile(cmp.Or(node.LogFile, os.DevNull), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	p.mutex.Lock()
	p.nodes[slices.IndexFunc(p.nodes, func(other localcluster.NodeInfo) bool { return other.Name == name })].PID = command.Process.Pid
	p.mutex.Unlock()
	go func() { _ = command.Wait() }()
	return p.Manifest().WriteFile(p.manifestPath)
}
