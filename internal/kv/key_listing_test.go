package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// listKeys returns the type of each key, and the number of rows examined. selectShard, if set, runs before each page.
func (f *fixture) listKeys(limit uint32, selectShard func(hash uint64) *fixture) (types map[string]string, rowCount uint64) {
	types = map[string]string{}
	for position := make([]byte, wire.ListingHashBytes); position != nil; {
		operation, owner := wire.NewKeyListing(position, limit), f
		if selectShard != nil {
			owner = selectShard(operation.RoutingHash(nil))
		}
		result := owner.read(operation)
		requireCode(f.t, result, wire.CodeOK)
		for _, item := range result.Detail.Items {
			if types[string(item.SortKey)] != "" {
				f.t.Fatalf("key=%q was listed twice", item.SortKey)
			}
			types[string(item.SortKey)] = string(item.Value)
		}
		if position, rowCount = result.Detail.ResumeAfter, rowCount+result.Version; bytes.Contains(position, []byte("foreign")) {
			f.t.Fatalf("position=%q has a key of another namespace", position)
		}
		if result.Version > maxListingSteps+2*listingSegmentKeys {
			f.t.Fatalf("one page examined %d rows, expected about %d at most", result.Version, maxListingSteps)
		}
	}
	return types, rowCount
}

func TestKeyListingReturnsEachKeyOnceAcrossSplits(t *testing.T) {
	f, expected := newListFixture(t), map[string]string{"wide": "hash", "long": "list"}
	for index := range 600 {
		key, kind := fmt.Sprintf([]string{"key%d", "{tag}%d"}[index%2], index), index%3
		f.apply(newProgram(0, fmt.Sprintf([]string{"set %s v", "hset %s a 1 b 2", "rpush %s a b"}[kind], key)))
		switch index % 5 {
		case 0:
			f.apply(newProgram(0, "del "+key))
		case 1:
			f.apply(newProgram(0, "pexpire "+key+" 1"))
		default:
			expected[key] = []string{"string", "hash", "list"}[kind]
		}
	}
	f.pushElements("long", 20_000)
	f.apply(generateOperations(20_000, func(index int) *wire.Operation { return newPut("wide", formatSortKey(index), "v") })...)
	f.apply(newPut("{tag}", "unreachable", "v"), newPut("a{tag}", "", "v"))
	f.timeMs++
	f.apply()
	if actual, rowCount := f.listKeys(7, nil); !maps.Equal(actual, expected) || rowCount > 2000 {
		t.Fatalf("listed %d keys and examined %d rows, expected %d keys and at most 2000 rows", len(actual), rowCount, len(expected))
	}

	f.apply(generateOperations(19_999, func(index int) *wire.Operation { return newOperation(wire.OpDelete, "wide", formatSortKey(index)) })...)
	foreign := f.newCommand(generateOperations(20_000, func(index int) *wire.Operation { return newPut(fmt.Sprint("foreign", index), "", "v") })...)
	foreign.Requests[0].NamespaceId++
	_, err := f.commitCommand(foreign)
	requireNoError(t, err)
	shards, pageCount := []*fixture{f}, 0
	splitAndSelect := func(hash uint64) *fixture {
		for index := 0; ; index++ {
			if !shards[index].shard.State().Shard.HashRange.Contains(hash) {
				continue
			}
			if pageCount++; pageCount%3 > 0 || len(shards) == 8 {
				return shards[index]
			}
			shards = append(shards, shards[index].splitInMiddle())
			index--
		}
	}
	for _, limit := range []uint32{wire.MaxScanLimit, 1} {
		if actual, _ := f.listKeys(limit, splitAndSelect); !maps.Equal(actual, expected) || len(shards) == 1 {
			t.Errorf("limit=%d listed %d keys in %d shards, expected %d keys in several", limit, len(actual), len(shards), len(expected))
		}
	}
}

