package replica

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// trimInterval lets compactions free the space of one hour before the next one goes, and consumers finish on a full disk.
const trimInterval = 15 * time.Second

// proposeFeedCommand copies the feeds of the cluster's configuration into the shard, or deletes old changes to free space. It
// reports whether it has proposed either.
func (r *Replica) proposeFeedCommand(current *Leadership) bool {
	state, settings := r.GetState(), r.host.ClusterState().GetConfig().GetFeeds()
	isFeedCommand := func(own *proposal) bool { return own.command.IsFeedCommand() }
	if settings == nil && state.Feeds == nil || r.ShardID == wire.MetadataShardID || !wire.RuleChangeFeed.IsActive(state.EntryVersion) ||
		slices.ContainsFunc(r.proposals.inFlight, isFeedCommand) {
		return false
	}
	if settings.GetRevision() > state.Feeds.GetRevision() {
		r.propose(current, &proposal{command: &wire.Command{Feeds: settings}})
		return true
	}
	pressure := r.getSpacePressure(current)
	r.leading.changeSamples.addSample(r.now, state.LastChangeVersion)
	trim := selectTrim(state, r.leading.changeSamples, r.now, pressure)
	// Puts are refused meanwhile, and such a trim leaves every consumer that keeps up its changes.
	isUrgent := pressure >= health.SpaceFull && trim.GetLastExpiredChangeVersion() != 0
	switch {
	case trim == nil && pressure < health.SpaceLow:
		r.leading.trimAt = 0
	case trim == nil:
		// A disk that alternates between low and full must not restart the interval.
	case r.leading.trimAt == 0 && !isUrgent:
		r.leading.trimAt = r.now + trimInterval
	case r.now >= r.leading.trimAt || isUrgent:
		r.leading.trimAt = 0
		r.logger.Warn("deleting changes early to free disk space", "first_kept_hour", trim.FirstKeptChangeHour,
			"last_expired_version", trim.LastExpiredChangeVersion)
		r.propose(current, &proposal{command: trim})
		return true
	}
	return false
}

// getSpacePressure returns health.SpaceFull if full disks refuse the shard's puts, and otherwise health.SpaceLow if any voter is
// short of space.
func (r *Replica) getSpacePressure(current *Leadership) health.SpaceLevel {
	own := r.host.GetHealth().Space
	hasSpace := func(state *peer.State) bool { return state.Health.Space < health.SpaceFull }
	isLow := func(voter RemoteVoter) bool {
		state := voter.Peer.GetState()
		return state.IsLive && state.Health.Space >= health.SpaceLow
	}
	switch {
	case current.HasLiveQuorum() && !current.HasQuorumOf(own < health.SpaceFull, hasSpace):
		return health.SpaceFull
	case own >= health.SpaceLow || slices.ContainsFunc(current.Voters, isLow):
		return health.SpaceLow
	}
	return health.SpaceAmple
}
