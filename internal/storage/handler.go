package storage

import (
	"fmt"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Handle serves one call. It does not block.
func (n *Node) Handle(call *transport.Call) {
	switch call.Method {
	case wire.Method_METHOD_EXECUTE, wire.Method_METHOD_RESTORE, wire.Method_METHOD_READ_CHANGE_LOG:
		n.handleExecute(call)
	case wire.Method_METHOD_PEER_BATCH:
		serveInline(call, n.replicas.HandlePeerBatch)
	case wire.Method_METHOD_CONFIRM_TERMS:
		serveInline(call, n.replicas.HandleConfirmTerms)
	case wire.Method_METHOD_HEARTBEAT:
		serveInline(call, n.replicas.HandleHeartbeat)
	case wire.Method_METHOD_CACHE_LOG:
		n.invalidations.Handle(call)
	case wire.Method_METHOD_SNAPSHOT:
		serveAsync(n, call, n.snapshots.HandleChunk)
	case wire.Method_METHOD_WATCH_LEADERSHIP:
		serveInline(call, n.handleWatchLeadership)
	case wire.Method_METHOD_WAIT_FOR_CHANGE:
		serveInline(call, n.handleWaitForChange)
	case wire.Method_METHOD_EXCHANGE_USAGE:
		serveInline(call, n.handleUsageReport)
	case wire.Method_METHOD_PROBE_STORAGE:
		serveInline(call, n.handleProbe)
	case wire.Method_METHOD_WATCH_GATEWAYS:
		serveAsync(n, call, n.handleWatchGateways)
	case wire.Method_METHOD_WATCH_CLUSTER_STATE:
		serveAsync(n, call, n.handleWatchClusterState)
	case wire.Method_METHOD_NODE_REPORT:
		serveInline(call, n.handleNodeReport)
	case wire.Method_METHOD_BOOTSTRAP:
		serveAsync(n, call, n.handleBootstrap)
	case wire.Method_METHOD_PUSH_CLUSTER_STATE:
		serveAsync(n, call, n.handlePushClusterState)
	case wire.Method_METHOD_PUSH_CLUSTER_DELTA:
		serveAsync(n, call, n.handlePushClusterDelta)
	case wire.Method_METHOD_SHARD_ADMIN:
		serveAsync(n, call, n.handleShardAdmin)
	case wire.Method_METHOD_ARCHIVE_USAGE:
		serveAsync(n, call, n.handleArchiveUsage)
	case wire.Method_METHOD_READ_USAGE:
		serveAsync(n, call, n.handleReadUsage)
	case wire.Method_METHOD_OPEN_RANGE:
		serveAsync(n, call, n.handleOpenRange)
	case wire.Method_METHOD_READ_RANGE:
		serveAsync(n, call, n.handleReadRange)
	default:
		call.Fail(fmt.Errorf("a storage node does not serve method=%s", call.Method))
	}
}

// decodable is a pointer to a wire message of type T.
type decodable[T any] interface {
	*T
	transport.Unmarshaler
}

// serveInline decodes the request and runs handler on the connection's reader goroutine.
func serveInline[T any, P decodable[T]](call *transport.Call, handler func(*transport.Call, P)) {
	request := P(new(T))
	if err := request.UnmarshalVTUnsafe(call.Payload); err != nil {
		call.Fail(err)
		call.CloseConnection()
		return
	}
	handler(call, request)
}

// serveAsync runs a handler that may block on its own goroutine, and replies with its result.
func serveAsync[T any, P decodable[T], R transport.Marshaler](n *Node, call *transport.Call, handler func(*transport.Call, P) R) {
	serveInline(call, func(call *transport.Call, request P) {
		if !n.scope.Spawn(func() { call.Reply(handler(call, request)) }) {
			call.Fail(lifecycle.ErrClosed)
		}
	})
}
