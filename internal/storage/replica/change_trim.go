package replica

import (
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxChangeTableBytes is the size of a shard's changes above which it deletes its oldest hour.
	maxChangeTableBytes = 8 << 30
	// minTrimmedBytes is the size below which changes are not worth their consumers' new export.
	minTrimmedBytes = 64 << 10
	// changeGracePeriod is how long a change stays in any case, unless the disks are full.
	changeGracePeriod = 10 * time.Minute
	// fullDiskGracePeriod replaces it while they are, as long as deleting older changes helps. A continuous backup reads every 10 s.
	fullDiskGracePeriod  = 30 * time.Second
	changeSampleInterval = 5 * time.Second
	hourMs               = uint64(time.Hour / time.Millisecond)
)

// changeSamples has a leader's last change version at some times, the oldest first. It reaches back just past changeGracePeriod.
type changeSamples []changeSample

type changeSample struct {
	uptime  time.Duration
	version uint64
}

func (s *changeSamples) addSample(now time.Duration, version uint64) {
	if len(*s) == 0 || now >= (*s)[len(*s)-1].uptime+changeSampleInterval {
		*s = append(*s, changeSample{now, version})
	}
	for len(*s) > 1 && (*s)[1].uptime+changeGracePeriod <= now {
		*s = (*s)[1:]
	}
}

// findVersion returns a version up to which the changes were committed by uptime, or 0.
func (s changeSamples) findVersion(uptime time.Duration) (version uint64) {
	for _, sample := range s {
		if sample.uptime <= uptime {
			version = sample.version
		}
	}
	return version
}

// selectTrim returns a command that deletes the oldest changes if they must go, and otherwise nil.
func selectTrim(state *wire.ShardState, samples changeSamples, now time.Duration, pressure health.SpaceLevel) *wire.Command {
	hours := kv.ListChangeHours(state)
	var sizeBytes uint64
	for _, hour := range hours {
		sizeBytes += hour.SizeBytes
	}
	if sizeBytes < minTrimmedBytes {
		return nil
	}
	oldestHour := &wire.Command{FirstKeptChangeHour: hours[0].Hour + 1}
	isFinished := uint64(oldestHour.FirstKeptChangeHour)*hourMs+uint64(changeGracePeriod.Milliseconds()) <= state.TimeMs
	gracePeriod := changeGracePeriod
	if pressure >= health.SpaceFull {
		gracePeriod = fullDiskGracePeriod
	}
	// Compactions rewrite what is left of the hour, so at least as much must go.
	version, oldestVersion := samples.findVersion(now-gracePeriod), kv.GetOldestChangeCursorVersion(state.Feeds)
	freesHalf := version > oldestVersion && version-oldestVersion >= state.LastChangeVersion-version
	switch {
	case isFinished && (pressure >= health.SpaceLow || sizeBytes > maxChangeTableBytes):
		return oldestHour
	case pressure >= health.SpaceLow && freesHalf:
		return &wire.Command{LastExpiredChangeVersion: version}
	case pressure >= health.SpaceFull:
		return oldestHour
	}
	return nil
}
