package redisimport

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/gomodule/redigo/redis"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/compare"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// Compare checks every key that matches options.Match and exists in either store from start to end. It needs no checkpoint.
func Compare(
	ctx context.Context, sender backup.Sender, options Options, checks compare.Options, progress *backup.Progress,
) (compare.Result, error) {
	i := &importer{Options: options, sender: sender, progress: progress}
	i.checker = compare.Checker{Options: checks, Check: i.checkKeys}
	// Its end closes the connections.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := i.compareDatabase(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return i.checker.Result, err
}

func (i *importer) getDestination() compare.Namespace {
	return compare.Namespace{Sender: i.sender, Name: i.Namespace}
}

func (i *importer) compareDatabase(ctx context.Context) error {
	server, err := i.connectSource(ctx)
	if err != nil {
		return err
	}
	if server.keyCount == 0 && i.checker.DeletesExtra {
		return compare.ErrEmptySource
	}
	i.progress.StartPhase("comparing")
	for cursor, hasNextPage := firstCursor, true; hasNextPage; hasNextPage = cursor != firstCursor {
		keys, nextCursor, err := i.scanPage(ctx, cursor)
		if err != nil {
			return err
		}
		if err := i.addChecks(ctx, keys); err != nil {
			return err
		}
		if _, err := i.updateBudget(ctx); err != nil {
			return err
		}
		cursor = nextCursor
	}
	// Otherwise a key that the source has lost since its scan would be a suspect twice.
	if err := i.checker.FinishChecks(ctx); err != nil {
		return err
	}
	i.progress.StartPhase("finding extra keys")
	err = i.getDestination().VisitKeys(ctx, func(items []*wire.Item) error {
		var keys []string
		for _, item := range items {
			if rediscmd.MatchGlob([]byte(i.Match), item.SortKey) {
				keys = append(keys, string(item.SortKey))
			}
		}
		keys, err := i.selectAbsentFromSource(ctx, keys)
		if err != nil {
			return err
		}
		return i.addChecks(ctx, keys)
	})
	if err != nil {
		return err
	}
	return i.checker.FinishChecks(ctx)
}

// listNames sorts keys and leaves out the repeated ones, which SCAN can return.
func (i *importer) listNames(keys []string) (names []compare.Name) {
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		names = append(names, compare.Name{Namespace: i.Namespace, Key: key, IsRedisKey: true})
	}
	return names
}

func (i *importer) addChecks(ctx context.Context, keys []string) error {
	names := i.listNames(keys)
	i.checker.Result.ComparedCount += int64(len(names))
	i.progress.AddCounts(backup.Counts{RowCount: int64(len(names))})
	return i.checker.AddKeys(ctx, names)
}

// selectAbsentFromSource leaves out the keys that belong to another node of a Redis Cluster.
func (i *importer) selectAbsentFromSource(ctx context.Context, keys []string) (absent []string, err error) {
	listCommands := func(e *entry) []sourceCommand { return []sourceCommand{newSourceCommand("EXISTS", e.key)} }
	err = i.reader.useConnection(ctx, len(keys)*replyOverheadBytes, func(c sourceConnection) error {
		return runPipeline(c, newEntries(keys), listCommands, func(e *entry, replies []any) error {
			count, err := redis.Int(replies[0], nil)
			if hasErrorPrefix(err, "MOVED") {
				return nil
			} else if err == nil && count == 0 {
				absent = append(absent, e.key)
			}
			return err
		})
	})
	return absent, err
}

// A suspectMap has suspects by key.
type suspectMap map[string]*compare.Suspect

