package kv

import (
	"math"

	"github.com/kiwave/kvgate/internal/wire"
)

// setFeeds leaves only the feeds of namespaceIDs.
func (f *fixture) setFeeds(namespaceIDs ...uint32) *fixture {
	settings := &wire.FeedSettings{Revision: f.shard.State().Feeds.GetRevision() + 1, NamespaceIds: namespaceIDs}
	_, err := f.commitCommand(&wire.Command{TimeMs: f.timeMs, EntryVersion: wire.MaxEntryVersion, Feeds: settings})
	requireNoError(f.t, err)
	return f
}

func newFeedFixture(t reporter) *fixture {
	return newFixture(t).setFeeds(testNamespaceID)
}

func (f *fixture) getChangePositions() []*wire.ChangePosition {
	hashRange := f.shard.State().Shard.HashRange
	return []*wire.ChangePosition{{First: hashRange.First, Last: hashRange.Last, Version: f.shard.State().LastVersion}}
}

// readChangePage reads the partition with partitionKey, or all if that is empty.
func (f *fixture) readChangePage(positions []*wire.ChangePosition, partitionKey string, budgetBytes int) *wire.Result {
	if partitionKey != "" {
		hash := f.namespace.shardKey.HashPartition([]byte(partitionKey))
		positions = wire.ClipPositions(positions, hash, hash)
	}
	query, err := (&wire.ChangeQuery{Positions: positions, IsPartition: partitionKey != ""}).MarshalVT()
	requireNoError(f.t, err)
	calls := f.newCalls(&wire.Operation{
		Type: wire.OpReadChanges, PartitionKey: []byte(partitionKey), Value: query,
		Options: &wire.OperationOptions{HashRange: &wire.HashRange{First: positions[0].First, Last: positions[0].First}},
	})
	requireNoError(f.t, f.store.Read(nil, f.namespace.id, calls, budgetBytes))
	return calls[0].Result
}

func (f *fixture) decodeChangePage(result *wire.Result) (*wire.ShardChanges, []*wire.Change) {
	f.t.Helper()
	requireCode(f.t, result, wire.CodeOK)
	page, list := &wire.ShardChanges{}, &wire.ChangeList{}
	requireNoError(f.t, page.UnmarshalVT(result.Value))
	requireNoError(f.t, list.UnmarshalVT(page.Changes))
	return page, list.Changes
}

// readChanges reads pages of budgetBytes until it is caught up.
func (f *fixture) readChanges(
	positions []*wire.ChangePosition, partitionKey string, budgetBytes int,
) (changes []*wire.Change, next []*wire.ChangePosition) {
	f.t.Helper()
	for {
		page, pageChanges := f.decodeChangePage(f.readChangePage(positions, partitionKey, budgetBytes))
		if changes, positions = append(changes, pageChanges...), page.Positions; page.IsComplete {
			return changes, positions
		}
	}
}

func (f *fixture) readAllChanges(positions []*wire.ChangePosition) []*wire.Change {
	f.t.Helper()
	changes, _ := f.readChanges(positions, "", math.MaxInt32)
	return changes
}

// listStoredChanges returns the records of the change table in key order, expired or not.
func (f *fixture) listStoredChanges() (changes []*wire.Change, details []*wire.ChangeDetails) {
	requireNoError(f.t, f.store.engine.DrainBuffers())
	iterator, err := f.store.db.NewIter(makeTableBounds(tableChanges))
	requireNoError(f.t, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		stored, err := decodeChangeRecord(iterator.Key(), iterator.Value())
		requireNoError(f.t, err)
		changes, details = append(changes, &wire.Change{}), append(details, &wire.ChangeDetails{})
		requireNoError(f.t, changes[len(changes)-1].UnmarshalVT(stored.change))
		requireNoError(f.t, details[len(details)-1].UnmarshalVT(stored.details))
	}
	requireNoError(f.t, iterator.Close())
	return changes, details
}
