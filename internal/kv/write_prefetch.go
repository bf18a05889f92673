package kv

import (
	"bytes"
	"sync"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// A Prefetch reads what some writes will need, before they apply and on another goroutine. A read from the disk on the apply
// goroutine would delay every other write of the shard. It changes no result. See journal/cold-reads.md.
type Prefetch struct {
	shard *Shard
	rows  []prefetchedRow
	// prefixes have the rows that a range delete or a Redis program scans.
	prefixes []prefetchedPrefix
	// searched is the request whose opaque IDs are looked up, or nil.
	searched *wire.Request

	view      view
	keyBuffer []byte
}

type prefetchedRow struct {
	key []byte
	// epoch is that of the key's cache stripe, from before the iterator opens.
	epoch uint64
	// loadsMetadata adds a load of the metadata of the row's partition.
	loadsMetadata bool
}

type prefetchedPrefix struct {
	key []byte
	// rowCount is the number of live rows to read.
	rowCount int
}

var prefetchPool = sync.Pool{New: func() any { return new(Prefetch) }}

// NewPrefetch returns an empty Prefetch, which one goroutine at a time may use. Release must follow.
func (sh *Shard) NewPrefetch() *Prefetch {
	p := prefetchPool.Get().(*Prefetch)
	p.shard = sh
	return p
}

// Release ends the use of p.
func (p *Prefetch) Release() {
	clear(p.rows)
	clear(p.prefixes)
	p.shard, p.searched, p.rows, p.prefixes = nil, nil, p.rows[:0], p.prefixes[:0]
	if p.view.db, p.view.buffer = nil, nil; p.view.auxiliary != nil {
		p.view.auxiliary.releaseReferences()
	}
	prefetchPool.Put(p)
}

// IsEmpty reports whether Run would read nothing.
func (p *Prefetch) IsEmpty() bool {
	return len(p.rows) == 0 && len(p.prefixes) == 0 && p.searched == nil
}

// AddOpaqueIDs makes Run look up the opaque request IDs of request, which must stay unchanged until then. It takes one request.
func (p *Prefetch) AddOpaqueIDs(request *wire.Request) {
	if !wire.RuleOpaqueIDPolicy.IsActive(p.shard.State().EntryVersion) {
		return
	}
	for _, operation := range request.Operations {
		// The IDs in this envelope would be taken for searched.
		if operation.HasRedisEnvelope(wire.RedisMembersEnvelope) {
			p.searched = nil
			return
		}
		if p.searched == nil && hasOpaqueID(operation) {
			p.searched = request
		}
	}
}

func hasOpaqueID(operation *wire.Operation) bool {
	return len(operation.RequestId) > 0 && operation.IsWrite() && wire.ParseRequestID(operation.RequestId).Kind == wire.RequestIDOpaque
}

// AddRows makes Run read the rows that request depends on, unless they are cached. needResults is that of Batch.Apply, which
// otherwise skips the reads. It never waits for the disk.
func (p *Prefetch) AddRows(request *wire.Request, needResults bool) {
	source := namespace{request.NamespaceId, request.ShardKey}
	for _, operation := range request.Operations {
		if !needResults && !operation.IsWrite() {
			continue
		}
		if readsRow(operation) || operation.Type == wire.OpAtomicBatch || operation.Type == wire.OpDeleteRange || operation.IsRedis() {
			p.addOperation(source.locatePartition(operation.PartitionKey), operation)
		}
	}
}

// readsRow reports whether operation depends on the row at its sort key.
func readsRow(operation *wire.Operation) bool {
	switch options := operation.Options; operation.Type {
	case wire.OpPut:
		return options.HasCondition()
	case wire.OpGet, wire.OpDelete, wire.OpIncrement, wire.OpSetTTL, wire.OpCheck:
		return true
	default:
		return false
	}
}

func (p *Prefetch) addOperation(target partition, operation *wire.Operation) {
	switch {
	case operation.Type == wire.OpAtomicBatch:
		for _, nested := range operation.GetOptions().GetOperations() {
			p.addOperation(target, nested)
		}
	case operation.Type == wire.OpDeleteRange:
		p.addPrefix(target, operation.SortKey, maxPointDeletions)
	case operation.IsRedis():
		// Most commands start at the partition's first row. While the row cache has that key, its blocks were read recently.
		if p.addKey(p.addHashHeader(target, nil)) {
			p.addPrefix(target, nil, 1)
		}
	case readsRow(operation):
		p.addPreviousRow(p.addHashHeader(target, operation.SortKey), operation)
	}
}

// addPreviousRow prepares Batch.getPreviousRow.
func (p *Prefetch) addPreviousRow(key []byte, operation *wire.Operation) {
	switch cached, status := p.shard.cache.GetRowMetadata(key, true); {
	case status == cache.MetadataWorthLoading:
		p.rows = append(p.rows, prefetchedRow{bytes.Clone(key), p.shard.cache.GetEpoch(layout.GetPartitionHash(key)), true})
	case status == cache.MetadataMissing || cached.IsValueOmitted && readsValue(operation):
		p.addKey(key)
	}
}

// addHashHeader adds the header of the row's hash, if it may have one. It returns the row's key, which is valid until the next call.
func (p *Prefetch) addHashHeader(target partition, sortKey []byte) (rowKey []byte) {
	p.keyBuffer = target.appendRowKey(p.keyBuffer[:0], sortKey)
	if p.shard.mayHaveHashHeaders(target.namespaceID) {
		if headerKey, isField := appendHashHeaderKey(nil, p.keyBuffer[:len(p.keyBuffer)-len(sortKey)], sortKey); isField {
			p.addKey(headerKey)
		}
	}
	return p.keyBuffer
}

// addKey reports whether the row is uncached.
func (p *Prefetch) addKey(key []byte) (isAdded bool) {
	_, epoch, isCached := p.shard.cache.GetRow(key, &p.view.cacheBuffers)
	// During a commit every row of the stripe looks uncached, and it is probably that of a frequent write.
	if isCached || epoch%2 == 1 {
		return false
	}
	p.rows = append(p.rows, prefetchedRow{key: bytes.Clone(key), epoch: epoch})
	return true
}

// addPrefix also adds the partition's lists, if the prefix is the whole partition.
func (p *Prefetch) addPrefix(target partition, prefix []byte, rowCount int) {
	p.prefixes = append(p.prefixes, prefetchedPrefix{target.encodeRowKey(prefix), rowCount})
	if target.namespaceID |= wire.ListNamespaceBit; len(prefix) == 0 {
		p.prefixes = append(p.prefixes, prefetchedPrefix{target.encodeRowKey(nil), rowCount})
	}
}

// Run returns the wire.Request.UnrecordedIndex of the request of AddOpaqueIDs. That is valid only while the shard is not obsolete.
func (p *Prefetch) Run() (unrecordedIndex uint64, err error) {
	if p.IsEmpty() {
		return 0, nil
	}
	sh, v := p.shard, &p.view
	if err := sh.store.engine.Acquire(); err != nil {
		return 0, err
	}
	defer sh.store.engine.Release()
	v.db = sh.store.db
	v.selectFilters(sh.store.engine)
	for _, prefix := range p.prefixes {
		if err := v.closeIterator(p.scanPrefix(prefix)); err != nil {
			return 0, err
		}
	}
	state := sh.State()
	v.buffer = sh.buffer
	for _, row := range p.rows {
		if err := p.readRow(row); err != nil {
			return 0, v.closeIterator(err)
		}
	}
	if p.searched != nil {
		unrecordedIndex, err = p.searchRecords(state)
	}
	return unrecordedIndex, v.closeIterator(err)
}

func (p *Prefetch) readRow(row prefetchedRow) error {
	sh, v := p.shard, &p.view
	if row.loadsMetadata {
		if err := v.loadRowMetadata(sh, row.key, row.epoch); err != nil {
			return err
		}
	}
	stored, err := v.getRow(row.key)
	if err == nil {
		sh.cache.FillRow(row.key, stored, row.epoch, &v.cacheBuffers)
	}
	return err
}

// scanPrefix also records the dead ranges that it passes, which the apply goroutine then skips.
func (p *Prefetch) scanPrefix(prefix prefetchedPrefix) error {
	sh, hash := p.shard, layout.GetPartitionHash(prefix.key)
	step := readStep{call: &ReadCall{Shard: sh, Hash: hash}, state: sh.State(), cacheEpoch: sh.cache.GetEpoch(hash)}
	if err := sh.buffer.DrainGroup(hash); err != nil {
		return err
	}
	p.view.startRead(&step, sourceIterator)
	keys := scanRange{lower: prefix.key, upper: layout.GetPrefixEnd(prefix.key), maxKeyCount: unlimitedKeyCount}
	scanner, err := p.view.startScan(sh, step, keys)
	if err != nil {
		return err
	}
	defer scanner.stop()
	for remainingBytes := maxPointDeletionBytes; prefix.rowCount > 0 && remainingBytes > 0; {
		position, err := scanner.readNext()
		if err != nil || position.state != cursorAtRow {
			return err
		}
		if position.row.IsLive(step.state.TimeMs) {
			prefix.rowCount--
			remainingBytes -= len(position.row.Value)
		}
	}
	return nil
}

// searchRecords returns the applied index of state, which precedes the view's iterator, or 0 if any opaque ID may have a record.
func (p *Prefetch) searchRecords(state *wire.ShardState) (unrecordedIndex uint64, err error) {
	source := namespace{p.searched.NamespaceId, p.searched.ShardKey}
	reader := recordReader{view: &p.view, state: state, watermarkMs: state.RequestWatermarkMs}
	// The end of the conversion deletes legacy records whose keyed ones the search may have missed.
	isUnrecorded := len(state.RecordMigrationCursor) == 0
	for _, operation := range p.searched.Operations {
		if !hasOpaqueID(operation) {
			continue
		}
		id := parseRequestID(operation.RequestId, state)
		address := newRecordAddress(p.keyBuffer, id, source.locatePartition(operation.PartitionKey), state)
		p.keyBuffer = address.key
		stored, err := reader.findRecord(&address, operation)
		if err != nil {
			return 0, err
		}
		isUnrecorded = isUnrecorded && stored == nil
	}
	if !isUnrecorded {
		return 0, nil
	}
	return state.AppliedIndex, nil
}
