package peer

import (
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/wire"
)

// State is what the last heartbeat said about a peer. It is immutable.
type State struct {
	// Incarnation is the peer's current process. Only a heartbeat response sets it, and heartbeats
	// are sequential, so a delayed message from an earlier process can never set it back.
	Incarnation uint64
	// IsLive means that the peer answers, that each node can send to the other, and that the peer's disk works.
	IsLive    bool
	IsRefused bool
	// isRaftDisconnected means that the peer answers heartbeats, but that the Raft channel gets no connection, or its path
	// drops large packets.
	isRaftDisconnected bool
	// Epoch counts the transitions to live. Messages may have been lost between two epochs.
	Epoch         uint64
	WritePressure string
	// Health is what the peer says of itself, and ReportedCondition what it says of this node.
	Health            health.Status
	ReportedCondition health.Condition
	// Assessment is what this node's monitor says of the peer.
	Assessment health.Assessment
	// PeakRoundTrip is a decaying maximum over the heartbeats that were answered since the peer's last outage.
	PeakRoundTrip time.Duration
	// Link, TypicalLink and ReverseStall are as in health.Peer.
	Link, TypicalLink health.LinkDelay
	ReverseStall      time.Duration
	Clock             Clock
	// MaxEntryVersion is 0 until the peer has answered.
	MaxEntryVersion uint32
	Witness         WitnessSighting
	// acceptsCommitNotices is false for an earlier release.
	acceptsCommitNotices bool
	// LiveAt is the uptime at the last heartbeat that showed the peer live.
	LiveAt time.Duration
}

// computeSilenceTimeout returns the silence after which the peer is no longer live.
func (s *State) computeSilenceTimeout(minTimeout time.Duration, isLocalOverloaded bool) time.Duration {
	return health.ScaleTimeout(minTimeout, s.PeakRoundTrip, s.Health.IsOverloaded || isLocalOverloaded)
}

// GetCondition includes this node's judgement, which the peer may not have heard yet.
func (s *State) GetCondition() health.Condition {
	return max(s.Health.Condition, s.Assessment.ReportedCondition)
}

// decodeHealth returns the sender's status.
func decodeHealth(heartbeat *wire.Heartbeat) health.Status {
	return health.Status{
		Condition: heartbeat.Condition, IsStalled: heartbeat.DiskStalled, Space: decodeSpaceLevel(heartbeat),
		HasWritePressure: heartbeat.WritePressure != "", HasBacklog: heartbeat.CompactionBacklog,
		IsCongested: heartbeat.Congested, IsOverloaded: heartbeat.Overloaded, IsSaturated: heartbeat.Saturated,
		IsDemandSteady:  heartbeat.DemandSteady,
		SlowSyncPercent: heartbeat.SlowSyncPercent, PeakBlockedTime: time.Duration(heartbeat.PeakBlockedMs) * time.Millisecond,
		SyncTime: time.Duration(heartbeat.SyncTimeMs) * time.Millisecond,
	}
}

func decodeSpaceLevel(heartbeat *wire.Heartbeat) health.SpaceLevel {
	switch {
	case heartbeat.DiskExhausted:
		return health.SpaceExhausted
	case heartbeat.DiskCritical:
		return health.SpaceCritical
	case heartbeat.DiskFull:
		return health.SpaceFull
	case heartbeat.DiskLow:
		return health.SpaceLow
	default:
		return health.SpaceAmple
	}
}

// AcceptsEntries reports whether a follower can take a new entry at once. One with a full disk still needs the deletes, and the
// entries before them.
func (s *State) AcceptsEntries() bool {
	return s.Health.Space < health.SpaceCritical && s.WritePressure == ""
}

// WitnessSighting is what this process has seen of a peer's witness. It is in no file, so neither an old
// disk nor an earlier release can falsify it.
type WitnessSighting struct {
	id uint64
	// Every process that has answered a heartbeat, from the one with FirstGeneration to the one with
	// lastGeneration, had the witness with id. Both are 0 if the peer has no witness.
	FirstGeneration, lastGeneration uint64
}

// addProcess takes the first heartbeat of each of the peer's incarnations.
func (s WitnessSighting) addProcess(heartbeat *wire.Heartbeat) WitnessSighting {
	if heartbeat.WitnessId != s.id || heartbeat.WitnessGeneration <= s.lastGeneration {
		s.id, s.FirstGeneration = heartbeat.WitnessId, heartbeat.WitnessGeneration
	}
	s.lastGeneration = heartbeat.WitnessGeneration
	return s
}
