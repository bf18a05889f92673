package kv

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// listSavedRows returns "partition=value" for the rows of all saved replicas.
func (f *fixture) listSavedRows() (rows []string) {
	names, err := f.fs.List(testDirectory)
	requireNoError(f.t, err)
	for _, name := range names {
		if !strings.HasPrefix(name, "saved-shard-") {
			continue
		}
		saved, err := OpenSavedReplica(f.fs, f.fs.PathJoin(testDirectory, name))
		requireNoError(f.t, err)
		requireNoError(f.t, saved.VisitRows(func(row *wire.BackupRow) error {
			rows = append(rows, fmt.Sprintf("%s=%s", row.PartitionKey, row.Value))
			return nil
		}))
		requireNoError(f.t, saved.Close())
	}
	slices.Sort(rows)
	return rows
}

func TestRowsOfDifferingReplicaAreSavedBeforeDeletion(t *testing.T) {
	destroyShard := func(f, _ *fixture) error {
		return f.store.DestroyShard(f.shard, &wire.Tombstone{ShardId: 1, ReplicaId: 1})
	}
	installSnapshot := func(f, sender *fixture) error { return f.installChunks(sender.shard.State(), sender.readChunks(1<<20)) }
	for name, test := range map[string]struct {
		isCorrupt, isSenderCorrupt bool
		deleteRows                 func(f, sender *fixture) error
	}{
		"correct shard is destroyed": {deleteRows: destroyShard},
		"corrupt shard is destroyed": {isCorrupt: true, deleteRows: destroyShard},
		"correct shard is replaced":  {deleteRows: installSnapshot},
		"corrupt shard is replaced":  {isCorrupt: true, deleteRows: installSnapshot},
		"snapshot is corrupt":        {isSenderCorrupt: true, deleteRows: installSnapshot},
	} {
		t.Run(name, func(t *testing.T) {
			f, sender := newFixture(t), newFixture(t)
			sender.apply(newPut("a", "", "sender"))
			f.apply(newPut("a", "", "old"), newPut("deleted", "", "x"), withOptions(newPut("expired", "", "x"), &wire.OperationOptions{TtlMs: 1}))
			requireNoError(t, f.store.Flush())
			if test.isSenderCorrupt {
				requireNoError(t, sender.shard.MarkCorrupt())
			}
			if test.isCorrupt {
				requireNoError(t, f.shard.MarkCorrupt())
				f = f.crash()
			}
			f.advanceTime(time.Second)
			f.apply(newPut("a", "", "own"), newPut("b", "", "buffered"), newOperation(wire.OpDelete, "deleted", ""))
			requireNoError(t, test.deleteRows(f, sender))
			// The copy outlives the tables of the store.
			requireNoError(t, f.store.db.Compact(t.Context(), []byte{0}, []byte{math.MaxUint8}, true))
			f = f.crash()
			var expected []string
			if test.isCorrupt || test.isSenderCorrupt {
				expected = []string{"a=own", "b=buffered"}
			}
			if rows := f.listSavedRows(); !slices.Equal(rows, expected) {
				t.Errorf("saved rows=%q, expected %q", rows, expected)
			}
			if f.shard != nil && f.shard.State().IsCorrupt != test.isCorrupt {
				t.Errorf("state=%v, expected is_corrupt=%t", f.shard.State(), test.isCorrupt)
			}
		})
	}
}

func TestChildOfCorruptShardSavesOnlyItsRows(t *testing.T) {
	const splitHash = 1 << 63
	f := newFixture(t)
	var expected []string
	for index := range 10 {
		partitionKey := fmt.Sprint(index)
		if f.apply(newPut(partitionKey, "", "v")); wire.HashKey([]byte(partitionKey)) >= splitHash {
			expected = append(expected, partitionKey+"=v")
		}
	}
	requireNoError(t, f.shard.MarkCorrupt())
	batch := f.shard.NewBatch()
	child := batch.Split(&wire.Split{Child: newState(2, splitHash, math.MaxUint64).Shard}, 100)
	requireNoError(t, batch.Commit())
	requireNoError(t, f.store.DiscardChild(child))
	if rows := f.crash().listSavedRows(); len(rows) == 0 || !slices.Equal(rows, expected) {
		t.Errorf("saved rows=%q, expected %q", rows, expected)
	}
}
