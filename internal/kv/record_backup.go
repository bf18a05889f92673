package kv

import (
	"bytes"
	"cmp"
	"math"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/wire"
)

// readBackupRecord returns the entry of the record at key, or nil if hashRange needs none.
func (r recordReader) readBackupRecord(key []byte, decoded dataKey, value []byte, hashRange *wire.HashRange) (*wire.BackupRecord, error) {
	isKeyedShard, isLegacy := wire.RuleKeyedRecords.IsActive(r.state.EntryVersion), !decoded.segment.isKeyed()
	if isLegacy && (decoded.isSharedResult() || !hashRange.Contains(wire.HashKey(decoded.suffix)) ||
		isKeyedShard && isSupersededLegacyKey(key, decoded, r.state)) {
		return nil, nil
	}
	stored, err := r.decodeWithSharedResult(key, value)
	switch {
	case err != nil || stored.isExpired(r.state.TimeMs):
		return nil, err
	case !isKeyedShard:
		return r.readLegacyBackupRecord(key, decoded, stored)
	case !isLegacy:
		err = r.completeKeyedRecord(key, stored)
		return r.newKeyedBackupRecord(decoded, stored, hashRange), err
	}
	address, err := r.parseLegacyKey(key)
	if err == nil {
		err = r.convertRecord(key, stored, &address)
	}
	if err != nil {
		return nil, err
	}
	if decoded, err = decodeDataKey(address.key); err != nil {
		return nil, engine.MarkCorruption(err)
	}
	return r.newKeyedBackupRecord(decoded, stored, hashRange), nil
}

func (r recordReader) readLegacyBackupRecord(key []byte, decoded dataKey, stored *record) (*wire.BackupRecord, error) {
	entry := &wire.BackupRecord{
		NamespaceId: decoded.namespaceID, PartitionKey: decoded.suffix, RequestId: decoded.name, Fence: stored.isFence,
		OperationType: stored.operationType, Digest: stored.digest.weak, StrongDigest: stored.digest.getStrong(), Result: stored.result,
	}
	if !stored.isDetached {
		return entry, nil
	}
	entry.ResultEndMs = stored.getResultSegment().getEndMs()
	whole, err := r.getRecord(stored.encodeResultKey(key))
	if whole != nil {
		entry.Result = whole.result
	}
	return entry, err
}

// newKeyedBackupRecord returns nil if the record's partition cannot be in hashRange.
func (r recordReader) newKeyedBackupRecord(key dataKey, stored *record, hashRange *wire.HashRange) *wire.BackupRecord {
	keyed := &wire.KeyedRecord{Name: key.name, ExpiryHour: stored.expiryHour}
	entry := &wire.BackupRecord{
		NamespaceId: key.namespaceID, Fence: stored.isFence, OperationType: stored.operationType, Result: stored.result, Keyed: keyed,
	}
	first, last := key.position, key.position|bucketMask
	if stored.owner.isSet {
		first, last = stored.owner.hash, stored.owner.hash
		keyed.PartitionTag = stored.owner.tag[:]
		entry.ResultEndMs = stored.getResultSegment().getEndMs()
	}
	keyed.HashRange = &wire.HashRange{First: max(first, hashRange.First), Last: min(last, hashRange.Last)}
	if keyed.HashRange.First > keyed.HashRange.Last {
		return nil
	}
	if !stored.isFence {
		var flag byte
		keyed.OperationDigest, flag = stored.digest.appendKeyedDigest(nil)
		keyed.IsWeakDigest = flag == keyedFlagWeakDigest
	}
	switch key.segment.table {
	case tableKeyedOpaqueRecords:
		return entry
	case tableKeyedNativeRecords:
		keyed.IdKind = uint32(wire.RequestIDNative)
	default:
		keyed.IdKind = uint32(wire.RequestIDTimed)
	}
	// A close bound lets the restored shard skip the lookups of new IDs sooner.
	endMs := key.segment.getEndMs()
	if r.state.RequestIdEndMs > endMs-hourMs {
		endMs = min(endMs, r.state.RequestIdEndMs)
	}
	keyed.MaxIdTimeMs = endMs - 1
	return entry
}

