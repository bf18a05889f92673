package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

const entryVersionRetryAfter = 250 * time.Millisecond

// An entryVersionGate refuses the operations of one request that their shard's entry version does not have.
// It also refuses the later operations on the same partition, which would otherwise apply before the retry.
// Its keys are routing hashes. A collision only refuses one more operation.
type entryVersionGate map[uint64]*wire.Result

// checkOperation returns nil or a retryable refusal. No later command of the shard has a lower version than its applied state.
func (g *entryVersionGate) checkOperation(
	member *replica.Replica, request *wire.Request, operation *wire.Operation, hash uint64,
) *wire.Result {
	shardVersion := max(member.GetState().GetEntryVersion(), wire.EntryVersion1)
	if refusal := (*g)[hash]; refusal != nil || shardVersion == wire.MaxEntryVersion {
		return refusal
	}
	requiredVersion := kv.GetRequiredEntryVersion(operation)
	if request.ShardKey != nil {
		requiredVersion = max(requiredVersion, wire.RuleShardKeys.GetEntryVersion())
	}
	if requiredVersion <= shardVersion {
		return nil
	}
	refusal := member.BuildNotLeader()
	if member.GetLeadership() != nil {
		refusal = wire.NewEntryVersionRefusal(entryVersionRetryAfter, requiredVersion, shardVersion)
	}
	if *g == nil {
		*g = make(entryVersionGate)
	}
	(*g)[hash] = refusal
	return refusal
}
