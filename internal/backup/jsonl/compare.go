package jsonl

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/compare"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// scanBatchCount is the number of partitions whose rows one request reads.
const scanBatchCount = 128

// CompareOptions modifies Compare. The namespaces are as in ImportOptions.
type CompareOptions struct {
	compare.Options
	DefaultNamespace, IntoNamespace string
}

type comparer struct {
	// importer resolves namespaces and writes the repairs of lists.
	importer *importer
	checker  compare.Checker
	lines    *sortedLines
	// startedAtMs is the time by which lines count as expired.
	startedAtMs uint64
	// unlisted has the recent partitions of the input in which the listing of keys can miss rows.
	unlisted []compare.Name
	// mutex guards pending and checker while scans run.
	mutex sync.Mutex
	// pending has the names for the next call of the checker.
	pending []compare.Name
}

// Compare checks the namespaces that input uses against what an import of it into empty ones would leave.
// An invalid line is a *LineError, and ends it before the first check.
func Compare(
	ctx context.Context, sender backup.Sender, input io.Reader, options CompareOptions, progress *backup.Progress,
) (_ compare.Result, err error) {
	lines, err := openSortedLines()
	if err != nil {
		return compare.Result{}, err
	}
	defer func() { err = errors.Join(err, lines.Close()) }()
	c := &comparer{lines: lines, startedAtMs: sender.GetTimeMs(), importer: &importer{
		ImportOptions: ImportOptions{DefaultNamespace: options.DefaultNamespace, IntoNamespace: options.IntoNamespace},
		sender:        sender, progress: progress, namespaceErrors: map[string]error{},
	}}
	c.checker = compare.Checker{Options: options.Options, Check: c.checkNames}
	progress.StartPhase("sorting")
	if err := c.sortInput(ctx, input); err != nil {
		return compare.Result{}, err
	}
	err = c.compareNamespaces(ctx)
	return c.checker.Result, err
}

func (c *comparer) sortInput(ctx context.Context, input io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	blocks := make(chan *block, maxQueuedBlocks)
	go readBlocks(ctx, newBlockReader(input, ImportOptions{}), blocks)
	return visitBlocks(ctx, blocks, func(next *block) error {
		for index := range next.lines {
			current := &next.lines[index]
			if err := c.importer.resolveNamespace(ctx, current); err != nil {
				return err
			} else if current.err != nil {
				return &LineError{Number: current.number, Cause: current.err}
			}
		}
		c.importer.progress.AddCounts(backup.Counts{RowCount: int64(len(next.lines))})
		return cmp.Or(next.readErr, c.lines.addLines(next.lines))
	})
}

func (c *comparer) compareNamespaces(ctx context.Context) error {
	cursor, err := c.lines.openCursor()
	if err != nil {
		return err
	}
	defer cursor.Close()
	c.importer.progress.StartPhase("comparing")
	var previous []byte
	var scanned compare.Name
	followsList := false
	for cursor.First(); cursor.Valid(); cursor.Next() {
		if bytes.Equal(cursor.getEncodedName(), previous) {
			continue
		}
		previous = append(previous[:0], cursor.getEncodedName()...)
		name := decodeName(previous)
		// The repair of a list deletes the rows of its key, so those are checked after it.
		if followsList && !name.IsRedisKey {
			if err := c.finishChecks(ctx); err != nil {
				return err
			}
		}
		followsList = name.IsRedisKey
		if err := c.addName(ctx, name); err != nil {
			return err
		}
		partition := compare.Name{Namespace: name.Namespace, Key: name.Key}
		if name.IsRedisKey || partition == scanned || !isUnlistedRow([]byte(name.Key), []byte(name.SortKey)) {
			continue
		}
		scanned = partition
		c.unlisted = append(c.unlisted, partition)
		if len(c.unlisted) >= scanBatchCount*c.checker.Parallelism {
			if err := c.findUnlistedRows(ctx); err != nil {
				return err
			}
		}
	}
	if err := cmp.Or(cursor.Error(), c.findUnlistedRows(ctx)); err != nil {
		return err
	}
	c.importer.progress.StartPhase("finding extra keys")
	namespaces := slices.Sorted(maps.Keys(c.importer.namespaceErrors))
	if len(namespaces) == 0 {
		if c.checker.DeletesExtra {
			return compare.ErrEmptySource
		}
		namespaces = []string{cmp.Or(c.importer.IntoNamespace, c.importer.DefaultNamespace)}
	}
	for _, namespace := range namespaces {
		visit := func(items []*wire.Item) error { return c.findExtraKeys(ctx, namespace, items) }
		if err := c.getNamespace(namespace).VisitKeys(ctx, visit); err != nil {
			return err
		}
	}
	return c.finishChecks(ctx)
}