func TestKeyListingInTheLogOnlyCommitsTheTime(t *testing.T) {
	f := newListFixture(t)
	f.apply(newProgram(0, "set expired v px 1"), newProgram(0, "set deleted v"))
	f.timeMs++
	listing := wire.NewKeyListing(make([]byte, wire.ListingHashBytes), 0)
	calls := f.newCalls(listing)
	if requireNoError(t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes)); !calls[0].NeedsLog {
		t.Fatalf("result=%v before replicated time had expired the key", calls[0].Result)
	}
	page := f.apply(newProgram(0, "del deleted"), newProgram(0, "rpush added v"), listing)[2].Detail
	if len(page.Items) > 0 || !bytes.Equal(page.ResumeAfter, listing.PartitionKey) {
		t.Errorf("page=%v from the log, expected an empty one that resumes at its start", page)
	}
	if items := f.read(listing).Detail.Items; len(items) != 1 || string(items[0].SortKey) != "added" {
		t.Errorf("items=%v, expected only the added key", items)
	}
}

func (f *fixture) putForeignPartitions(count int, value string) {
	command := f.newCommand(generateOperations(count, func(index int) *wire.Operation { return newPut(fmt.Sprint("foreign", index), "k", value) })...)
	command.Requests[0].NamespaceId++
	_, err := f.commitCommand(command)
	requireNoError(f.t, err)
}

func encodeListingHash(hash uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, hash)
}

func TestKeyListingDoesNotDependOnFewForeignRows(t *testing.T) {
	alone, shared := newListFixture(t), newListFixture(t)
	shared.putForeignPartitions(6, strings.Repeat("v", 2<<20))
	shared.putForeignPartitions(1, "v")
	for _, f := range []*fixture{alone, shared} {
		f.apply(newProgram(0, "set a v"), newProgram(0, "set b v"), newProgram(0, "rpush c v"))
	}
	for index := range 6 {
		hash := wire.HashKey(fmt.Append(nil, "foreign", index))
		for _, start := range []uint64{0, hash, hash + 1} {
			for limit := range uint32(4) {
				operation := wire.NewKeyListing(encodeListingHash(start), limit)
				if actual, expected := shared.read(operation), alone.read(operation); !actual.EqualVT(expected) {
					t.Errorf("start=%x, limit=%d: result=%v beside foreign rows, expected %v", start, limit, actual, expected)
				}
			}
		}
	}
	for _, suffix := range [][]byte{{0}, binary.BigEndian.AppendUint32(nil, testNamespaceID+1)} {
		requireCode(t, shared.read(wire.NewKeyListing(append(encodeListingHash(1), suffix...), 1)), wire.CodeInvalidArgument)
	}
}

func TestKeyListingAmongManyForeignRowsRevealsNoHash(t *testing.T) {
	const partitionCount = 1 << 15
	f, pageCount := newListFixture(t), 0
	f.putForeignPartitions(partitionCount, "v")
	for position := encodeListingHash(0); position != nil; pageCount++ {
		result := f.read(wire.NewKeyListing(position, 1))
		// A budget spans over 2^-4 of the hashes, and the last interval is at least a sixth of that.
		if position = result.Detail.ResumeAfter; position != nil && (binary.BigEndian.Uint64(position)<<7 != 0 || result.Version != 0) {
			t.Fatalf("position=%x and row_count=%d, expected at most 7 significant bits and 0", position, result.Version)
		}
	}
	if pageCount < partitionCount/maxListingSteps {
		t.Errorf("page_count=%d, expected at least %d", pageCount, partitionCount/maxListingSteps)
	}
}

// Between two pages, each key gets another type or a field that sorts earlier, and is never absent.
func TestKeyListingReturnsKeysThatChangeBetweenPages(t *testing.T) {
	const keyCount = 30
	writes := []string{"hset %s z v", "hset %s y v", "rpush %s v", "set %s v", "rpush %s v"}
	for firstWrite := range writes {
		f, listed := newListFixture(t), map[string]bool{}
		for position, pageIndex := encodeListingHash(0), firstWrite; position != nil; pageIndex++ {
			for index := range keyCount {
				key := fmt.Sprint("{tag}", index)
				f.apply(newProgram(0, "del "+key, fmt.Sprintf(writes[pageIndex%len(writes)], key)))
			}
			page := f.read(wire.NewKeyListing(position, 4)).Detail
			for _, item := range page.Items {
				listed[string(item.SortKey)] = true
			}
			position = page.ResumeAfter
		}
		if len(listed) != keyCount {
			t.Errorf("first_write=%d: listed %d keys, expected %d", firstWrite, len(listed), keyCount)
		}
	}
}

