package scenario

import (
	"net"
	"strings"

	"github.com/kiwave/kvgate/internal/bench/netproxy"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// interceptedHost is where a storage node listens while the proxy holds its advertised address.
const interceptedHost = "127.0.0.2"

// storageNetwork carries every connection to a storage node.
type storageNetwork struct {
	*netproxy.Proxy
	// started is closed once pidsByName is set.
	started    chan struct{}
	pidsByName map[string]int
}

func newStorageNetwork() *storageNetwork {
	n := &storageNetwork{started: make(chan struct{}), pidsByName: map[string]int{}}
	n.Proxy = netproxy.New(func(conn net.Conn) string {
		<-n.started
		return netproxy.FindDialer(conn, n.pidsByName)
	})
	return n
}

// setProcesses must be called once, with nil if the cluster did not start.
func (n *storageNetwork) setProcesses(processes *localcluster.Cluster) {
	if processes != nil {
		for _, node := range processes.Manifest().Nodes {
			n.pidsByName[node.Name] = node.PID
		}
	}
	close(n.started)
}

// interceptNode returns the arguments that move a storage node behind the proxy.
func (n *storageNetwork) interceptNode(node localcluster.NodeInfo) ([]string, error) {
	listener, err := net.Listen("tcp4", node.Address)
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(node.Address) // Listen has parsed it.
	listenAddress := net.JoinHostPort(interceptedHost, port)
	n.ForwardListener(listener, node.Name, listenAddress)
	return []string{"--listen", listenAddress}, nil
}

// buildNetworkRule applies the disturbance to the storage nodes in isDisturbed.
func (s *DisturbanceSpec) buildNetworkRule(isDisturbed map[string]bool) netproxy.Rule {
	isGateway := func(name string) bool { return strings.HasPrefix(name, localcluster.RoleGateway) }
	return func(sender, receiver string) (impairment netproxy.Impairment) {
		if isDisturbed[sender] {
			impairment.Delay, impairment.LossRatio = s.Delay, s.LossRatio
		}
		impairment.IsBlocked = s.BlockGateways && (isDisturbed[sender] && isGateway(receiver) || isGateway(sender) && isDisturbed[receiver])
		return impairment
	}
}
