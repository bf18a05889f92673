package kv

import (
	"bytes"
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxScanSkippedRows bounds the expired or deleted rows that one page passes over.
	maxScanSkippedRows = 4096
	// maxScanSkippedBytes bounds the values of those rows.
	maxScanSkippedBytes = 4 * wire.MaxScanPageBytes
	// skippedKeyBytes is the response budget that passing over a key costs, about that of a small item.
	skippedKeyBytes = 64
	// itemSlabSize is the number of scan items per allocation.
	itemSlabSize = 32
)

// A scanPage accumulates the result of a scan.
type scanPage struct {
	cache.Scan
	detail           *wire.ResultDetail
	limit, itemCount int
	sizeBytes        int
	skippedRowCount  int
	skippedBytes     int
	itemSlab         []wire.Item
	// isFromCache means that keys and values stay valid, so the items need no copies.
	isFromCache bool
	// lastSortKey is that of the last item, once the page is full.
	lastSortKey []byte
	// encodedBytes is the size of the items for a call with a ReplyReserver. They are in buffer unless there is a refusal.
	encodedBytes int
	buffer       *[]byte
	refusal      *wire.Result
}

func newScanPage(target partition, operation *wire.Operation) scanPage {
	page := scanPage{detail: &wire.ResultDetail{}, limit: wire.DefaultScanLimit}
	page.IsReverse = operation.GetOptions().GetReverse()
	if limit := operation.GetOptions().GetLimit(); limit != 0 {
		page.limit = int(min(limit, wire.MaxScanLimit))
	}
	prefix := target.encodeRowKey(operation.SortKey)
	page.Prefix = prefix[:len(prefix)-len(operation.SortKey)]
	page.Lower, page.Upper = getScanBounds(target, prefix, operation.Options)
	return page
}

// executeScan charges budget for the keys that it passes over, as if it had returned them. Otherwise
// a batch of scans over dead keys would occupy a worker, or the apply goroutine, for many seconds.
func (v *view) executeScan(target partition, step readStep, budget *responseBudget) error {
	options := step.call.Operation.Options
	page := newScanPage(target, step.call.Operation)
	if bytes.Compare(page.Lower, page.Upper) >= 0 {
		step.call.Result.Detail = page.detail
		return nil
	}
	scanner, err := v.startScan(step.call.Shard, step,
		scanRange{lower: page.Lower, upper: page.Upper, reverse: page.IsReverse, maxKeyCount: page.limit + maxScanSkippedRows})
	if err != nil {
		return err
	}
	defer scanner.stop()
	if step.call.ReplyReserver == nil {
		v.arena.expectedValueCount += page.limit
	}
	defer page.releaseBuffer()
	var recorder scanRecorder
	if step.cacheEpoch%2 == 0 && (options == nil || options.ResumeAfter == nil && len(options.StartKey)+len(options.EndKey) == 0) {
		recorder.rows = v.scratch.Reset()
	}
	err = page.fill(func() (cursorPosition, error) { return recorder.advanceScanner(scanner, page.Prefix) }, step, &v.arena)
	page.setResult(step.call, &v.arena)
	if err == nil && recorder.rows != nil {
		step.call.Shard.cache.FillPartition(recorder.buildRange(target, page.Scan, page.limit), step.cacheEpoch)
	}
	skippedKeyCount := max(scanner.countSteps()-page.itemCount, 0)
	budget.remainingBytes -= skippedKeyCount*skippedKeyBytes + page.skippedBytes
	return err
}

// getScanBounds intersects the keys that have prefix with the range of options, and with the keys that follow options.ResumeAfter.
func getScanBounds(target partition, prefix []byte, options *wire.OperationOptions) (lower, upper []byte) {
	lower, upper = prefix, layout.GetPrefixEnd(prefix)
	if start := options.GetStartKey(); len(start) > 0 {
		lower = slices.MaxFunc([][]byte{lower, target.encodeRowKey(start)}, bytes.Compare)
	}
	if end := options.GetEndKey(); len(end) > 0 {
		upper = slices.MinFunc([][]byte{upper, target.encodeRowKey(end)}, bytes.Compare)
	}
	if options == nil || options.ResumeAfter == nil {
		return lower, upper
	}
	resumeKey := target.encodeRowKey(options.ResumeAfter)
	if options.Reverse && bytes.Compare(resumeKey, upper) < 0 {
		upper = resumeKey
	}
	if !options.Reverse && bytes.Compare(resumeKey, lower) >= 0 {
		lower = layout.GetSuccessor(resumeKey)
	}
	return lower, upper
}

