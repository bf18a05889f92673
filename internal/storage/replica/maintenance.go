package replica

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/wire"
)

// timeAdvanceInterval bounds how far an idle shard's replicated time lags, which delays the
// removal of expired rows and request records.
const timeAdvanceInterval = 10 * time.Minute

// reclamationTimeAdvanceInterval replaces timeAdvanceInterval, because rows and request records expire
// only by replicated time, and a full disk refuses the puts that would advance it.
const reclamationTimeAdvanceInterval = 5 * time.Second

// expiryTimeAdvanceInterval replaces both while an expiry request is due, so that the sweep precedes the next call.
const expiryTimeAdvanceInterval = time.Second

// proposeMaintenance proposes a command without requests if the shard needs one. Every command advances
// the time and the entry version, so a shard with writes in flight does not.
func (r *Replica) proposeMaintenance(current *Leadership) {
	if r.proposeDrop(current) || r.proposeFeedCommand(current) {
		return
	}
	state := r.GetState()
	if len(state.RecordMigrationCursor) > 0 && r.host.GetHealth().Space < health.SpaceFull {
		r.scheduleTick(activeTickInterval)
		isMigrating := slices.ContainsFunc(r.proposals.inFlight, func(own *proposal) bool { return own.command.MigrateRecords })
		if !isMigrating && !r.host.GetHealth().IsCongested {
			r.propose(current, &proposal{command: &wire.Command{MigrateRecords: true}})
			return
		}
	}
	isTimeOutdated := current.GetTimeMs(r.config.Peers.ReadClock()) > state.TimeMs+uint64(r.getTimeAdvanceInterval(current).Milliseconds())
	if len(r.proposals.inFlight) == 0 && (isTimeOutdated || r.selectEntryVersion() > state.EntryVersion) {
		r.propose(current, &proposal{command: &wire.Command{}})
	}
}

// getTimeAdvanceInterval bounds how far the replicated time of an idle shard lags.
func (r *Replica) getTimeAdvanceInterval(current *Leadership) time.Duration {
	if r.GetShard().IsExpiryWaitingForTime(current.GetTimeMs(r.config.Peers.ReadClock())) {
		return expiryTimeAdvanceInterval
	}
	for _, voter := range current.Voters {
		if state := voter.Peer.GetState(); state.IsLive && state.Health.Space >= health.SpaceFull {
			return reclamationTimeAdvanceInterval
		}
	}
	if r.host.IsReclaimingSpace() {
		return reclamationTimeAdvanceInterval
	}
	return timeAdvanceInterval
}
