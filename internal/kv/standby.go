package kv

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// applyStandbyStep takes a step whose hash range the shard contains.
func (b *Batch) applyStandbyStep(step *wire.StandbyStep, hashRange *wire.HashRange) (*wire.Result, error) {
	if b.state.Namespaces.GetDropped().Contains(step.NamespaceId) || b.state.IsRestoring(step.NamespaceId) {
		return wire.NewFailure(wire.CodeConditionFailed, "namespace_id=%d is dropped or not yet loaded in shard_id=%d", step.NamespaceId,
			b.state.Shard.ShardId), nil
	}
	switch action := step.Action.(type) {
	case *wire.StandbyStep_ChangeRole:
		return b.applyRoleChange(step.NamespaceId, action.ChangeRole), nil
	case *wire.StandbyStep_StageChunk:
		key := encodeChunkKey(hashRange, action.StageChunk.GetStagingId(), action.StageChunk.GetIndex())
		b.getBatchRows().setRow(key, layout.Row{Version: 1, ExpiresAtMs: b.state.TimeMs + hourMs, Value: action.StageChunk.GetData()})
		return &wire.Result{}, nil
	default:
		return b.applyStandbyChanges(step.NamespaceId, step.GetApplyChanges(), hashRange)
	}
}

func encodeChunkKey(hashRange *wire.HashRange, stagingID uint64, index uint32) []byte {
	key := fmt.Appendf(nil, "%x/%x", stagingID, index)
	return partition{hash: hashRange.First, namespaceID: stagingNamespaceID, key: key}.encodeRowKey(nil)
}

// takeChunks returns the step's encoded changes, and deletes their staged chunks. isComplete is false if one of those is absent.
func (b *Batch) takeChunks(step *wire.StandbyChanges, hashRange *wire.HashRange) (encoded []byte, isComplete bool, err error) {
	if step.ChunkCount == 0 {
		return step.Changes, true, nil
	}
	for index := range step.ChunkCount {
		key := encodeChunkKey(hashRange, step.StagingId, index)
		chunk, err := b.view.getRow(key)
		if err != nil || !chunk.IsLive(b.state.TimeMs) {
			return nil, false, err
		}
		encoded = append(encoded, chunk.Value...)
		b.view.pendingRows.setRow(key, layout.Row{})
	}
	return append(encoded, step.Changes...), true, nil
}

// applyStandbyChanges applies the changes and their positions together, or neither.
func (b *Batch) applyStandbyChanges(namespaceID uint32, step *wire.StandbyChanges, hashRange *wire.HashRange) (*wire.Result, error) {
	b.getBatchRows()
	encoded, isComplete, err := b.takeChunks(step, hashRange)
	if err != nil {
		return nil, err
	}
	role := b.state.FindRole(namespaceID)
	current := wire.ClipStandbyPositions(role.GetPositions(), hashRange)
	if !isComplete || role.GetMode() != wire.RoleStandby || role.Epoch != step.Epoch || !slices.EqualFunc(
		wire.ConvertToChangePositions(current), wire.ConvertToChangePositions(step.FromPositions), (*wire.ChangePosition).EqualVT) {
		return wire.NewFailure(wire.CodeConditionFailed, "shard_id=%d is no standby at the positions of the step",
			b.state.Shard.ShardId), nil
	}
	log := &wire.ChangeLog{}
	if log.UnmarshalVTUnsafe(encoded) != nil || !wire.TilesRange(step.ToPositions, hashRange) ||
		slices.ContainsFunc(log.Changes, func(logged *wire.LoggedChange) bool { return !b.isValidChange(logged, hashRange) }) {
		return wire.NewFailure(wire.CodeInvalidArgument, "the changes of the standby step are malformed"), nil
	}
	b.meter.LimitBytes = math.MaxInt
	purgeVersions := map[string]uint64{}
	for _, logged := range log.Changes {
		if err := b.applyLoggedChange(namespaceID, logged, purgeVersions); err != nil {
			return nil, err
		}
	}
	b.state.LastVersion = max(b.state.LastVersion, wire.FindHighestVersion(step.ToPositions))
	b.setRole(advanceRole(role, current, step.ToPositions, b.state.Shard.HashRange))
	return &wire.Result{}, nil
}

