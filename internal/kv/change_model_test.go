package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

type copiedKey struct{ partitionKey, sortKey string }

type copiedRow struct {
	value                string
	version, expiresAtMs uint64
}

// A feedCopy applies changes as docs/change-feed.md tells a consumer to.
type feedCopy struct {
	rows map[copiedKey]copiedRow
	// changedLists has the lists to read again. An empty sort key stands for all of a partition.
	changedLists map[copiedKey]bool
}

func (c *feedCopy) applyChange(change *wire.Change) {
	for _, mutation := range change.Mutations {
		key := copiedKey{string(change.PartitionKey), string(mutation.SortKey)}
		hasPrefix := func(other copiedKey) bool {
			return other.partitionKey == key.partitionKey && strings.HasPrefix(other.sortKey, key.sortKey)
		}
		switch mutation.Type {
		case wire.MutationPut:
			c.rows[key] = copiedRow{string(mutation.Value), mutation.Version, mutation.ExpiresAtMs}
		case wire.MutationDelete:
			delete(c.rows, key)
		case wire.MutationDeletePrefix:
			maps.DeleteFunc(c.rows, func(other copiedKey, _ copiedRow) bool { return hasPrefix(other) })
			c.changedLists[key] = c.changedLists[key] || key.sortKey == ""
		case wire.MutationExpireHash:
			for other, row := range c.rows {
				if hasPrefix(other) && other != key && (row.expiresAtMs == 0 || row.expiresAtMs > change.CommitTimeMs) {
					c.rows[other] = copiedRow{row.value, mutation.Version, mutation.ExpiresAtMs}
				}
			}
		default:
			c.changedLists[key] = true
		}
	}
}

// readRowsAndLists returns the live rows, and the content of each list.
func (f *fixture) readRowsAndLists() (rows map[copiedKey]copiedRow, lists map[copiedKey]string) {
	rows, lists = map[copiedKey]copiedRow{}, map[copiedKey]string{}
	for _, row := range f.readBackup().Rows {
		if !wire.IsListNamespace(row.NamespaceId) {
			rows[copiedKey{string(row.PartitionKey), string(row.SortKey)}] = copiedRow{string(row.Value), row.Version, row.ExpiresAtMs}
			continue
		}
		listKey, _ := rediscmd.FindKeyOfRow(row.PartitionKey, row.SortKey)
		lists[copiedKey{string(row.PartitionKey), string(listKey)}] += fmt.Sprint(row.Version, ",")
	}
	return rows, lists
}

// drawFeedCommand leaves out the restores of earlier releases, which no shard with a feed applies.
func (g *logGenerator) drawFeedCommand(f *fixture) *wire.Command {
	for {
		command := g.drawCommand(f)
		if !slices.ContainsFunc(command.Requests, func(request *wire.Request) bool {
			return slices.ContainsFunc(request.Operations, func(operation *wire.Operation) bool {
				return operation.Type == wire.OpRestore
			})
		}) {
			return command
		}
	}
}

func TestSnapshotAndChangesEqualRowsAfterAnyWrite(t *testing.T) {
	seedCount := 12
	if testing.Short() {
		seedCount = 1
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := &logGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 3)), entryVersion: wire.MaxEntryVersion, timeMs: startTimeMs}
			f := newFeedFixture(t)
			copied, positions := &feedCopy{rows: map[copiedKey]copiedRow{}}, f.getChangePositions()
			var previousLists map[copiedKey]string
			for round := range 150 {
				_, err := f.commitCommand(g.drawFeedCommand(f))
				requireNoError(t, err)
				var changes []*wire.Change
				changes, positions = f.readChanges(positions, "", chooseFrom(g, 1, 2000, 1<<20))
				copied.changedLists = map[copiedKey]bool{}
				for _, change := range changes {
					copied.applyChange(change)
				}
				maps.DeleteFunc(copied.rows, func(_ copiedKey, row copiedRow) bool {
					return row.expiresAtMs != 0 && row.expiresAtMs <= f.shard.State().TimeMs
				})
				rows, lists := f.readRowsAndLists()
				if !maps.Equal(copied.rows, rows) {
					t.Fatalf("round=%d: the copy has rows=%.2000v, expected %.2000v", round, copied.rows, rows)
				}
				for key, content := range lists {
					if content != previousLists[key] && !copied.changedLists[key] {
						t.Fatalf("round=%d: list=%v has changed, expected a mutation for it", round, key)
					}
				}
				previousLists = lists
			}
		})
	}
}

