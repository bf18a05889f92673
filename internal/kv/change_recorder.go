package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxChangeBytes is the size from which a write continues in another record, so that a page and a snapshot chunk stay bounded
// and no write fails for its change. It is a rule of wire.RuleChangeFeed.
const maxChangeBytes = 4 << 20

// A changeRecorder collects the effects of one write. It is told of them where the write causes them, because the batch's overlay
// also has changes in which replicas differ, such as the removal of expired rows. Its methods do nothing if it is nil.
type changeRecorder struct {
	target partition
	// startVersion is the shard's last version before the write.
	startVersion uint64
	isPurge      bool
	isRedis      bool
	// original is nil unless the write is a copy, which keeps the times of that change.
	original *wire.LoggedChange
	effects  []rowEffect
	requests []recordedRequest
	// savepointIndex is the first effect that undoEffects removes.
	savepointIndex int
	// indexByKey has the last put or delete of each row from savepointIndex on. It is empty while there is only one.
	indexByKey map[string]int

	// The messages of the current record are reused.
	change    wire.Change
	details   wire.ChangeDetails
	mutations messageStock[wire.Mutation]
	records   messageStock[requestMessages]
}

type rowEffect struct {
	// mutationType is 0 once a later effect has replaced the row.
	mutationType wire.MutationType
	rowKey       []byte
	row          layout.Row
}

type recordedRequest struct {
	id     wire.RequestIDInfo
	name   [recordNameBytes]byte
	record record
}

type requestMessages struct {
	record  wire.BackupRecord
	keyed   wire.KeyedRecord
	failure wire.Result
	digest  [strongDigestBytes]byte
}

// A messageStock hands out zeroed messages, and takes all of them back at once.
type messageStock[T any] struct {
	messages  []*T
	usedCount int
}

func (s *messageStock[T]) takeMessage() *T {
	if s.usedCount == len(s.messages) {
		s.messages = append(s.messages, new(T))
	}
	s.usedCount++
	return s.messages[s.usedCount-1]
}

func (s *messageStock[T]) releaseMessages() {
	for _, message := range s.messages[:s.usedCount] {
		*message = *new(T)
	}
	s.usedCount = 0
}

// startChange makes the batch record the write, if its namespace has a feed.
func (b *Batch) startChange(source namespace, operation *wire.Operation) {
	if operation.Type != wire.OpRestore && b.state.Feeds.FindFeed(source.id) != nil {
		b.change = &b.memory.change
		b.change.target = source.locatePartition(operation.PartitionKey)
		b.change.startVersion = b.state.LastVersion
		b.change.isRedis = operation.Type == wire.OpRedisWrite
		b.change.isPurge = operation.GetOptions().GetPurge()
	}
}

// addRow records a put, or a delete if row is absent. The row has its own expiry time, not the form in which it is stored.
func (c *changeRecorder) addRow(rowKey []byte, row layout.Row) {
	switch {
	case c == nil:
	case row.Version == 0:
		c.replaceRow(rowEffect{mutationType: wire.MutationDelete, rowKey: rowKey})
	case isHashHeaderKey(rowKey):
		// Replicas differ in a header's value.
		row.Value = nil
		c.effects = append(c.effects, rowEffect{wire.MutationExpireHash, getFieldPrefix(rowKey), row})
	default:
		c.replaceRow(rowEffect{wire.MutationPut, rowKey, row})
	}
}

// replaceRow drops the row's earlier effect, whose value a Redis program may have edited in place.
func (c *changeRecorder) replaceRow(effect rowEffect) {
	c.effects = append(c.effects, effect)
	if len(c.effects) == c.savepointIndex+1 {
		return
	}
	if len(c.indexByKey) == 0 {
		if c.indexByKey == nil {
			c.indexByKey = map[string]int{}
		}
		if first := c.effects[c.savepointIndex]; first.mutationType == wire.MutationPut || first.mutationType == wire.MutationDelete {
			c.indexByKey[string(first.rowKey)] = c.savepointIndex
		}
	}
	if index, found := c.indexByKey[string(effect.rowKey)]; found {
		c.effects[index] = rowEffect{}
	}
	c.indexByKey[string(effect.rowKey)] = len(c.effects) - 1
}

func (c *changeRecorder) addPrefixDeletion(prefix []byte) {
	if c != nil {
		c.effects = append(c.effects, rowEffect{mutationType: wire.MutationDeletePrefix, rowKey: prefix})
	}
}

func (c *changeRecorder) addRequest(address *recordAddress, added *record) {
	if c != nil {
		name := [recordNameBytes]byte(address.key[len(address.key)-recordNameBytes:])
		c.requests = append(c.requests, recordedRequest{id: address.id.RequestIDInfo, name: name, record: *added})
	}
}

func (c *changeRecorder) setSavepoint() {
	if c != nil {
		c.savepointIndex = len(c.effects)
		clear(c.indexByKey)
	}
}

// undoEffects removes the effects since setSavepoint.
func (c *changeRecorder) undoEffects() {
	if c != nil {
		clear(c.effects[c.savepointIndex:])
		c.effects = c.effects[:c.savepointIndex]
		clear(c.indexByKey)
	}
}