// advanceRole returns a copy of role in which reached replaces the positions previous.
func advanceRole(role *wire.ShardRole, previous, reached []*wire.StandbyPosition, shardRange *wire.HashRange) *wire.ShardRole {
	resolvedTimeMs, minCommitTimeMs := wire.FindEarliestTimes(previous)
	reached = wire.ClipStandbyPositions(reached, shardRange)
	for _, position := range reached {
		position.ResolvedTimeMs = max(position.ResolvedTimeMs, resolvedTimeMs)
		position.MinCommitTimeMs = max(position.MinCommitTimeMs, minCommitTimeMs)
	}
	next := role.CloneVT()
	next.Positions = wire.ClipStandbyPositions(wire.ReplaceStandbyPositions(role.Positions, reached), shardRange)
	resolvedTimeMs, minCommitTimeMs = wire.FindEarliestTimes(next.Positions)
	next.MinCommitTimeMs = max(next.MinCommitTimeMs, minCommitTimeMs)
	next.IsSeeding = next.IsSeeding && resolvedTimeMs == 0
	return next
}

func (b *Batch) isValidChange(logged *wire.LoggedChange, hashRange *wire.HashRange) bool {
	change, details := logged.Change, logged.Details
	isInvalidMutation := func(mutation *wire.Mutation) bool {
		storesRow := mutation.Type == wire.MutationPut || mutation.Type == wire.MutationExpireHash
		return mutation.Type < wire.MutationPut || mutation.Type > wire.MutationListChanged || len(mutation.Value) > wire.MaxValueBytes ||
			storesRow && (mutation.Version == 0 || mutation.Version > change.Version)
	}
	isInvalidRecord := func(entry *wire.BackupRecord) bool {
		return entry.Keyed == nil || !b.isValidBackupRecord(entry, hashRange) || !entry.Fence && entry.Result == nil
	}
	return change != nil && details != nil && hashRange.Contains(logged.Hash) && len(change.PartitionKey) <= wire.MaxKeyBytes &&
		!slices.ContainsFunc(change.Mutations, isInvalidMutation) && !slices.ContainsFunc(details.ListMutations, isInvalidMutation) &&
		!slices.ContainsFunc(details.Records, isInvalidRecord)
}

// applyLoggedChange repeats a write of the peer, with its versions and request records. The namespace's own feed records it too.
// purgeVersions has the latest purge of each partition that the step has applied.
func (b *Batch) applyLoggedChange(namespaceID uint32, logged *wire.LoggedChange, purgeVersions map[string]uint64) error {
	change := logged.Change
	target := partition{hash: logged.Hash, namespaceID: namespaceID, key: change.PartitionKey}
	// A purge hides the mutations of the changes before it. Applying it with the first of those keeps the rows from being older than
	// the request records.
	purgeVersion := logged.PurgeVersion
	if slices.ContainsFunc(change.Mutations, (*wire.Mutation).GetIsPurge) {
		purgeVersion = change.Version
	}
	isPurge := purgeVersion > purgeVersions[string(target.key)]
	b.startCopiedChange(target, logged, isPurge)
	b.state.LastVersion = max(b.state.LastVersion, change.Version)
	b.shard.valueChanges.getSlot(target).Store(b.state.AppliedIndex)
	if isPurge {
		purgeVersions[string(target.key)] = purgeVersion
		if _, err := b.applyPurge(target, &wire.Operation{Type: wire.OpDeleteRange}); err != nil {
			return err
		}
	} else if purgeVersion == 0 {
		for _, mutation := range change.Mutations {
			b.applyRowEffect(target, mutation, change.CommitTimeMs)
		}
		for _, mutation := range logged.Details.ListMutations {
			b.applyListEffect(target, mutation)
		}
	}
	for _, entry := range logged.Details.Records {
		entry.NamespaceId = namespaceID
		if err := b.loadRecord(entry); err != nil {
			return err
		}
		b.change.addCopiedRequest(entry)
	}
	if b.change == nil {
		return nil
	}
	return b.finishChange()
}

func convertToRow(mutation *wire.Mutation) layout.Row {
	return layout.Row{
		Version: mutation.Version, Value: mutation.Value, ExpiresAtMs: mutation.ExpiresAtMs,
		IsHashExpiry: mutation.IsHashExpiry && mutation.ExpiresAtMs != 0,
	}
}