func TestChangesDependOnlyOnLog(t *testing.T) {
	seedCount, roundCount := 6, 25
	if testing.Short() {
		seedCount, roundCount = 1, 5
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := &logGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 4)), entryVersion: wire.MaxEntryVersion, timeMs: startTimeMs}
			pair := &replicaPair{
				logGenerator: &logGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 5))}, t: t, reference: newFixture(t),
				subject: newFixture(t),
			}
			for round := range roundCount {
				for index := range 1 + g.IntN(8) {
					command := &wire.Command{EntryVersion: wire.MaxEntryVersion, TimeMs: g.timeMs}
					switch draw := g.IntN(25); {
					case round+index == 0 || draw == 0:
						command.Feeds = &wire.FeedSettings{Revision: uint64(len(pair.log) + 1), NamespaceIds: []uint32{testNamespaceID}}
					case draw == 1:
						command.FirstKeptChangeHour = getHour(g.timeMs) + uint32(g.IntN(2))
					case draw == 3 && g.IntN(3) == 0:
						command.LastExpiredChangeVersion = uint64(g.IntN(int(pair.reference.shard.State().LastVersion) + 2))
					case draw == 2:
						g.timeMs += uint64(g.IntN(15)) * hourMs
					default:
						command = g.drawFeedCommand(pair.reference)
					}
					results, err := pair.reference.commitCommand(command)
					requireNoError(t, err)
					pair.log, pair.expected = append(pair.log, command), append(pair.expected, results)
				}
				// The subject may have crashed after it had caught up.
				if pair.catchUp(); pair.subject.shard.State().AppliedIndex < uint64(len(pair.log)) {
					continue
				}
				pair.subject.timeMs = g.timeMs
				positions := pair.reference.getChangePositions()
				positions[0].Version = max(pair.reference.shard.State().Feeds.ExpiredVersion, 1)
				actual, expected := pair.subject.readAllChanges(positions), pair.reference.readAllChanges(positions)
				// The order of two partitions' changes depends on whether the replica reads them from its tail.
				byPartition := func(left, right *wire.Change) int { return bytes.Compare(left.PartitionKey, right.PartitionKey) }
				slices.SortStableFunc(actual, byPartition)
				slices.SortStableFunc(expected, byPartition)
				if !slices.EqualFunc(actual, expected, (*wire.Change).EqualVT) {
					t.Fatalf("round=%d: change_count=%d, expected the same %d changes", round, len(actual), len(expected))
				}
			}
		})
	}
}

func FuzzDecodeChangeRecord(f *testing.F) {
	key := append(appendChangeKey(nil, 500_000, 1, testNamespaceID, 7), make([]byte, 8)...)
	change := &wire.Change{PartitionKey: []byte("p"), Version: 7, Mutations: []*wire.Mutation{{Type: wire.MutationPut,
		Value: []byte("v")}}}
	encoded, err := appendChangeRecord(nil, key, change, &wire.ChangeDetails{LaterClockMs: 1})
	requireNoError(f, err)
	f.Add(key, encoded, false)
	f.Add(key[:5], encoded[:3], true)
	f.Fuzz(func(t *testing.T, key, encoded []byte, fixesChecksum bool) {
		if fixesChecksum && len(encoded) >= changeHeaderBytes {
			encoded = append(binary.BigEndian.AppendUint32(nil, layout.ComputeChecksum(key, encoded[crc32.Size:])),
				encoded[crc32.Size:]...)
		}
		stored, err := decodeChangeRecord(key, encoded)
		if err != nil {
			return
		}
		if !bytes.Contains(stored.change, stored.getPartitionKey()) || !bytes.HasSuffix(stored.appendToList(nil), stored.change) {
			t.Errorf("record=%x has partition_key=%x, expected a part of its change", encoded, stored.getPartitionKey())
		}
		damaged := bytes.Clone(encoded)
		damaged[len(damaged)-1] ^= 1
		if _, err := decodeChangeRecord(key, damaged); err == nil {
			t.Errorf("record=%x was decoded with a flipped bit, expected an error", encoded)
		}
	})
}
