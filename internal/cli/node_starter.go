package cli

import (
	"context"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/runtimetuning"
)

// Hooks let a program that embeds the commands adjust a node's configuration after the flags have
// been applied. The kvgate executable sets none.
type Hooks struct {
	ConfigureStorage func(*node.StorageConfig) error
	ConfigureGateway func(*node.GatewayConfig) error
}

type hooksKey struct{}

// WithHooks returns a context with which Run calls hooks.
func WithHooks(ctx context.Context, hooks Hooks) context.Context {
	return context.WithValue(ctx, hooksKey{}, hooks)
}

func startStorage(ctx context.Context, config node.StorageConfig) (server, error) {
	if hooks, _ := ctx.Value(hooksKey{}).(Hooks); hooks.ConfigureStorage != nil {
		if err := hooks.ConfigureStorage(&config); err != nil {
			return nil, err
		}
	}
	return node.StartStorage(config)
}

func startGateway(ctx context.Context, config node.GatewayConfig) (server, error) {
	if hooks, _ := ctx.Value(hooksKey{}).(Hooks); hooks.ConfigureGateway != nil {
		if err := hooks.ConfigureGateway(&config); err != nil {
			return nil, err
		}
	}
	started, err := node.StartGateway(config)
	if err != nil {
		return nil, err
	}
	runtimetuning.AddGatewayCache(started.GetCacheSizeBytes)
	return started, nil
}