// applyRowEffect judges the expiry of a hash by the peer's commit time, which the shard's own time may have passed long ago.
func (b *Batch) applyRowEffect(target partition, mutation *wire.Mutation, commitTimeMs uint64) {
	key := target.encodeRowKey(mutation.SortKey)
	switch mutation.Type {
	case wire.MutationPut:
		b.storeVersionedRow(key, convertToRow(mutation), commitTimeMs)
	case wire.MutationDelete:
		b.noteRowDeletion(key)
		b.deleteRow(key)
	case wire.MutationDeletePrefix:
		b.noteRowDeletion(key)
		b.endWatchRow(key)
		b.deletePrefix(key)
		if headerKey, header := b.findHeaderOfPrefix(target, mutation.SortKey); header.Version != 0 {
			b.view.pendingRows.setRow(headerKey, layout.Row{})
		}
	case wire.MutationExpireHash:
		b.renewHashHeader(target, mutation.SortKey, mutation.Version, mutation.ExpiresAtMs, commitTimeMs)
	}
}

// applyListEffect keeps the header of a hash that shares the prefix of a deleted list, as the peer has done.
func (b *Batch) applyListEffect(target partition, mutation *wire.Mutation) {
	lists := target
	lists.namespaceID |= wire.ListNamespaceBit
	switch key := lists.encodeRowKey(mutation.SortKey); mutation.Type {
	case wire.MutationPut:
		b.storeVersionedRow(key, convertToRow(mutation), b.state.TimeMs)
	case wire.MutationDelete:
		b.deleteRow(key)
	case wire.MutationDeletePrefix:
		headerKey, header := b.findHeaderOfPrefix(target, mutation.SortKey)
		if b.deletePrefix(key); header.Version != 0 {
			header.Value = bytes.Clone(header.Value)
			b.view.pendingRows.setRow(headerKey, layout.Row(header))
		}
	}
}

// findHeaderOfPrefix returns an absent header unless prefix is exactly that of a Redis key with one.
func (b *Batch) findHeaderOfPrefix(target partition, prefix []byte) (key []byte, header hashHeader) {
	key = target.encodeAuxiliaryKey(prefix, auxiliaryHashHeader)
	if !b.shard.mayHaveHashHeaders(target.namespaceID) || !isHashHeaderKey(key) {
		return nil, hashHeader{}
	}
	return key, b.getHashHeader(key)
}

// startCopiedChange is startChange for a write of the peer.
func (b *Batch) startCopiedChange(target partition, logged *wire.LoggedChange, isPurge bool) {
	if b.state.Feeds.FindFeed(target.namespaceID) == nil {
		return
	}
	b.change = &b.memory.change
	b.change.target = target
	b.change.startVersion = b.state.LastVersion
	b.change.isPurge = isPurge
	b.change.isRedis = slices.ContainsFunc(logged.Change.Mutations, func(mutation *wire.Mutation) bool {
		return mutation.Type == wire.MutationListChanged
	}) || len(logged.Change.Mutations) == 0 && !isPurge
	b.change.original = logged
}

// addCopiedRequest is addRequest for a record of the peer.
func (c *changeRecorder) addCopiedRequest(entry *wire.BackupRecord) {
	if c == nil {
		return
	}
	keyed := entry.Keyed
	copied := record{isFence: entry.Fence, operationType: entry.OperationType, result: entry.Result, expiryHour: keyed.ExpiryHour}
	if !entry.Fence {
		copied.digest = decodeKeyedDigest(keyed.OperationDigest, keyed.IsWeakDigest)
	}
	id := wire.RequestIDInfo{Kind: wire.RequestIDKind(keyed.IdKind), TimeMs: keyed.MaxIdTimeMs}
	c.requests = append(c.requests, recordedRequest{id: id, name: [recordNameBytes]byte(keyed.Name), record: copied})
}

// ListGrantedPartitions returns the keys of the partitions that step changes and that gateways may cache. isComplete is false if it
// may change any of them.
func ListGrantedPartitions(grants *wire.CacheGrants, step *wire.StandbyStep) (keys [][]byte, isComplete bool) {
	changes, log := step.GetApplyChanges(), &wire.ChangeLog{}
	if changes == nil || !grants.Intersects(wire.NewNamespaceSet(step.NamespaceId)) {
		return nil, true
	}
	if changes.ChunkCount > 0 || log.UnmarshalVTUnsafe(changes.Changes) != nil {
		return nil, false
	}
	for _, logged := range log.Changes {
		if key := logged.Change.GetPartitionKey(); grants.Contains(step.NamespaceId, key) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), true
}
