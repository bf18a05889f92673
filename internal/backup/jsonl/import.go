package jsonl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/wire"
)

// DefaultParallelism is the default of ImportOptions.Parallelism.
const DefaultParallelism = 16

// maxQueuedBlocks bounds the blocks that are being parsed, and those that are being written.
const maxQueuedBlocks = 4

// ImportOptions modifies Import. A zero field selects its default.
type ImportOptions struct {
	// DefaultNamespace applies to lines without a namespace. IntoNamespace, if set, applies to all lines.
	DefaultNamespace, IntoNamespace string
	// StartLine is the number of the first line to import. The first line has the number 1.
	StartLine int64
	// Parallelism is the number of batches in flight.
	Parallelism int
	// CallTimeout bounds one batch, and RetryTimeout all attempts of it.
	CallTimeout, RetryTimeout time.Duration
	// ReportInvalid, if set, is given each invalid line in order, and the import continues.
	ReportInvalid func(*LineError)
	// IfAbsent writes only the rows and lists that do not exist.
	IfAbsent bool
	// DeletesExpired makes an expired line delete its row or list. Otherwise such a line changes nothing.
	DeletesExpired bool
	// ReportIncomplete, if set, is given a message for each list that ImportResult.IncompleteCount counts. Calls do not overlap.
	ReportIncomplete func(message string)
	// Pending is backup.Sender.Pending.
	Pending *backup.PendingWrites
	// Stops is set for an input that can differ each time, such as the output of an export. A failed import
	// saves a checksum of the lines before its NextLine there, and an import from that line must have the same.
	Stops *StopRecords
}

// LineError is an invalid line.
type LineError struct {
	Number int64
	Cause  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Number, e.Cause) }

// ImportResult is valid also after an error.
type ImportResult struct {
	// ImportedCount counts the lines before NextLine that were written.
	ImportedCount int64 `json:"imported_count"`
	InvalidCount  int64 `json:"invalid_count"`
	// ExpiredCount counts the lines whose expiry time had passed, and ExistingCount those that IfAbsent has left out.
	ExpiredCount  int64 `json:"expired_count"`
	ExistingCount int64 `json:"existing_count"`
	// IncompleteCount counts the lists of which IfAbsent may have left only the first elements.
	IncompleteCount int64 `json:"incomplete_count,omitempty"`
	// NextLine is the StartLine that continues the import. Every valid line before it has been written.
	NextLine int64 `json:"-"`
}

// importer sends each partition through one lane, which has one batch in flight. That keeps the order
// of a key's lines.
type importer struct {
	ImportOptions
	sender   backup.Sender
	progress *backup.Progress
	lanes    []chan laneTask
	// namespaceErrors has the result of checking each namespace. Only the dispatcher uses it.
	namespaceErrors map[string]error
	// reportMutex guards result.IncompleteCount and the calls of ReportIncomplete.
	reportMutex sync.Mutex
	// openBlocks are the dispatcher's blocks from whose start a failed import may have to continue, in input order.
	openBlocks []*dispatchedBlock
	result     ImportResult
	// stop is the position of result.NextLine, once the input has been read up to there.
	stop position
}

type laneTask struct {
	lines []*line
	block *dispatchedBlock
}

type dispatchedBlock struct {
	// lineCounts has the number of finished lines with each outcome.
	lineCounts [outcomeCount]atomic.Int64
	end        position
	// firstIndexes has the index in each list's first line that has not expired. Repeating the block needs that many elements.
	firstIndexes map[listName]uint64
	// written is closed when pendingTaskCount reaches 0.
	pendingTaskCount atomic.Int32
	written          chan struct{}
}