// checkKeys is a compare.CheckFunc. It reads the source before the cluster, and the unequal keys again after it. A repair uses
// that second read, which has every write that the application has made to the source before one that the cluster has shown.
func (i *importer) checkKeys(ctx context.Context, suspects []*compare.Suspect) error {
	keys := make([]string, len(suspects))
	suspectsByKey := make(suspectMap, len(suspects))
	for index, suspect := range suspects {
		keys[index] = suspect.Key
		suspectsByKey[suspect.Key] = suspect
	}
	return i.reader.readKeys(ctx, keys, func(entries []*entry) error {
		unequal, err := i.readUnequalKeys(ctx, entries, suspectsByKey)
		if err != nil || len(unequal) == 0 {
			return err
		}
		return i.reader.readKeys(ctx, slices.Collect(maps.Keys(unequal)), func(entries []*entry) error {
			return i.repairEntries(ctx, entries, unequal, suspectsByKey)
		})
	})
}

// readUnequalKeys returns what the cluster has for those of entries that are not equal, and records the check of the others.
func (i *importer) readUnequalKeys(ctx context.Context, entries []*entry, suspects suspectMap) (map[string]compare.StoredKey, error) {
	var keys []string
	var readable []*entry
	for _, current := range entries {
		if kind := current.prepareComparison(); kind != compare.Equal {
			suspects[current.key].RecordCheck(kind, 0)
			continue
		}
		keys = append(keys, current.key)
		readable = append(readable, current)
	}
	stored, err := i.getDestination().ReadKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	unequal := map[string]compare.StoredKey{}
	for index, current := range readable {
		if kind := i.classifyEntry(current, stored[index].Value); kind == compare.Equal {
			suspects[current.key].RecordCheck(kind, 0)
		} else {
			unequal[current.key] = stored[index]
		}
	}
	return unequal, nil
}

// repairEntries records the check of entries, which were read after stored, and writes those that their suspects ask for.
func (i *importer) repairEntries(ctx context.Context, entries []*entry, stored map[string]compare.StoredKey, suspects suspectMap) error {
	var repairs []*entry
	for _, current := range entries {
		actual := stored[current.key]
		if kind := current.prepareComparison(); kind != compare.Equal {
			suspects[current.key].RecordCheck(kind, 0)
			continue
		}
		kind := i.classifyEntry(current, actual.Value)
		if suspects[current.key].RecordCheck(kind, compare.ComputeDigest(current.getValue(), actual.Value)) {
			current.conditions = actual.Conditions
			repairs = append(repairs, current)
		}
	}
	if err := i.sendRounds(ctx, planRounds(repairs, false)); err != nil {
		return err
	}
	for _, current := range repairs {
		if !errors.Is(current.err, errConditionFailed) {
			suspects[current.key].RecordRepair()
		}
	}
	return nil
}

// prepareComparison sorts a hash's fields, and makes a removed key an entry without content, whose write deletes it.
// It returns compare.Equal, or why the entry cannot be compared.
func (e *entry) prepareComparison() compare.Kind {
	switch {
	case errors.Is(e.err, errKeyRemoved):
		*e = entry{keyType: stringType, key: e.key}
	case errors.Is(e.err, errKeyChanged):
		return compare.Changing
	case e.hasFailed() || e.validateContent() != nil:
		return compare.Unsupported
	case e.keyType == hashType:
		e.sortFields()
		e.keepHashExpiry()
	}
	return compare.Equal
}

func (e *entry) sortFields() {
	if e.keyType == hashType {
		pairs := slices.Collect(slices.Chunk(e.content, 2))
		slices.SortFunc(pairs, func(a, b [][]byte) int { return bytes.Compare(a[0], b[0]) })
		e.content = slices.Concat(pairs...)
	}
}

func (e *entry) getValue() compare.Value {
	if len(e.content) == 0 {
		return compare.Value{}
	}
	return compare.Value{Type: e.typeName, Content: e.content, ExpiresAtMs: e.expiresAtMs, FieldExpiries: e.fieldExpiries}
}

func (i *importer) classifyEntry(e *entry, actual compare.Value) compare.Kind {
	return i.checker.Classify(e.getValue(), actual, int64(i.sender.GetTimeMs()))
}
