package invalidation

import (
	"time"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

// updateGrants proposes the configuration's grants, which may be nil, to each shard that the node leads and that has others.
func (s *Service) updateGrants(grants *wire.CacheGrants) {
	for _, member := range s.config.Replicas.GetTable().ByHash {
		current, state := member.GetLeadership(), member.GetState()
		if current == nil || member.ShardID == wire.MetadataShardID || !wire.RuleCacheGrants.IsActive(state.GetEntryVersion()) ||
			grants.GetRevision() <= state.CacheGrants.GetRevision() {
			continue
		}
		isWithdrawal := !grants.Covers(state.CacheGrants)
		// A grant before the log works, as during an upgrade, would only get writes refused.
		if !isWithdrawal && (state.CacheGrants.Covers(grants) || s.GetPosition() == nil) || !s.host.CanAppend() {
			continue
		}
		if _, isRunning := s.grantChanges.LoadOrStore(member.ShardID, true); isRunning {
			continue
		}
		write := &replica.Write{
			Request:  &wire.Request{CacheChange: &wire.CacheChange{Term: current.Term, Grants: grants}},
			Deadline: time.Now().Add(2 * maxInvalidationWait),
			Finish:   func([]*wire.Result) { s.grantChanges.Delete(member.ShardID) },
		}
		if isWithdrawal {
			// Under the mark no fill follows the invalidation.
			s.submitMarked(member, write, changeSet{keys: []cachelog.Key{cachelog.ShardKey}})
		} else {
			member.SubmitWrite(write)
		}
	}
}
