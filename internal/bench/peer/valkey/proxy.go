package valkey

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kiwave/kvgate/internal/bench/peer"
	"github.com/kiwave/kvgate/internal/bench/resptarget"
	"github.com/kiwave/kvgate/internal/bench/target"
)

// ProxyConfig implements peer.Config for the same shards behind one twemproxy. twemproxy cannot pass on
// WAITAOF, so a put is acknowledged after the primary's fsync alone, unlike with every other peer.
type ProxyConfig struct {
	Config
	ProxyBinary string
	Client      resptarget.Options
}

// Describe implements peer.Config.
func (c ProxyConfig) Describe() string {
	return fmt.Sprintf("one twemproxy before %d Valkey shards of %d, primary fsync", c.ShardCount, peer.ReplicaCount)
}

// GetProgram implements peer.Config.
func (c ProxyConfig) GetProgram() peer.Program {
	return peer.Program{Binary: c.ProxyBinary, MinMinor: 5, InstallCommand: "apt-get install nutcracker && export PATH=$PATH:/usr/sbin"}
}

// CountPorts implements peer.Config. The proxy and its statistics follow the shards.
func (c ProxyConfig) CountPorts() int { return c.Config.CountPorts() + 2 }

// StartCluster implements peer.Config.
func (c ProxyConfig) StartCluster(ctx context.Context, options peer.StartOptions) (target.Target, error) {
	// The direct clients only wait until every replica is attached.
	direct, err := c.Config.StartCluster(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := direct.Close(); err != nil {
		return nil, err
	}
	group, proxyIndex := options.Group, c.Config.CountPorts()
	configuration := fmt.Sprintf("valkey:\n  listen: %s\n  redis: true\n  hash: fnv1a_64\n  distribution: modula\n  preconnect: true\n  backlog: 4096\n  servers:\n",
		group.Address(proxyIndex))
	for shard := range c.ShardCount {
		configuration += fmt.Sprintf("    - %s:1\n", group.Address(shard*peer.ReplicaCount))
	}
	path := filepath.Join(options.DataDir, "nutcracker.yml")
	if err := os.WriteFile(path, []byte(configuration), 0o644); err != nil {
		return nil, err
	}
	command := []string{c.ProxyBinary, "--conf-file", path, "--output", "/dev/stderr",
		"--stats-addr", "127.0.0.1", "--stats-port", strconv.Itoa(group.Port(proxyIndex + 1))}
	if err := group.StartProcess("twemproxy", command, nil); err != nil {
		return nil, err
	}
	if err := group.WaitUntil(ctx, func(ctx context.Context) error {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", group.Address(proxyIndex))
		if err != nil {
			return err
		}
		return socket.Close()
	}); err != nil {
		return nil, err
	}
	return resptarget.New(group.Address(proxyIndex), c.Client), nil
}
