package kv

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// editFeeds replaces state.Feeds with a shallow copy and returns that, because published states share the original.
func (b *Batch) editFeeds() *wire.ShardFeeds {
	feeds := b.state.Feeds
	b.state.Feeds = &wire.ShardFeeds{
		Revision: feeds.GetRevision(), Feeds: feeds.GetFeeds(), Hours: feeds.GetHours(), ExpiredVersion: feeds.GetExpiredVersion(),
		HistoryStartVersion: feeds.GetHistoryStartVersion(), PurgeVersion: feeds.GetPurgeVersion(),
	}
	return b.state.Feeds
}

// applyFeedSettings starts and ends feeds. A new leader may have an older configuration than its predecessor had.
func (b *Batch) applyFeedSettings(settings *wire.FeedSettings) {
	previous := b.state.Feeds
	if settings.GetRevision() <= previous.GetRevision() {
		return
	}
	// No cursor from before this entry has the new version.
	b.state.LastVersion++
	next := b.editFeeds()
	next.Revision = settings.Revision
	next.Feeds = nil
	for _, id := range settings.NamespaceIds {
		feed := previous.FindFeed(id)
		if feed == nil {
			feed = &wire.ShardFeed{NamespaceId: id, StartVersion: b.state.LastVersion}
		}
		next.Feeds = append(next.Feeds, feed)
	}
}

// raiseLastVersion is for a shard that may lack writes which were once acknowledged, or have others in their place. Their
// versions are unknown, so every earlier cursor becomes invalid.
func (b *Batch) raiseLastVersion(version uint64) {
	if version <= b.state.LastVersion {
		return
	}
	if b.state.LastVersion = version; b.state.Feeds != nil {
		b.editFeeds().HistoryStartVersion = version
	}
}

// ListChangeHours returns the hours of the change table that the shard retains, each with its version and size.
func ListChangeHours(state *wire.ShardState) []*wire.ChangeHour {
	hours := slices.Clone(state.Feeds.GetHours())
	if last := len(hours) - 1; last >= 0 {
		hours[last] = &wire.ChangeHour{Hour: hours[last].Hour, LastVersion: state.LastChangeVersion, SizeBytes: state.ChangeHourBytes}
	}
	return hours
}

// enterChangeHour returns the hour of the next change record.
func (b *Batch) enterChangeHour() uint32 {
	// Only the watermark of a restored backup can be ahead of the shard's time.
	hour, hours := getHour(max(b.state.TimeMs, b.state.RequestWatermarkMs)), b.state.Feeds.Hours
	if len(hours) == 0 || hours[len(hours)-1].Hour != hour {
		hours = append(ListChangeHours(b.state), &wire.ChangeHour{Hour: hour})
		b.editFeeds().Hours = hours
		b.state.ChangeHourBytes = 0
	}
	return hour
}

// expireChanges makes the records of the hours below firstKeptHour absent, and reports whether there were any.
func (b *Batch) expireChanges(firstKeptHour uint32) bool {
	if hours := b.state.Feeds.GetHours(); len(hours) == 0 || hours[0].Hour >= firstKeptHour {
		return false
	}
	hours := ListChangeHours(b.state)
	feeds := b.editFeeds()
	for ; len(hours) > 0 && hours[0].Hour < firstKeptHour; hours = hours[1:] {
		feeds.ExpiredVersion = hours[0].LastVersion
		feeds.Hours = feeds.Hours[1:]
	}
	if len(hours) == 0 {
		b.state.ChangeHourBytes = 0
	}
	return true
}

// trimChanges expires changes before the watermark would.
func (b *Batch) trimChanges(firstKeptHour uint32) {
	if b.expireChanges(firstKeptHour) {
		b.firstKeptChangeHour = max(b.firstKeptChangeHour, firstKeptHour)
	}
}