// finishChange stores what the batch has recorded since startChange.
func (b *Batch) finishChange() (err error) {
	c := b.change
	sizeBytes, itemCount := 0, 0
	// reserveSpace precedes each addition to the current record.
	reserveSpace := func(itemBytes int) {
		if itemBytes += wire.StepWorkBytes; itemCount > 0 && sizeBytes+itemBytes > maxChangeBytes && err == nil {
			err = b.storeChange(true)
			sizeBytes = 0
		}
		sizeBytes += itemBytes
		itemCount++
	}
	// The mutations come last, so that the last record, which is not continued, has one.
	for index := range c.requests {
		reserveSpace(c.requests[index].record.measureWork())
		c.appendRequest(&c.requests[index])
	}
	for _, effect := range c.effects {
		if effect.mutationType != 0 {
			reserveSpace(len(effect.rowKey) + len(effect.row.Value))
			c.appendMutation(effect)
		}
	}
	if itemCount > 0 && err == nil {
		err = b.storeChange(false)
	}
	if c.isPurge && len(c.effects) > 0 {
		b.editFeeds().PurgeVersion = b.state.LastVersion
	}
	c.reset()
	b.change = nil
	return err
}

func (c *changeRecorder) appendMutation(effect rowEffect) {
	mutation := c.mutations.takeMessage()
	_, sortKey := layout.SplitRowKey(effect.rowKey)
	mutation.Type = effect.mutationType
	mutation.SortKey = sortKey
	mutation.Value = effect.row.Value
	mutation.Version = effect.row.Version
	mutation.ExpiresAtMs = effect.row.ExpiresAtMs
	mutation.IsHashExpiry = effect.row.IsHashExpiry
	if !wire.IsListNamespace(layout.GetNamespaceID(effect.rowKey)) {
		mutation.IsPurge = c.isPurge
		c.change.Mutations = append(c.change.Mutations, mutation)
		return
	}
	c.details.ListMutations = append(c.details.ListMutations, mutation)
	// Any other write reaches lists only by deleting the whole partition, which a consumer gets as one mutation.
	if !c.isRedis {
		return
	}
	listKey, _ := rediscmd.FindKeyOfRow(c.target.key, sortKey)
	if count := len(c.change.Mutations); count > 0 {
		if last := c.change.Mutations[count-1]; last.Type == wire.MutationListChanged && bytes.Equal(last.SortKey, listKey) {
			return
		}
	}
	notice := c.mutations.takeMessage()
	notice.Type = wire.MutationListChanged
	notice.SortKey = listKey
	c.change.Mutations = append(c.change.Mutations, notice)
}

func (c *changeRecorder) appendRequest(request *recordedRequest) {
	messages, stored := c.records.takeMessage(), &request.record
	entry, keyed := &messages.record, &messages.keyed
	entry.Keyed = keyed
	entry.Fence = stored.isFence
	keyed.IdKind = uint32(request.id.Kind)
	keyed.MaxIdTimeMs = request.id.TimeMs
	keyed.Name = request.name[:]
	keyed.ExpiryHour = stored.expiryHour
	if !stored.isFence {
		entry.OperationType = stored.operationType
		entry.Result = stored.result
		keyed.OperationDigest, _ = stored.digest.appendKeyedDigest(messages.digest[:0])
		// The wording of a failure may differ between the releases of a rolling upgrade.
		if stored.result.Code != wire.CodeOK {
			messages.failure.Code = stored.result.Code
			entry.Result = &messages.failure
		}
	}
	c.details.Records = append(c.details.Records, entry)
}

// storeChange adds the current record to the batch, and starts an empty one.
func (b *Batch) storeChange(isContinued bool) error {
	c := b.change
	// A write with one row thus has that row's version.
	if b.state.LastVersion == max(c.startVersion, b.state.LastChangeVersion) {
		b.state.LastVersion++
	}
	c.change.PartitionKey = c.target.key
	c.change.Version = b.state.LastVersion
	c.change.CommitTimeMs = b.state.TimeMs
	c.change.IsContinued = isContinued
	c.details.LaterClockMs = b.laterClockMs
	if c.original != nil {
		c.change.CommitTimeMs = c.original.Change.CommitTimeMs
		c.change.IsContinued = isContinued || c.original.Change.IsContinued && c.original.PurgeVersion == 0
		c.details.LaterClockMs = c.original.Details.LaterClockMs
	}
	position := getBucketPosition(c.target.hash, b.state.Shard.HashRange)
	extended := appendChangeKey(b.memory.encoded, b.enterChangeHour(), position, c.target.namespaceID, c.change.Version)
	key := b.memory.keepAppended(binary.BigEndian.AppendUint64(extended, c.target.hash))
	extended, err := appendChangeRecord(b.memory.encoded, key, &c.change, &c.details)
	if err != nil {
		return err
	}
	value := b.memory.keepAppended(extended)
	b.view.pendingRecords.setRecord(key, value)
	b.state.LastChangeVersion = c.change.Version
	b.state.ChangeHourBytes += uint64(len(key) + len(value))
	b.memory.addedChanges = append(b.memory.addedChanges, addedChange{c.target.hash, c.change.Version, key, value})

	c.change.PartitionKey = nil
	c.change.Mutations = c.change.Mutations[:0]
	c.details.ListMutations = c.details.ListMutations[:0]
	c.details.Records = c.details.Records[:0]
	c.mutations.releaseMessages()
	c.records.releaseMessages()
	return nil
}

// maxKeptEffectCount keeps one large write from pinning its memory, and from slowing each later clear of indexByKey.
const maxKeptEffectCount = 256

func (c *changeRecorder) reset() {
	if len(c.effects)+len(c.requests) > maxKeptEffectCount {
		*c = changeRecorder{}
		return
	}
	c.savepointIndex = 0
	c.undoEffects()
	clear(c.requests)
	c.requests = c.requests[:0]
	c.target = partition{}
	c.original = nil
}
