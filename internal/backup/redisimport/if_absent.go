package redisimport

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/backup/compare"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// startRechecks prepares the checker for the copies that the source has outdated. A condition cannot protect those:
// the application's delete of a key that is not yet copied leaves no trace in the cluster.
func (i *importer) startRechecks() {
	i.checker = compare.Checker{Check: i.checkKeys, Options: compare.Options{
		RecheckDelay: compare.DefaultRecheckDelay, ExpiryTolerance: compare.DefaultExpiryTolerance,
		Repairs: true, DeletesExtra: true, RepairsAtOnce: true, Parallelism: i.Parallelism,
		ReportDifference: func(difference compare.Difference) error {
			if !difference.IsRepaired {
				i.result.OutdatedCount++
				i.ReportNotice(fmt.Sprintf("copied key=%.200q, but it has changed meanwhile and still differs: %s",
					difference.Key, difference.Kind))
			}
			return nil
		},
	}}
}

// resumeRechecks finishes what an interrupted run has left. Of its last page it only deletes what the source has lost,
// because any other difference there can be a newer write.
func (i *importer) resumeRechecks(ctx context.Context) error {
	deleted, err := i.selectAbsentFromSource(ctx, decodeKeys(i.checkpoint.AbsentKeys))
	if err != nil {
		return err
	}
	keys := slices.Concat(deleted, decodeKeys(i.checkpoint.OutdatedKeys), decodeKeys(i.checkpoint.UnfinishedKeys))
	if err := i.addRechecks(ctx, keys); err != nil {
		return err
	}
	return i.finishRechecks(ctx)
}

func (i *importer) finishRechecks(ctx context.Context) error {
	if err := i.checker.FinishChecks(ctx); err != nil {
		return err
	}
	i.checkpoint.OutdatedKeys = nil
	return nil
}

func decodeKeys(encoded [][]byte) []string {
	keys := make([]string, len(encoded))
	for index, key := range encoded {
		keys[index] = string(key)
	}
	return keys
}

func (i *importer) addRechecks(ctx context.Context, keys []string) error {
	if err := i.checker.AddKeys(ctx, i.listNames(keys)); err != nil {
		return err
	}
	i.checkpoint.AbsentKeys = nil
	i.checkpoint.OutdatedKeys = nil
	for _, name := range i.checker.ListSuspects() {
		i.checkpoint.OutdatedKeys = append(i.checkpoint.OutdatedKeys, []byte(name.Key))
	}
	return nil
}

// copyAbsentKeys copies those of keys that the cluster lacks.
func (i *importer) copyAbsentKeys(ctx context.Context, keys []string) error {
	keys, err := i.selectAbsentFromCluster(ctx, keys)
	if err != nil {
		return err
	}
	for _, key := range keys {
		i.checkpoint.AbsentKeys = append(i.checkpoint.AbsentKeys, []byte(key))
	}
	if err := i.saveCheckpoint(); err != nil {
		return err
	}
	if err := i.copyKeys(ctx, keys, false); err != nil {
		return err
	}
	outdated := i.changedKeys
	i.changedKeys = nil
	return i.addRechecks(ctx, outdated)
}

// selectAbsentFromCluster counts the other keys as existing. It keeps the invalid ones, so that the copy reports them.
func (i *importer) selectAbsentFromCluster(ctx context.Context, keys []string) (absent []string, err error) {
	for batch := range slices.Chunk(keys, wire.MaxBatchOperations) {
		var valid []string
		var reads []*wire.Operation
		for _, current := range newEntries(batch) {
			if current.hasFailed() {
				absent = append(absent, current.key)
				continue
			}
			key := []byte(current.key)
			program := append(rediscmd.AppendProgramHeader(nil, 0), newAbsenceCondition(key).Command...)
			valid = append(valid, current.key)
			reads = append(reads, &wire.Operation{Type: wire.OpRedisRead, PartitionKey: rediscmd.GetPartitionKey(key), Value: program})
		}
		if len(reads) == 0 {
			continue
		}
		results, err := i.sender.SendOperations(ctx, i.Namespace, reads)
		if err != nil {
			return nil, fmt.Errorf("read from namespace=%q: %w", i.Namespace, err)
		}
		for index, result := range results {
			if string(result.Value) == ":1\r\n" {
				i.result.ExistingCount++
			} else {
				absent = append(absent, valid[index])
			}
		}
	}
	return absent, nil
}

func newAbsenceCondition(key []byte) rediscmd.Condition {
	return rediscmd.NewIntegerCondition(0, []byte("exists"), key)
}

// findOutdatedCopies reads the written entries from the source again, and adds those that have changed to i.changedKeys.
func (i *importer) findOutdatedCopies(ctx context.Context, entries []*entry) error {
	var keys []string
	written := map[string]*entry{}
	for _, current := range entries {
		if current.err == nil || errors.Is(current.err, errCopyChanged) {
			keys = append(keys, current.key)
			written[current.key] = current
		}
	}
	return i.reader.readKeys(ctx, keys, func(latest []*entry) error {
		for _, current := range latest {
			copied := written[current.key]
			copied.sortFields()
			if current.prepareComparison() != compare.Equal || i.classifyEntry(current, copied.getValue()) != compare.Equal {
				copied.err = nil
				i.addChangedKey(current.key)
			}
		}
		return nil
	})
}