// trimChangesThrough is trimChanges for the changes up to version, which may be inside an hour.
func (b *Batch) trimChangesThrough(version uint64) {
	if version <= b.state.Feeds.GetExpiredVersion() {
		return
	}
	for _, hour := range ListChangeHours(b.state) {
		if hour.LastVersion <= version {
			b.trimChanges(hour.Hour + 1)
		}
	}
	hours := ListChangeHours(b.state)
	if len(hours) == 0 || version <= b.state.Feeds.ExpiredVersion {
		return
	}
	// The remaining size is an estimate, which assumes that the versions are spread evenly over the bytes.
	feeds, oldest := b.editFeeds(), hours[0]
	high, low := bits.Mul64(oldest.SizeBytes, oldest.LastVersion-version)
	sizeBytes, _ := bits.Div64(high, low, oldest.LastVersion-min(GetOldestChangeCursorVersion(feeds), version))
	if len(hours) == 1 {
		b.state.ChangeHourBytes = sizeBytes
	} else {
		feeds.Hours = slices.Clone(feeds.Hours)
		feeds.Hours[0] = &wire.ChangeHour{Hour: oldest.Hour, LastVersion: oldest.LastVersion, SizeBytes: sizeBytes}
	}
	feeds.ExpiredVersion = version
	b.trimsChangesWithinHour = true
}

// GetOldestChangeCursorVersion returns a version below every change that a consumer can read.
func GetOldestChangeCursorVersion(feeds *wire.ShardFeeds) uint64 {
	var startVersion uint64
	for index, feed := range feeds.GetFeeds() {
		if index == 0 || feed.StartVersion < startVersion {
			startVersion = feed.StartVersion
		}
	}
	return max(startVersion, feeds.GetExpiredVersion(), feeds.GetHistoryStartVersion())
}

// writeTrimWithinHour writes a range tombstone for each bucket and feed, because finding those with a record would read the disk.
// The records of a feed that has been disabled stay until their hour ends.
func (b *Batch) writeTrimWithinHour(batch *pebble.Batch) (err error) {
	feeds, hashRange := b.state.Feeds, b.state.Shard.HashRange
	if !b.trimsChangesWithinHour || len(feeds.Hours) == 0 {
		return nil
	}
	var lower, upper []byte
	for bucket := hashRange.First / wire.BucketSize; bucket <= hashRange.Last/wire.BucketSize; bucket++ {
		position := getBucketPosition(bucket*wire.BucketSize, hashRange)
		for _, feed := range feeds.Feeds {
			lower = appendChangeKey(lower[:0], feeds.Hours[0].Hour, position, feed.NamespaceId, 0)
			upper = appendChangeKey(upper[:0], feeds.Hours[0].Hour, position, feed.NamespaceId, feeds.ExpiredVersion+1)
			err = errors.Join(err, batch.DeleteRange(lower, upper, nil))
		}
	}
	return err
}

// writeChangeTrim must precede the batch's own records, which can be in the last of the trimmed hours.
func (b *Batch) writeChangeTrim(batch *pebble.Batch) error {
	if err := b.writeTrimWithinHour(batch); err != nil || b.firstKeptChangeHour == 0 {
		return err
	}
	return b.deleteHours(batch, func(current segment) bool {
		return current.table == tableChanges && current.hour < b.firstKeptChangeHour
	})
}

// halveChangeSizes precedes a split, after which the sizes are estimates.
func (b *Batch) halveChangeSizes() {
	if b.state.Feeds == nil {
		return
	}
	b.state.Feeds = b.state.Feeds.CloneVT()
	b.state.ChangeHourBytes /= 2
	for _, hour := range b.state.Feeds.Hours {
		hour.SizeBytes /= 2
	}
}

// isExpiredChange reports whether key is that of an absent change. A replica keeps one until the watermark passes its hour
// if it has applied the change and its trim in one batch.
func isExpiredChange(state *wire.ShardState, key []byte) bool {
	if key[0] != tableChanges {
		return false
	}
	version, _, err := decodeChangeKey(key)
	return err == nil && version <= state.Feeds.GetExpiredVersion()
}
