package replica

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// versionSampleInterval selects the entries that the replicas of a busy shard all report, although their reports are of different moments.
const versionSampleInterval = 1024

// versionSamples are a replica's counter of key versions after some entries. They are never taken from a state, whose counter
// can include part of the next entry.
type versionSamples struct {
	// periodic has the last two multiples of versionSampleInterval.
	periodic [2]versionSample
	latest   versionSample
}

// A versionSample with index 0 is absent.
type versionSample struct {
	index, term, lastVersion uint64
}

// addSample takes the state of a batch after an entry. An earlier entry version could make a rebuilt replica diverge again.
func (s *versionSamples) addSample(state *wire.ShardState) {
	if !wire.RuleReproducibleVersions.IsActive(state.EntryVersion) {
		return
	}
	s.latest = versionSample{state.AppliedIndex, state.AppliedTerm, state.LastVersion}
	if state.AppliedIndex%versionSampleInterval == 0 {
		s.periodic = [2]versionSample{s.periodic[1], s.latest}
	}
}

func (s *versionSamples) listSamples() (samples []*wire.VersionSample) {
	for _, sample := range slices.Compact([]versionSample{s.periodic[0], s.periodic[1], s.latest}) {
		if sample.index != 0 {
			samples = append(samples, &wire.VersionSample{Index: sample.index, Term: sample.term, LastVersion: sample.lastVersion})
		}
	}
	return samples
}

// IsCorruptLeader reports whether the replica leads although its data is known to be wrong. The metadata shard is exempt,
// because the controller that moves the leadership needs it.
func (p *publishedState) IsCorruptLeader() bool {
	return p.GetState().GetIsCorrupt() && p.GetLeadership() != nil && p.ShardID != wire.MetadataShardID
}

// markCorrupt ends the replica's service to clients, and makes the store save its rows before it deletes them. It
// keeps voting and can lead, because the shard may need its log until it is rebuilt.
func (r *Replica) markCorrupt(replicaID uint64) *wire.AdminResponse {
	if replicaID != r.ID {
		return wire.NewAdminFailure(wire.CodeNotFound, "shard_id=%d has replica_id=%d here, expected %d", r.ShardID, r.ID, replicaID)
	}
	if r.GetShard() == nil {
		return wire.NewAdminFailure(wire.CodeConditionFailed, "replica_id=%d has no data", r.ID)
	}
	if err := r.GetShard().MarkCorrupt(); err != nil {
		r.config.Scope.Fail(err)
		return wire.NewAdminFailure(wire.CodeOutcomeUnknown, "mark replica_id=%d of shard_id=%d: %v", r.ID, r.ShardID, err)
	}
	r.publishReport()
	return &wire.AdminResponse{}
}
