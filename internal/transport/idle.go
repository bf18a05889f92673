package transport

import (
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
)

// FindIdleWaiter returns the waiter for the CPU that serves the connections of network, or nil if there is none.
func FindIdleWaiter(network Network) quota.IdleWaiter {
	if network == TCP {
		return eventloop.GetIdleWaiter()
	}
	if processor, ok := network.(interface{ WaitForIdle() }); ok {
		return processor.WaitForIdle
	}
	return nil
}
