package resp

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/wire"
)

// isResolved reports whether the result of a resolve, or of a retry, makes the write's outcome final.
func isResolved(requestID []byte, result *wire.Result) bool {
	if shardTimeMs := result.GetDetail().GetShardTimeMs(); result.Code == wire.CodeInvalidArgument && shardTimeMs != 0 {
		// The ID is from the future, and remains invalid for longer than any request lasts.
		return wire.ParseRequestID(requestID).TimeMs > shardTimeMs+uint64((wire.MaxRequestIDClockSkew+wire.MaxTimeout).Milliseconds())
	}
	return result.Code == wire.CodeOK || result.Code == wire.CodeRequestIDExpired
}

// findFenceID returns the ID of the partition's unresolved write, or nil if there is none or if next
// retries it, which settles the outcome by itself.
func (p *pipeline) findFenceID(partitionKey []byte, next *call) []byte {
	requestID := p.unresolved.requestIDs[string(partitionKey)]
	if bytes.Equal(requestID, next.requestID) && bytes.Equal(partitionKey, next.partitionKey) {
		return nil
	}
	return requestID
}

// resolveAllWrites resolves the writes that could otherwise apply after next, if the connection orders
// all its commands, and those past a limit. It returns nil, or the failure that next would overtake.
func (p *pipeline) resolveAllWrites(next *call) *wire.Result {
	if p.refusals.isActive() && p.refusals.set.all != nil {
		return p.refusals.set.all
	}
	for p.unresolved.memory.isOverLimit(len(p.unresolved.requestIDs)) {
		if failure := p.resolveManyWrites(p.unresolved); failure != nil {
			return failure
		}
	}
	if p.ordersByPartition {
		return nil
	}
	// A prepared batch leaves many, and next retries none of those.
	for len(p.unresolved.requestIDs) > 1 && next.requestID == nil {
		if failure := p.resolveManyWrites(p.unresolved); failure != nil {
			return failure
		}
	}
	for partitionKey := range p.unresolved.requestIDs {
		if failure := p.resolveWrite([]byte(partitionKey), next); failure != nil {
			return failure
		}
	}
	return nil
}

// resolveWritesBefore resolves the writes that must precede an operation on a partition. It returns nil, or
// the failure that the operation would overtake.
func (p *pipeline) resolveWritesBefore(partitionKey []byte) *wire.Result {
	cause := p.refusals.findCause(partitionKey)
	if cause == nil {
		cause = p.resolveAllWrites(&call{})
	}
	if cause == nil {
		cause = p.resolveWrite(partitionKey, &call{})
	}
	if cause != nil {
		p.refusals.refusePartition(partitionKey, cause)
	}
	return cause
}

func (p *pipeline) resolveWrite(partitionKey []byte, next *call) *wire.Result {
	requestID := p.findFenceID(partitionKey, next)
	if requestID == nil {
		return nil
	}
	if result := p.executeOperation(&wire.Operation{Type: wire.OpResolve, PartitionKey: partitionKey, RequestId: requestID}); !isResolved(requestID, result) {
		return result
	}
	p.unresolved.deleteWrite(partitionKey)
	return nil
}

// resolveManyWrites resolves one round of the writes in sets. It returns a failure if none could be resolved.
func (p *pipeline) resolveManyWrites(sets ...*unresolvedSet) (failure *wire.Result) {
	if refusal := p.prepareToWait(); refusal != nil {
		return refusal
	}
	var operations []*wire.Operation
	var owners []*unresolvedSet
	for _, set := range sets {
		for partitionKey, requestID := range set.requestIDs {
			if len(operations) < maxRoundOperations {
				operations, owners = append(operations, &wire.Operation{Type: wire.OpResolve, PartitionKey: []byte(partitionKey), RequestId: requestID}), append(owners, set)
			}
		}
	}
	results := p.shedder.executeRound(p.server.options.Timeout, operations, nil)
	failure = results[0]
	for index, result := range results {
		if isResolved(operations[index].RequestId, result) {
			owners[index].deleteWrite(operations[index].PartitionKey)
			failure = nil
		}
	}
	return failure
}