func TestKeyListingRechecksHashAfterPausingAmongItsDeadFields(t *testing.T) {
	for _, write := range []string{"hset k a v", "rpush k v"} {
		// A flush could drop the tombstones.
		f := newUnflushedFixture(t)
		_, err := f.commitCommand(&wire.Command{EntryVersion: wire.EntryVersion3, TimeMs: f.timeMs})
		requireNoError(t, err)
		f.apply(newProgram(0, "hset k"+formatFields("v")+" z v"))
		f.apply(newProgram(0, "hdel k"+formatFields("")))
		page := f.read(wire.NewKeyListing(encodeListingHash(0), 0)).Detail
		if len(page.Items) > 0 || page.ResumeAfter == nil {
			t.Fatalf("page=%v, expected it to end among the dead fields", page)
		}
		f.apply(newProgram(0, "hdel k z", write))
		for len(page.Items) == 0 && page.ResumeAfter != nil {
			page = f.read(wire.NewKeyListing(page.ResumeAfter, 0)).Detail
		}
		if len(page.Items) != 1 {
			t.Errorf("items=%v after %q, expected the key", page.Items, write)
		}
	}
}

// Even a tenant that spends its own budget must see the same pages beside large foreign values.
func TestKeyListingPagesDoNotShrinkBesideLargeForeignValues(t *testing.T) {
	if testing.Short() {
		t.Skip("uses one goroutine, and with the race detector Pebble copies a large value at each seek")
	}
	const keyCount = 5000
	f := newListFixture(t)
	f.putForeignPartitions(7, strings.Repeat("v", 1<<20))
	f.apply(generateOperations(keyCount, func(index int) *wire.Operation { return newPut(fmt.Sprint(index), "", "v") })...)
	result := f.read(wire.NewKeyListing(encodeListingHash(0), wire.MaxScanLimit))
	if itemCount := len(result.Detail.Items); itemCount != maxListingSteps || result.Version != maxListingSteps {
		t.Errorf("item_count=%d and row_count=%d, expected %d", itemCount, result.Version, maxListingSteps)
	}
}

// Runs of own and foreign keys are written and deleted, in tables and in memory, so that seeks start among tombstones.
func TestKeyListingMatchesModelAmongTombstones(t *testing.T) {
	f, random, expected := newListFixture(t), rand.New(rand.NewPCG(1, 0)), map[string]string{}
	for range 40 {
		format, first, kind, isForeign := []string{"%d", "{tag}%d"}[random.IntN(2)], random.IntN(500), random.IntN(6), random.IntN(3) == 0
		command := f.newCommand(generateOperations(1+random.IntN(900), func(index int) *wire.Operation {
			key := fmt.Sprintf(format, first+index)
			if !isForeign {
				if delete(expected, key); kind < 3 {
					expected[key] = []string{"string", "hash", "list"}[kind]
				}
			}
			return newProgram(0, "del "+key, fmt.Sprintf([]string{"set %s v", "hset %s a 1 b 2", "rpush %s a b", "del %s"}[min(kind, 3)], key))
		})...)
		if isForeign {
			command.Requests[0].NamespaceId++
		}
		_, err := f.commitCommand(command)
		if requireNoError(t, err); random.IntN(4) == 0 {
			requireNoError(t, f.store.Flush())
		}
		if actual, _ := f.listKeys(uint32(20+random.IntN(300)), nil); !maps.Equal(actual, expected) {
			t.Fatalf("listed %d keys, expected %d", len(actual), len(expected))
		}
	}
}