// Import writes each line of input as a put. If it stops at an invalid line, the error is a *LineError,
// all earlier lines are written and no later one is. A read of input may outlive the call.
func Import(ctx context.Context, executor backup.Executor, input io.Reader, options ImportOptions, progress *backup.Progress) (ImportResult, error) {
	options.Parallelism = cmp.Or(options.Parallelism, DefaultParallelism)
	options.CallTimeout = cmp.Or(options.CallTimeout, wire.DefaultTimeout)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, backup.DefaultRetryTimeout)
	i := &importer{ImportOptions: options, progress: progress, namespaceErrors: map[string]error{}}
	i.sender = backup.Sender{
		Executor: executor, CallTimeout: options.CallTimeout, RetryTimeout: options.RetryTimeout, Pending: options.Pending,
		SuccessCount: &atomic.Int64{}, OutageStartedAt: &atomic.Pointer[time.Time]{},
	}
	i.result.NextLine = max(options.StartLine, 1)
	progress.StartPhase("import")
	group, groupCtx := errgroup.WithContext(ctx)
	for range options.Parallelism {
		lane := make(chan laneTask, maxQueuedBlocks)
		i.lanes = append(i.lanes, lane)
		group.Go(func() error { return i.runLane(groupCtx, lane) })
	}
	blocks, dispatched := make(chan *block, maxQueuedBlocks), make(chan *dispatchedBlock, maxQueuedBlocks)
	go readBlocks(groupCtx, newBlockReader(input, options), blocks)
	group.Go(func() error { return i.collectBlocks(groupCtx, dispatched) })
	// An error of the input does not cancel the group, so the lines before it are still written.
	inputErr := visitBlocks(groupCtx, blocks, func(next *block) error { return i.dispatchBlock(groupCtx, next, dispatched) })
	close(dispatched)
	for _, lane := range i.lanes {
		close(lane)
	}
	err := cmp.Or(group.Wait(), inputErr)
	if err != nil && !errors.Is(err, ErrWrongStartLine) {
		err = errors.Join(err, options.Stops.saveStop(i.stop))
	}
	return i.result, err
}

func send[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// readBlocks closes blocks only at the end of the input.
func readBlocks(ctx context.Context, reader *blockReader, blocks chan<- *block) {
	for !reader.isDone {
		next := reader.readBlock()
		go next.parseLines()
		if send(ctx, blocks, next) != nil {
			return
		}
	}
	close(blocks)
}

// visitBlocks passes each block to visit once it is parsed.
func visitBlocks(ctx context.Context, blocks <-chan *block, visit func(*block) error) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case next, isOpen := <-blocks:
			if !isOpen {
				return nil
			}
			<-next.parsed
			if err := visit(next); err != nil {
				return err
			}
		}
	}
}

func (i *importer) dispatchBlock(ctx context.Context, source *block, dispatched chan<- *dispatchedBlock) error {
	target, linesByLane := i.openBlock(source.end)
	stopErr := source.readErr
	nowMs := i.sender.GetTimeMs()
	for index := range source.lines {
		current := &source.lines[index]
		if err := i.resolveNamespace(ctx, current); err != nil {
			return err
		}
		if current.number < i.StartLine {
			if current.err == nil && current.listKey != nil {
				addToLane(linesByLane, current)
			}
			continue
		}
		if current.err == nil && i.removesRequiredElement(current, nowMs) {
			target.end = current.position
			if err := cmp.Or(i.sendBlock(ctx, target, linesByLane, dispatched), i.waitForOpenBlocks(ctx)); err != nil {
				return err
			}
			target, linesByLane = i.openBlock(source.end)
		}
		if current.err == nil {
			target.recordFirstIndex(current, nowMs)
			addToLane(linesByLane, current)
			continue
		}
		i.result.InvalidCount++
		invalid := &LineError{Number: current.number, Cause: current.err}
		if i.ReportInvalid == nil {
			stopErr, target.end = invalid, current.position
			break
		}
		i.ReportInvalid(invalid)
	}
	return cmp.Or(i.sendBlock(ctx, target, linesByLane, dispatched), stopErr)
}