// isValidBackupRecord reports whether a restore step for hashRange can load entry.
func (b *Batch) isValidBackupRecord(entry *wire.BackupRecord, hashRange *wire.HashRange) bool {
	keyed := entry.Keyed
	if entry.NamespaceId == wire.MetadataNamespaceID {
		return false
	}
	if keyed == nil || !wire.RuleKeyedRecords.IsActive(b.state.EntryVersion) {
		return len(entry.PartitionKey) <= wire.MaxKeyBytes && hashRange.Contains(wire.HashKey(entry.PartitionKey)) &&
			len(entry.RequestId) > 0 && len(entry.RequestId) <= wire.MaxRequestIDBytes && !wire.HasShardKey(entry.NamespaceId)
	}
	first, last := entry.GetHashBounds()
	digestBytes := len(keyed.OperationDigest)
	return hashRange.Contains(first) && first <= last && last <= min(first|bucketMask, b.state.Shard.HashRange.Last) &&
		len(keyed.Name) == recordNameBytes && keyed.IdKind <= uint32(wire.RequestIDNative) && keyed.MaxIdTimeMs/hourMs < math.MaxUint32 &&
		(keyed.ExpiryHour == 0 || keyed.IdKind == uint32(wire.RequestIDOpaque)) &&
		(entry.Fence || digestBytes == shortDigestBytes || digestBytes == strongDigestBytes) &&
		(len(keyed.PartitionTag) == 0 || len(keyed.PartitionTag) == partitionTagBytes && first == last && !entry.Fence)
}

// loadRecord stores entry, which isValidBackupRecord, unless it has expired.
func (b *Batch) loadRecord(entry *wire.BackupRecord) error {
	// The result expires when it would have in the cluster that recorded it.
	resultTimeMs := min(cmp.Or(entry.ResultEndMs, math.MaxUint64)-1, b.state.TimeMs)
	loaded := record{
		isFence: entry.Fence, operationType: entry.OperationType, result: entry.Result, resultHour: getHour(resultTimeMs),
		digest: requestDigest{weak: entry.Digest},
	}
	isKeyedShard := wire.RuleKeyedRecords.IsActive(b.state.EntryVersion)
	if isKeyedShard && entry.Keyed != nil {
		return b.loadKeyedRecord(entry, loaded)
	}
	id := parseRequestID(entry.RequestId, b.state)
	// Entry version 1 had a record for each spelling of a timed ID, and one keyed record could not hold them all.
	staysLegacy := !isKeyedShard || id.Kind == wire.RequestIDTimed && len(entry.StrongDigest) == 0
	if staysLegacy && !bytes.Equal(id.raw, entry.RequestId) {
		// The backup may have a record for each of several spellings, so this one keeps its own.
		b.state.CanonicalIdStartMs = id.TimeMs + 1
		id = parseRequestID(entry.RequestId, b.state)
	}
	if id.getLegacySegment().isExpired(b.state.RequestWatermarkMs) {
		return nil
	}
	if wire.RuleStrongDigest.IsActive(b.state.EntryVersion) {
		loaded.digest = newRequestDigest(entry.Digest, entry.StrongDigest)
	}
	if _, err := b.trackRequestID(id); err != nil {
		return err
	}
	target := locateLegacyPartition(entry.NamespaceId, entry.PartitionKey)
	if staysLegacy {
		if isKeyedShard {
			b.state.LastLegacyRecordHour = max(b.state.LastLegacyRecordHour, getHour(id.TimeMs))
		}
		return b.addLegacyRecord(id.appendLegacyKey(nil, target, b.state.Shard.HashRange), &loaded, resultTimeMs)
	}
	address := newRecordAddress(nil, id, target, b.state)
	loaded.digest = address.maskDigest(loaded.digest)
	loaded.setOwner(target, b.state.LastVersion)
	return b.addKeyedRecord(address.key, loaded)
}

func (b *Batch) loadKeyedRecord(entry *wire.BackupRecord, loaded record) error {
	keyed := entry.Keyed
	id := requestID{RequestIDInfo: wire.RequestIDInfo{Kind: wire.RequestIDKind(keyed.IdKind), TimeMs: keyed.MaxIdTimeMs}}
	records := id.getKeyedSegment()
	loaded.expiryHour = keyed.ExpiryHour
	if records.isExpired(b.state.RequestWatermarkMs) || loaded.isExpired(b.state.TimeMs) {
		return nil
	}
	if records.isHourly() {
		if err := b.trackUnknownRequestID(keyed.MaxIdTimeMs); err != nil {
			return err
		}
	}
	if !entry.Fence {
		loaded.digest = decodeKeyedDigest(keyed.OperationDigest, keyed.IsWeakDigest)
	}
	hash := keyed.HashRange.First
	if len(keyed.PartitionTag) > 0 {
		loaded.owner = resultOwner{isSet: true, hash: hash, tag: [partitionTagBytes]byte(keyed.PartitionTag), version: b.state.LastVersion}
	} else {
		loaded.redact()
	}
	key := append(records.appendNamespace(nil, getBucketPosition(hash, b.state.Shard.HashRange), entry.NamespaceId), keyed.Name...)
	// The backup gave one name to the legacy records of all spellings of an ID.
	if id.Kind == wire.RequestIDTimed && (entry.Fence || keyed.IsWeakDigest) {
		if existing, err := b.view.getRecord(key); err != nil || existing != nil && existing.getRank() > loaded.getRank() {
			return err
		}
	}
	return b.addKeyedRecord(key, loaded)
}
