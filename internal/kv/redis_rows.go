package kv

import (
	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// redisRows shows one partition to a Redis program. It reads from step.batch if that is set, from the
// caches alone if isCacheOnly is, and otherwise from the view's iterator.
type redisRows struct {
	view        *view
	shard       *Shard
	target      partition
	step        readStep
	isCacheOnly bool
	// nowMs is the time by which a row that replicated time has not expired sets needsLog, or 0.
	nowMs uint64
	// meter is charged for every access, but for no dead row. Once it is exceeded, the program sees no rows and writes none.
	meter *wire.WorkMeter
	// Only rows that the program has put have a version above startVersion.
	startVersion uint64
	// lastLarge is the row that the latest access has got, if that is large. Its value is valid until the next access, so
	// consecutive reads of one row load it and cost its length only once.
	lastLarge largeRow
	// unexpiringKeys has the next result of TakeUnexpiringKeys.
	unexpiringKeys rediscmd.UnexpiringKeys

	// Each of these voids the program's outcome.
	err                    error
	hasCacheMiss, needsLog bool

	// skippedBytes is the cost of dead rows, which differs between replicas.
	skippedBytes int
	// expiresAtMs is ReadCall.ExpiresAtMs.
	expiresAtMs uint64
	// rowFingerprint covers the version and liveness of every row that was seen.
	rowFingerprint uint64
	hasAbsentRow   bool
}

// minLargeRowBytes is a rule of wire.EntryVersion4.
const minLargeRowBytes = 256 << 10

type largeRow struct {
	namespaceID uint32
	sortKey     string
	row         layout.Row
}

func (r *redisRows) isVoid() bool {
	return r.err != nil || r.hasCacheMiss || r.needsLog || r.meter.IsExceeded()
}

// GetWorkMeter makes a rediscmd.Machine charge its own work too.
func (r *redisRows) GetWorkMeter() *wire.WorkMeter {
	return r.meter
}

// GetReplicatedTimeMs returns, for a read outside the log, the time that its node would propose.
func (r *redisRows) GetReplicatedTimeMs() uint64 {
	return max(r.step.state.TimeMs, r.nowMs)
}

// observeRow accounts for stored and reports whether it is live.
func (r *redisRows) observeRow(stored layout.Row) bool {
	isLive := stored.IsLive(r.step.state.TimeMs)
	if isLive {
		r.needsLog = r.needsLog || stored.IsExpired(r.nowMs)
		r.expiresAtMs = SelectEarlierExpiry(r.expiresAtMs, stored.ExpiresAtMs)
	} else {
		r.hasAbsentRow = true
		r.skippedBytes += len(stored.Value)
	}
	r.rowFingerprint = wire.MixRowFingerprint(r.rowFingerprint, stored.Version, isLive)
	return isLive
}

func (r *redisRows) Get(sortKey []byte) (rediscmd.Row, bool) {
	return r.getRow(r.target, sortKey)
}

func (r *redisRows) getRow(target partition, sortKey []byte) (rediscmd.Row, bool) {
	if r.isVoid() {
		return rediscmd.Row{}, false
	}
	if last := &r.lastLarge; last.row.Version != 0 && last.namespaceID == target.namespaceID && last.sortKey == string(sortKey) {
		return r.convertRow(last.row), r.observeRow(last.row) && r.chargeRead(sortKey, layout.Row{})
	}
	r.lastLarge = largeRow{}
	stored, isKnown := r.findKnownRow(target.namespaceID, sortKey)
	if !isKnown {
		stored = r.fetchRow(target, sortKey)
	}
	// A batch resolves the rows that it returns.
	if stored.Version != 0 && r.step.batch == nil && r.shard.mayHaveHashHeaders(target.namespaceID) {
		r.view.redis.keyBuffer = target.appendRowKey(r.view.redis.keyBuffer[:0], nil)
		stored = r.view.auxiliary.resolveRow(r.view.redis.keyBuffer, sortKey, stored)
		r.hasCacheMiss = r.hasCacheMiss || r.view.auxiliary.hasCacheMiss
	}
	if !r.observeRow(stored) {
		stored = layout.Row{}
	}
	if call := r.step.call; call != nil && call.Recorder != nil {
		call.Recorder.recordRow(sortKey, stored, target.namespaceID != r.target.namespaceID)
	}
	if !r.chargeRead(sortKey, stored) || stored.Version == 0 {
		return rediscmd.Row{}, false
	}
	if len(stored.Value) >= minLargeRowBytes {
		r.lastLarge = largeRow{target.namespaceID, string(sortKey), stored}
	}
	return r.convertRow(stored), true
}

func (r *redisRows) fetchRow(target partition, sortKey []byte) (stored layout.Row) {
	// The view's keyBuffer holds the key of the request record meanwhile.
	key := target.appendRowKey(r.view.redis.keyBuffer[:0], sortKey)
	r.view.redis.keyBuffer = key
	switch {
	case r.step.batch != nil:
		stored, r.err = r.step.batch.getRow(key)
	case r.isCacheOnly:
		var found bool
		stored, _, found = r.shard.cache.GetRow(key, &r.view.cacheBuffers)
		r.hasCacheMiss = !found
	default:
		if stored, r.err = r.view.getRow(key); r.err == nil {
			r.shard.cache.FillRow(key, stored, r.step.cacheEpoch, &r.view.cacheBuffers)
		}
	}
	return stored
}

func (r *redisRows) GetEntryVersion() uint32 {
	return r.step.state.EntryVersion
}

// marksHashExpiry is false under wire.EntryVersion1, in which every expiry time counts as the hash's.
func (r *redisRows) marksHashExpiry() bool {
	return wire.RuleHashExpiryMark.IsActive(r.GetEntryVersion())
}

func (r *redisRows) convertRow(stored layout.Row) rediscmd.Row {
	isHashExpiry := stored.IsHashExpiry || stored.ExpiresAtMs != 0 && !r.marksHashExpiry()
	return rediscmd.Row{Value: stored.Value, ExpiresAtMs: stored.ExpiresAtMs, IsHashExpiry: isHashExpiry}
}

// Scan cannot stop after some number of deleted or expired keys, as a scan page does: replicas hold
// different ones, and a write must have the same result on all of them. It relies on dead ranges instead.
func (r *redisRows) Scan(prefix, start []byte, visit func(sortKey []byte, row rediscmd.Row) bool) {
	if r.lastLarge = (largeRow{}); r.isVoid() || !r.meter.ChargeRead(len(r.target.key)+len(start)) {
		return
	}
	lower := r.target.encodeRowKey(prefix)
	keys := cache.Scan{Prefix: lower[:len(lower)-len(prefix)], Lower: lower, Upper: layout.GetPrefixEnd(lower)}
	if len(start) > len(prefix) {
		keys.Lower = r.target.encodeRowKey(start)
	}
	if r.isCacheOnly {
		r.scanCachedRows(keys, visit)
	} else {
		r.scanStoredRows(keys, visit)
	}
}

// chargeRead counts the read of a row that is live, or else the zero value. It reports whether the program may go on.
func (r *redisRows) chargeRead(sortKey []byte, live layout.Row) bool {
	sizeBytes := len(r.target.key) + len(sortKey)
	// The program's own values are in memory, so a run of APPEND on one string costs its length only once.
	if live.Version <= r.startVersion {
		sizeBytes += len(live.Value)
	}
	return r.meter.ChargeRead(sizeBytes)
}

func (r *redisRows) scanCachedRows(keys cache.Scan, visit func(sortKey []byte, row rediscmd.Row) bool) {
	r.hasCacheMiss = r.step.cacheEpoch%2 == 1 || r.view.auxiliary.scanCachedRows(keys, func(cursor cache.Cursor) error {
		for {
			sortKey, cached, err := cursor.ReadNextRow()
			cached = r.view.auxiliary.resolveRow(keys.Prefix, sortKey, cached)
			if cached.Version == 0 || r.observeRow(cached) && (!r.chargeRead(sortKey, cached) || !visit(sortKey, r.convertRow(cached))) {
				return err
			}
		}
	}) != nil
	r.step.recordsScans = r.hasCacheMiss
}

func (r *redisRows) scanStoredRows(keys cache.Scan, visit func(sortKey []byte, row rediscmd.Row) bool) {
	scanner, err := r.view.startScan(r.shard, r.step, scanRange{lower: keys.Lower, upper: keys.Upper, maxKeyCount: unlimitedKeyCount})
	if r.err = err; err != nil {
		return
	}
	defer scanner.stop()
	var recorder scanRecorder
	if r.step.recordsScans {
		recorder.rows = r.view.scratch.Reset()
	}
	liveCount := 0
	for {
		var position cursorPosition
		if position, r.err = recorder.advanceScanner(scanner, keys.Prefix); r.isVoid() || position.state != cursorAtRow {
			break
		}
		if !r.observeRow(position.row) {
			continue
		}
		liveCount++
		if !r.chargeRead(position.key, position.row) || !visit(position.key, r.convertRow(position.row)) {
			break
		}
	}
	if recorder.rows != nil && !r.isVoid() {
		r.shard.cache.FillPartition(recorder.buildRange(r.target, keys, wire.DefaultScanLimit), r.step.cacheEpoch)
	}
	r.skippedBytes += max(scanner.countSteps()-liveCount, 0) * skippedKeyBytes
}

func (r *redisRows) Put(sortKey []byte, updated rediscmd.Row) {
	stored := layout.Row{Value: updated.Value, ExpiresAtMs: updated.ExpiresAtMs, IsHashExpiry: updated.IsHashExpiry && r.marksHashExpiry()}
	r.setRow(r.target, sortKey, stored)
}

func (r *redisRows) Delete(sortKey []byte) { r.deleteRow(r.target, sortKey) }

// DeletePrefix charges nothing for the key's hash header, since replicas differ in the expired ones.
func (r *redisRows) DeletePrefix(prefix []byte) {
	r.deletePrefix(r.target, prefix)
	if key, header := r.findHashHeader(prefix); header.Version != 0 {
		r.view.pendingRows.setRow(key, layout.Row{})
	}
}

// setRow charges only the growth of a value that the program has put before, since the earlier one is never committed.
func (r *redisRows) setRow(target partition, sortKey []byte, stored layout.Row) {
	if key := r.chargeRowKey(target, sortKey); key != nil {
		r.noteExpiry(key, stored.ExpiresAtMs)
		replaced := r.step.batch.putRow(key, stored)
		r.meter.ChargeBytes(max(len(stored.Value)-len(replaced.Value), 0))
	}
}

func (r *redisRows) deleteRow(target partition, sortKey []byte) {
	if key := r.chargeRowKey(target, sortKey); key != nil {
		r.step.batch.deleteRow(key)
	}
}

func (r *redisRows) deletePrefix(target partition, prefix []byte) {
	if key := r.chargeRowKey(target, prefix); key != nil {
		r.step.batch.deletePrefix(key)
	}
}

// chargeRowKey counts a write, and returns its row key, or nil past the limit.
func (r *redisRows) chargeRowKey(target partition, sortKey []byte) []byte {
	if r.lastLarge = (largeRow{}); !r.meter.ChargeWrite(len(target.key) + len(sortKey)) {
		return nil
	}
	return target.encodeRowKey(sortKey)
}
