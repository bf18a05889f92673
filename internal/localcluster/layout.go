package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/kiwave/kvgate/internal/security"

	"github.com/kiwave/kvgate/internal/topology"
)

// The sizes that apply when Options leaves them 0.
const (
	DefaultStorageCount = 3
	DefaultGatewayCount = 4
)

const (
	layoutFileName      = "layout.json"
	layoutFormatVersion = 1
	zoneCount           = 3
	maxSeedCount        = 5
	maxNodeCount        = 1000
	maxShardCount       = 65536
	portsPerStorageNode = 2
	portsPerGateway     = 3
)

// Layout is the shape of a cluster. It is recorded in the data directory and never changes,
// because storage nodes find each other at the recorded addresses.
type Layout struct {
	FormatVersion int  `json:"format_version"`
	StorageCount  int  `json:"storage_count"`
	GatewayCount  int  `json:"gateway_count"`
	ShardCount    int  `json:"shard_count"`
	BasePort      int  `json:"base_port"`
	Bootstrapped  bool `json:"bootstrapped"`
	// SidecarCount is not recorded: no node needs a sidecar's address, so each start may choose it.
	SidecarCount int `json:"-"`
	// Fingerprints has, by node name, the storage directories that were current at the last Stop.
	Fingerprints map[string]string `json:"fingerprints,omitempty"`
}

func newLayout(options Options) Layout {
	return Layout{
		FormatVersion: layoutFormatVersion,
		StorageCount:  cmp.Or(options.StorageCount, DefaultStorageCount),
		GatewayCount:  cmp.Or(options.GatewayCount, DefaultGatewayCount),
		ShardCount:    cmp.Or(options.ShardCount, topology.ChooseShardCount(cmp.Or(options.StorageCount, DefaultStorageCount))),
		BasePort:      options.BasePort,
		SidecarCount:  options.SidecarCount,
	}
}

// loadLayout returns the layout recorded in options.DataDir, or else the one that options describe.
func loadLayout(options Options) (Layout, error) {
	var recorded Layout
	path := filepath.Join(options.DataDir, layoutFileName)
	err := readJSONFile(path, &recorded)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return newLayout(options), nil
	case err != nil:
		return Layout{}, err
	case recorded.FormatVersion != layoutFormatVersion:
		return Layout{}, fmt.Errorf("%s has format_version=%d, expected %d", path, recorded.FormatVersion, layoutFormatVersion)
	}
	recorded.SidecarCount = options.SidecarCount
	return recorded, recorded.validate()
}

func (l Layout) validate() error {
	switch {
	case l.StorageCount < zoneCount || l.StorageCount > maxNodeCount:
		return fmt.Errorf("storage=%d must be from %d to %d: every shard has 3 replicas", l.StorageCount, zoneCount, maxNodeCount)
	case l.GatewayCount < 1 || l.GatewayCount > maxNodeCount:
		return fmt.Errorf("gateways=%d must be from 1 to %d", l.GatewayCount, maxNodeCount)
	case l.SidecarCount < 0 || l.SidecarCount > maxNodeCount:
		return fmt.Errorf("sidecars=%d must be from 0 to %d", l.SidecarCount, maxNodeCount)
	case l.ShardCount < 1 || l.ShardCount > maxShardCount:
		return fmt.Errorf("shards=%d must be from 1 to %d", l.ShardCount, maxShardCount)
	case l.BasePort < 0 || l.BasePort > maxPort+1-l.countPorts():
		return fmt.Errorf("base-port=%d must be from 0 to %d: the cluster uses %d ports", l.BasePort, maxPort+1-l.countPorts(), l.countPorts())
	}
	return nil
}

func (l Layout) countPorts() int {
	return l.StorageCount*portsPerStorageNode + l.GatewayCount*portsPerGateway + l.SidecarCount*portsPerSidecar
}

// planProcesses returns the storage nodes, then the gateways, then the sidecars, on consecutive ports.
func (l Layout) planProcesses(options Options) []*process {
	var seeds []string
	for index := range min(l.StorageCount, maxSeedCount) {
		seeds = append(seeds, formatAddress(l.BasePort+index*portsPerStorageNode))
	}
	port := l.BasePort
	planNode := func(role string, index int) NodeInfo {
		name := fmt.Sprintf("%s-%d", role, index)
		address, adminAddress := formatAddress(port), formatAddress(port+1)
		return NodeInfo{
			Name: name, Role: role, Zone: fmt.Sprintf("zone-%d", index%zoneCount),
			Address: address, AdminAddress: adminAddress,
			LogFile: filepath.Join(options.DataDir, logDirectoryName, name+".log"),
			Command: append([]string{
				options.Binary, role, "--name", name, "--listen", address, "--advertise", address,
				"--admin-listen", adminAddress, "--seeds", strings.Join(seeds, ","),
			}, options.listCredentialsArguments(security.Role(role))...),
		}
	}
	coreCount := runtime.GOMAXPROCS(0)
	var processes []*process
	for index := range l.StorageCount {
		node := planNode(RoleStorage, index)
		node.DataDir = filepath.Join(options.DataDir, node.Name)
		node.Command = append(node.Command, "--zone", node.Zone, "--data-dir", node.DataDir,
			"--cache-size", fmt.Sprintf("%dMiB", l.computeCacheMiB()))
		node.Command = append(node.Command, options.StorageArgs...)
		processes = append(processes, &process{info: node, environment: buildEnvironment(coreCount/l.StorageCount, options.StorageEnv)})
		port += portsPerStorageNode
	}
	for index := range l.GatewayCount {
		node := planNode(RoleGateway, index)
		node.HTTPAddress = formatAddress(port + 2)
		node.Command = append(node.Command, "--http-listen", node.HTTPAddress)
		node.Command = append(node.Command, options.GatewayArgs...)
		processes = append(processes, &process{info: node, environment: buildEnvironment(coreCount/(2*l.GatewayCount), options.GatewayEnv)})
		port += portsPerGateway
	}
	return append(processes, l.planSidecars(options, processes[l.StorageCount:])...)
}

// computeCacheMiB divides an eighth of the machine's memory among the storage nodes.
func (l Layout) computeCacheMiB() int {
	return min(max(readMemoryMiB()/8/l.StorageCount, 32), 1024)
}

// buildEnvironment limits a child to its share of the cores: processes that each assume the whole
// machine spend their time in idle spinning and garbage collector wake-ups. For duplicate names the
// last entry applies, so the parent's GOMAXPROCS and then overrides take precedence.
func buildEnvironment(coreShare int, overrides []string) []string {
	environment := []string{"GOMAXPROCS=" + strconv.Itoa(max(coreShare, 2))}
	return append(append(environment, listInheritedVariables()...), overrides...)
}