// addToLane gives each lane a contiguous range of hashes, so that its batches go to few shards.
func addToLane(linesByLane [][]*line, current *line) {
	laneIndex, _ := bits.Mul64(wire.HashKey(current.put.PartitionKey), uint64(len(linesByLane)))
	linesByLane[laneIndex] = append(linesByLane[laneIndex], current)
}

func (i *importer) openBlock(end position) (target *dispatchedBlock, linesByLane [][]*line) {
	for len(i.openBlocks) > 0 && i.openBlocks[0].pendingTaskCount.Load() == 0 {
		i.openBlocks = slices.Delete(i.openBlocks, 0, 1)
	}
	target = &dispatchedBlock{end: end, firstIndexes: map[listName]uint64{}, written: make(chan struct{})}
	i.openBlocks = append(i.openBlocks, target)
	return target, make([][]*line, len(i.lanes))
}

func (b *dispatchedBlock) recordFirstIndex(current *line, nowMs uint64) {
	if current.listKey == nil || current.isExpired(nowMs) {
		return
	}
	name := current.getListName()
	if _, isKnown := b.firstIndexes[name]; !isKnown {
		b.firstIndexes[name] = current.element.index
	}
}

// removesRequiredElement reports whether current leaves its list too short for a repeat of an open block.
// Such a line is written only after all earlier ones, so that ImportResult.NextLine is never before it by then.
func (i *importer) removesRequiredElement(current *line, nowMs uint64) bool {
	if current.listKey == nil {
		return false
	}
	name, length := current.getListName(), current.element.index+1
	if current.isExpired(nowMs) {
		length = 0
	}
	return slices.ContainsFunc(i.openBlocks, func(open *dispatchedBlock) bool { return open.firstIndexes[name] > length })
}

func (i *importer) waitForOpenBlocks(ctx context.Context) error {
	for _, open := range i.openBlocks {
		select {
		case <-open.written:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (i *importer) sendBlock(ctx context.Context, target *dispatchedBlock, linesByLane [][]*line, dispatched chan<- *dispatchedBlock) error {
	target.pendingTaskCount.Store(int32(len(i.lanes)))
	for laneIndex, lines := range linesByLane {
		if err := send(ctx, i.lanes[laneIndex], laneTask{lines: lines, block: target}); err != nil {
			return err
		}
	}
	return send(ctx, dispatched, target)
}

// collectBlocks advances the result over the blocks that are completely written, in input order.
func (i *importer) collectBlocks(ctx context.Context, dispatched <-chan *dispatchedBlock) error {
	for next := range dispatched {
		select {
		case <-next.written:
		case <-ctx.Done():
			if next.pendingTaskCount.Load() > 0 {
				return context.Cause(ctx)
			}
		}
		i.result.ImportedCount += next.lineCounts[outcomeImported].Load()
		i.result.ExpiredCount += next.lineCounts[outcomeExpired].Load()
		i.result.ExistingCount += next.lineCounts[outcomeExisting].Load()
		if next.end.number >= i.result.NextLine {
			i.result.NextLine, i.stop = next.end.number, next.end
		}
	}
	return nil
}

func (i *importer) runLane(ctx context.Context, lane <-chan laneTask) error {
	lists := newListStates()
	for first := range lane {
		// The tasks that arrived during the previous batch share the next one.
		tasks := []laneTask{first}
		lines := first.lines
		for range len(lane) {
			next := <-lane
			tasks = append(tasks, next)
			lines = append(lines, next.lines...)
		}
		selected, err := i.selectLines(ctx, lines, lists)
		if err != nil {
			return err
		}
		// A batch that fails in a later block may have finished the earlier ones.
		unwrittenNumber, err := i.writeLines(ctx, selected, lists)
		for _, task := range tasks {
			if task.block.end.number <= unwrittenNumber {
				i.finishTask(task)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (i *importer) finishTask(task laneTask) {
	for _, current := range task.lines {
		if current.number >= i.StartLine {
			task.block.lineCounts[current.outcome].Add(1)
		}
	}
	if task.block.pendingTaskCount.Add(-1) == 0 {
		close(task.block.written)
	}
}
