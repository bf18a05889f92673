package cli

import "github.com/kiwave/kvgate/internal/node"

// A NodeStarter starts the node that the flags of the command storage or gateway have configured.
type NodeStarter interface {
	StartStorage(config node.StorageConfig) (*node.Storage, error)
	StartGateway(config node.GatewayConfig) (*node.Gateway, error)
}

// defaultStarter uses the machine's network, disks and clock.
type defaultStarter struct{}

func (defaultStarter) StartStorage(config node.StorageConfig) (*node.Storage, error) {
	return node.StartStorage(config)
}

func (defaultStarter) StartGateway(config node.GatewayConfig) (*node.Gateway, error) {
	return node.StartGateway(config)
}
