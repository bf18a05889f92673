package resp

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/wire"
)

// isResolved reports whether the result of a resolve, or of a retry, makes the write's outcome final.
func isResolved(result *wire.Result) bool {
	return result.Code == wire.CodeOK || result.Code == wire.CodeRequestIDExpired
}

// findFenceID returns the ID of the partition's unresolved write, or nil if there is none or if next
// retries it, which settles the outcome by itself.
func (p *pipeline) findFenceID(partitionKey []byte, next *call) []byte {
	requestID := p.unresolved[string(partitionKey)]
	if bytes.Equal(requestID, next.requestID) && bytes.Equal(partitionKey, next.partitionKey) {
		return nil
	}
	return requestID
}

// resolveAllWrites resolves the writes that could otherwise apply after next, if the connection orders
// all its commands. It returns nil or the failure.
func (p *pipeline) resolveAllWrites(next *call) *wire.Result {
	if p.ordersByPartition {
		return nil
	}
	for partitionKey := range p.unresolved {
		if failure := p.resolveWrite([]byte(partitionKey), next); failure != nil {
			return failure
		}
	}
	return nil
}

// resolveWritesBefore resolves the writes that must precede an operation on a partition.
func (p *pipeline) resolveWritesBefore(partitionKey []byte) *wire.Result {
	if failure := p.resolveAllWrites(&call{}); failure != nil {
		return failure
	}
	return p.resolveWrite(partitionKey, &call{})
}

func (p *pipeline) resolveWrite(partitionKey []byte, next *call) *wire.Result {
	requestID := p.findFenceID(partitionKey, next)
	if requestID == nil {
		return nil
	}
	if result := p.executeOperation(&wire.Operation{Type: wire.OpResolve, PartitionKey: partitionKey, RequestId: requestID}); !isResolved(result) {
		return result
	}
	delete(p.unresolved, string(partitionKey))
	return nil
}

// refuseFollowingCalls refuses the unfinished calls of the partitions in abandoned. If the connection
// orders all its commands, it also refuses every call after a write that has failed in this way.
func (p *pipeline) refuseFollowingCalls(calls []call, abandoned map[string]*wire.Result) {
	for index := range calls {
		skipped := &calls[index]
		cause := abandoned[string(skipped.partitionKey)]
		if cause != nil && skipped.reply == nil {
			skipped.reply = p.refuseAfter(cause)
		}
		if cause != nil && skipped.isWrite() && !p.ordersByPartition {
			p.refuseCalls(calls[index:], cause)
			return
		}
	}
}

// refuseCalls refuses every unfinished call.
func (p *pipeline) refuseCalls(calls []call, cause *wire.Result) {
	for index := range calls {
		if calls[index].reply == nil {
			calls[index].reply = p.refuseAfter(cause)
		}
	}
}

// refuseAfter returns the reply of a command that cannot run because an earlier one has failed with cause.
func (p *pipeline) refuseAfter(cause *wire.Result) []byte {
	code := wire.CodeUnavailable
	if cause.Code == wire.CodeOverloaded {
		code = cause.Code
	}
	p.server.stats.countFailure(code, 1)
	return encodeFailure(wire.NewRefusal(code, cause.RetryAfter(),
		"an earlier command of this connection has failed or is unresolved: "+cause.GetDetail().GetMessage()))
}
