package localcluster

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/kiwave/kvgate/internal/security"
)

const portsPerSidecar = 3

// planSidecars returns the sidecars, on the ports after the gateways'. In a secure cluster the default
// token is also their password.
func (l Layout) planSidecars(options Options, gateways []*process) []*process {
	var seeds []string
	for _, gateway := range gateways[:min(len(gateways), maxSeedCount)] {
		seeds = append(seeds, gateway.info.Address)
	}
	var processes []*process
	for index := range l.SidecarCount {
		name, port := fmt.Sprintf("%s-%d", RoleSidecar, index), l.BasePort+l.countPorts()-(l.SidecarCount-index)*portsPerSidecar
		node := NodeInfo{
			Name: name, Role: RoleSidecar, Zone: fmt.Sprintf("zone-%d", index%zoneCount),
			Address: formatAddress(port), RedisAddress: formatAddress(port), AdminAddress: formatAddress(port + 1), HTTPAddress: formatAddress(port + 2),
			LogFile: filepath.Join(options.DataDir, logDirectoryName, name+".log"),
		}
		node.Command = append([]string{
			options.Binary, RoleSidecar, "--name", name, "--redis-listen", node.RedisAddress, "--admin-listen", node.AdminAddress,
			"--http-listen", node.HTTPAddress, "--seeds", strings.Join(seeds, ","),
		}, options.listCredentialsArguments(security.RoleSidecar)...)
		if options.Secure {
			tokenFile := filepath.Join(string(options.getStore()), defaultTokenFileName)
			node.Command = append(node.Command, "--token-file", tokenFile, "--password-file", tokenFile)
		}
		node.Command = append(node.Command, options.SidecarArgs...)
		processes = append(processes, &process{info: node, environment: buildEnvironment(runtime.GOMAXPROCS(0)/(4*l.SidecarCount), options.SidecarEnv)})
	}
	return processes
}

func (c *Cluster) startSidecars(ctx context.Context) error {
	if err := c.startProcesses(c.processes[len(c.processes)-c.layout.SidecarCount:]); err != nil {
		return err
	}
	return c.waitDuringStart(ctx, func() error { return c.checkNodes(ctx, RoleSidecar, "/readyz") })
}
