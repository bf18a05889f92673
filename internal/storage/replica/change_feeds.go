package replica

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxChangeTableBytes is the size of a shard's changes above which it deletes its oldest hour.
	maxChangeTableBytes = 8 << 30
	// minTrimmedBytes is the size below which changes are not worth their consumers' new export.
	minTrimmedBytes = 64 << 10
	// changeGracePeriod is how long a finished hour stays in any case, unless the disks are full.
	changeGracePeriod = 10 * time.Minute
	// trimInterval lets compactions free the space of one hour before the next one goes, and consumers finish on a full disk.
	trimInterval = 15 * time.Second
	hourMs       = uint64(time.Hour / time.Millisecond)
)

// proposeFeedCommand copies the feeds of the cluster's configuration into the shard, or deletes old changes to free space. It
// reports whether it has proposed either.
func (r *Replica) proposeFeedCommand(current *Leadership) bool {
	state, settings := r.GetState(), r.host.ClusterState().GetConfig().GetFeeds()
	isFeedCommand := func(own *proposal) bool { return own.command.Feeds != nil || own.command.FirstKeptChangeHour != 0 }
	if settings == nil && state.Feeds == nil || r.ShardID == wire.MetadataShardID || !wire.RuleChangeFeed.IsActive(state.EntryVersion) ||
		slices.ContainsFunc(r.proposals.inFlight, isFeedCommand) {
		return false
	}
	if settings.GetRevision() > state.Feeds.GetRevision() {
		r.propose(current, &proposal{command: &wire.Command{Feeds: settings}})
		return true
	}
	pressure := r.getSpacePressure(current)
	switch hour := selectFirstKeptHour(kv.ListChangeHours(state), state.TimeMs, pressure); {
	case hour == 0 && pressure < health.SpaceLow:
		r.leading.trimAt = 0
	case hour == 0:
		// A disk that alternates between low and full must not restart the interval.
	case r.leading.trimAt == 0:
		r.leading.trimAt = r.now + trimInterval
	case r.now >= r.leading.trimAt:
		r.leading.trimAt = 0
		r.logger.Warn("deleting changes early to free disk space", "first_kept_hour", time.UnixMilli(int64(uint64(hour)*hourMs)).UTC())
		r.propose(current, &proposal{command: &wire.Command{FirstKeptChangeHour: hour}})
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

// selectFirstKeptHour returns the hour after the oldest of hours if that must go, and otherwise 0.
func selectFirstKeptHour(hours []*wire.ChangeHour, timeMs uint64, pressure health.SpaceLevel) uint32 {
	var sizeBytes uint64
	for _, hour := range hours {
		sizeBytes += hour.SizeBytes
	}
	if sizeBytes < minTrimmedBytes {
		return 0
	}
	nextHour := hours[0].Hour + 1
	isFinished := uint64(nextHour)*hourMs+uint64(changeGracePeriod.Milliseconds()) <= timeMs
	if pressure >= health.SpaceFull || isFinished && (pressure >= health.SpaceLow || sizeBytes > maxChangeTableBytes) {
		return nextHour
	}
	return 0
}