// fill reads one live row past a full page, so that the last page has no ResumeAfter. The keys of
// The positions of readNext are sort keys.
func (p *scanPage) fill(readNext func() (cursorPosition, error), step readStep, values *arena) error {
	for {
		position, err := readNext()
		if err != nil || position.state == cursorExhausted {
			return err
		}
		sortKey := position.key
		switch {
		case position.state == cursorPaused:
			p.setResumeAfter(sortKey)
			return nil
		case !position.row.IsLive(step.state.TimeMs):
			p.skippedRowCount++
			p.skippedBytes += len(position.row.Value)
			if p.skippedRowCount > maxScanSkippedRows || p.skippedBytes > maxScanSkippedBytes {
				p.setResumeAfter(sortKey)
				return nil
			}
		case position.row.IsExpired(step.call.NowMs):
			step.call.NeedsLog = true
			return nil
		case p.isFull():
			step.call.observeExpiry(position.row)
			p.detail.ResumeAfter = p.lastSortKey
			return nil
		default:
			step.call.observeExpiry(position.row)
			if step.call.ReplyReserver == nil {
				p.addItem(sortKey, position.row, values)
			} else {
				p.addEncodedItem(sortKey, position.row, step.call)
			}
			p.itemCount++
			if p.sizeBytes += resultOverheadBytes + len(sortKey) + len(position.row.Value); p.isFull() {
				p.lastSortKey = append([]byte{}, sortKey...)
			}
		}
	}
}

func (p *scanPage) isFull() bool {
	return p.itemCount == p.limit || p.sizeBytes >= wire.MaxScanPageBytes
}

// addEncodedItem reserves the item before it copies it. After a refusal it only measures the page, so that the
// gateway knows how much to reserve for a second attempt.
func (p *scanPage) addEncodedItem(sortKey []byte, stored layout.Row, call *ReadCall) {
	item := wire.Item{SortKey: sortKey, Value: stored.Value, Version: stored.Version, ExpiresAtMs: stored.ExpiresAtMs}
	offset := p.encodedBytes
	if p.encodedBytes += wire.MeasureEncodedItem(&item); p.refusal == nil {
		p.refusal = call.reserveReply(p.encodedBytes)
	}
	if p.refusal != nil {
		return
	}
	if p.buffer == nil {
		p.buffer = pageBufferPool.Get().(*[]byte)
	}
	*p.buffer = wire.AppendEncodedItem((*p.buffer)[:offset], &item)
}

// pageBufferPool has about one buffer for each page that is built at the same time. A buffer in the view would
// also be held by each read that waits for a worker.
var pageBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func (p *scanPage) releaseBuffer() {
	if p.buffer != nil {
		pageBufferPool.Put(p.buffer)
	}
}

// measureMemory returns the size of the page's result, also if that is refused.
func (p *scanPage) measureMemory() int {
	return (&wire.Result{Detail: p.detail}).MeasureMemory() + p.encodedBytes
}

// setResult gives call the completed page, or its refusal.
func (p *scanPage) setResult(call *ReadCall, values *arena) {
	if p.refusal != nil {
		p.refusal.Detail.RequiredBytes = uint32(p.measureMemory())
		setResult(call.Result, p.refusal)
		return
	}
	if call.Result.Detail = p.detail; p.encodedBytes > 0 {
		p.detail.SetEncodedItems(values.copyBytes(*p.buffer))
	}
}

func (p *scanPage) addItem(sortKey []byte, stored layout.Row, values *arena) {
	if len(p.itemSlab) == 0 {
		p.itemSlab = wire.ItemPool.Structs.Allocate(values.source, min(p.limit-len(p.detail.Items), itemSlabSize))
	}
	if p.detail.Items == nil {
		p.detail.Items = wire.ItemPool.Pointers.Allocate(values.source, len(p.itemSlab))[:0]
	}
	item := &p.itemSlab[0]
	p.itemSlab = p.itemSlab[1:]
	item.SortKey, item.Value, item.Version, item.ExpiresAtMs = sortKey, stored.Value, stored.Version, stored.ExpiresAtMs
	if !p.isFromCache {
		values.expectedValueCount--
		item.SortKey, item.Value = values.copyBytes(sortKey), values.copyBytes(stored.Value)
	}
	p.detail.Items = append(p.detail.Items, item)
}

// setResumeAfter stores a non-nil slice even for the empty sort key, because nil means the last page.
func (p *scanPage) setResumeAfter(sortKey []byte) {
	p.detail.ResumeAfter = append([]byte{}, sortKey...)
}