func (c *comparer) finishChecks(ctx context.Context) error {
	if err := c.flushNames(ctx); err != nil {
		return err
	}
	return c.checker.FinishChecks(ctx)
}

func (c *comparer) getNamespace(name string) compare.Namespace {
	return compare.Namespace{Sender: c.importer.sender, Name: name}
}

func (c *comparer) addName(ctx context.Context, name compare.Name) error {
	c.pending = append(c.pending, name)
	if len(c.pending) < batchLineCount*c.checker.Parallelism {
		return nil
	}
	return c.flushNames(ctx)
}

func (c *comparer) flushNames(ctx context.Context) error {
	names := c.pending
	c.pending = nil
	c.checker.Result.ComparedCount += int64(len(names))
	c.importer.progress.AddCounts(backup.Counts{RowCount: int64(len(names))})
	return c.checker.AddKeys(ctx, names)
}

// isUnlistedRow reports whether no Redis key maps to a row, so that the listing of keys does not lead to it.
func isUnlistedRow(partitionKey, sortKey []byte) bool {
	key, _ := rediscmd.FindKeyOfRow(partitionKey, sortKey)
	return key == nil
}

func (c *comparer) findUnlistedRows(ctx context.Context) error {
	scans := map[string][]*wire.Operation{}
	for _, partition := range c.unlisted {
		scan := &wire.Operation{Type: wire.OpScan, PartitionKey: []byte(partition.Key)}
		scans[partition.Namespace] = append(scans[partition.Namespace], scan)
	}
	c.unlisted = nil
	for namespace, operations := range scans {
		if err := c.findExtraRows(ctx, namespace, operations, true); err != nil {
			return err
		}
	}
	return nil
}

// findExtraKeys takes a page of a listing of keys. It also scans the key of a list, which can hide rows.
func (c *comparer) findExtraKeys(ctx context.Context, namespace string, items []*wire.Item) error {
	cursor, err := c.lines.openCursor()
	if err != nil {
		return err
	}
	defer cursor.Close()
	var scans []*wire.Operation
	for _, item := range items {
		scans = append(scans, compare.NewKeyScan(item.SortKey))
		name := compare.Name{Namespace: namespace, Key: string(item.SortKey), IsRedisKey: true}
		if string(item.Value) == compare.ListType && !cursor.hasName(name) {
			if err := c.addName(ctx, name); err != nil {
				return err
			}
		}
	}
	return cmp.Or(cursor.Error(), c.findExtraRows(ctx, namespace, scans, false))
}

// findExtraRows adds the rows of scans that no line has, and for which isUnlistedRow equals isUnlisted.
func (c *comparer) findExtraRows(ctx context.Context, namespace string, scans []*wire.Operation, isUnlisted bool) error {
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(c.checker.Parallelism)
	for batch := range slices.Chunk(scans, scanBatchCount) {
		workers.Go(func() error {
			cursor, err := c.lines.openCursor()
			if err != nil {
				return err
			}
			defer cursor.Close()
			return c.getNamespace(namespace).VisitRows(workerCtx, batch, func(scan *wire.Operation, row *wire.Item) error {
				name := compare.Name{Namespace: namespace, Key: string(scan.PartitionKey), SortKey: string(row.SortKey)}
				if isUnlistedRow(scan.PartitionKey, row.SortKey) != isUnlisted || cursor.hasName(name) || cursor.Error() != nil {
					return cursor.Error()
				}
				c.mutex.Lock()
				defer c.mutex.Unlock()
				return c.addName(workerCtx, name)
			})
		})
	}
	return workers.Wait()
}
