package transport

import "github.com/kiwave/kvgate/internal/wire"

// maxPollBytes limits a request that has only a few scalars and names. No pool covers it, and thousands can wait at once.
const maxPollBytes = 1 << 10

// getMessageLimit returns the largest payload of a message with h, on a connection whose limit is connectionLimitBytes.
func getMessageLimit(h header, connectionLimitBytes int) int {
	if h.kind == kindRequest || h.kind == kindOneWay {
		switch h.method {
		case wire.Method_METHOD_PROBE, wire.Method_METHOD_WATCH_GATEWAYS, wire.Method_METHOD_WATCH_CLUSTER_STATE,
			wire.Method_METHOD_WATCH_LEADERSHIP, wire.Method_METHOD_CLUSTER_STATUS, wire.Method_METHOD_TELEMETRY,
			wire.Method_METHOD_WAIT_FOR_CHANGE, wire.Method_METHOD_READ_USAGE:
			return min(maxPollBytes, connectionLimitBytes)
		}
	}
	return connectionLimitBytes
}
