package rowcache

import (
	"fmt"
	"math"
	"testing"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

var (
	testPartition = Partition{NamespaceID: 1, Key: []byte("flags"), RoutingHash: 7}
	testKey       = cachelog.NewPartitionKey(1, testPartition.Key)
	testPairs     = cachelog.PairSet{{1, 2}: true}.Encode(1)
)

// newTestCache returns a cache at position 1, at which the nodes 1 and 2 are the only pair.
func newTestCache(capacityBytes int64) *Cache {
	c := New(capacityBytes)
	c.Apply(&wire.CacheUpdate{Position: 1, Pairs: testPairs})
	return c
}

func newFill(sortKey, value string) []Fill {
	return []Fill{{Partition: testPartition, SortKey: []byte(sortKey), Value: []byte(value), Version: uint64(len(value))}}
}

func (c *Cache) invalidate(key cachelog.Key) {
	batch := &wire.CacheBatch{}
	cachelog.AddInvalidation(batch, key, &wire.HashRange{Last: testPartition.RoutingHash})
	c.Apply(&wire.CacheUpdate{Position: c.GetPosition().Position + 1, Batches: []*wire.CacheBatch{batch}})
}

func (c *Cache) startLookup(operations ...*wire.Operation) *Lookup {
	lookup := &Lookup{NamespaceID: 1}
	for _, operation := range operations {
		lookup.Reads = append(lookup.Reads, Read{Operation: operation, RoutingHash: testPartition.RoutingHash})
	}
	c.LookUp(lookup, 0)
	return lookup
}

// finishLookup reports whether the first read is a hit after the reports of nodeIDs.
func (c *Cache) finishLookup(lookup *Lookup, nodeIDs ...uint64) bool {
	for _, nodeID := range nodeIDs {
		c.RecordReport(lookup, &wire.CacheReport{NodeId: nodeID, Update: &wire.CacheUpdate{Position: 1}})
	}
	return c.Validate(lookup) && lookup.Reads[0].IsHit
}

func newGet(sortKey string) *wire.Operation {
	return &wire.Operation{Type: wire.OpGet, PartitionKey: testPartition.Key, SortKey: []byte(sortKey)}
}

func newProgram(arguments ...string) *wire.Operation {
	var encoded [][]byte
	for _, argument := range arguments {
		encoded = append(encoded, []byte(argument))
	}
	program := rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, 0), encoded)
	return &wire.Operation{Type: wire.OpRedisRead, PartitionKey: testPartition.Key, Value: program}
}

func TestHitNeedsBothNodesOfAListedPair(t *testing.T) {
	c := newTestCache(math.MaxInt64)
	c.Store(c.GetPosition(), newFill("a", "1"))
	for _, nodeIDs := range [][]uint64{nil, {1}, {1, 1}, {1, 3}} {
		if c.finishLookup(c.startLookup(newGet("a")), nodeIDs...) {
			t.Errorf("stale read: node_ids=%v have validated a hit", nodeIDs)
		}
	}
	lookup := c.startLookup(newGet("a"))
	if !c.finishLookup(lookup, 3, 2, 1) || string(lookup.Reads[0].Value) != "1" {
		t.Errorf("read=%+v, expected a hit", lookup.Reads[0])
	}
	lookup = c.startLookup(newGet("a"))
	c.Apply(&wire.CacheUpdate{Position: 2, Batches: []*wire.CacheBatch{{}}, Pairs: cachelog.PairSet{{2, 3}: true}.Encode(2)})
	if c.finishLookup(lookup, 1, 2) {
		t.Error("stale read: a pair has validated a hit after its removal")
	}
}

func TestInvalidationEndsRowAndCancelsEarlierFill(t *testing.T) {
	for name, invalidate := range map[string]func(*Cache){
		"row":       func(c *Cache) { c.invalidate(testKey.WithRow([]byte("a"))) },
		"partition": func(c *Cache) { c.invalidate(testKey) },
		"shard":     func(c *Cache) { c.invalidate(cachelog.ShardKey) },
		"gap": func(c *Cache) {
			c.Apply(&wire.CacheUpdate{Position: 3, Batches: []*wire.CacheBatch{{}}, Pairs: testPairs})
		},
		"generation": func(c *Cache) { c.Apply(&wire.CacheUpdate{Generation: 1, Position: 1, Pairs: testPairs}) },
	} {
		c := newTestCache(math.MaxInt64)
		sentAt := c.GetPosition()
		c.Store(sentAt, newFill("a", "1"))
		lookup := c.startLookup(newGet("a"))
		invalidate(c)
		c.Store(sentAt, newFill("a", "1"))
		if c.finishLookup(lookup, 1, 2) || c.startLookup(newGet("a")).Reads[0].IsHit {
			t.Errorf("stale read: the row is cached after the invalidation of its %s", name)
		}
		c.Store(c.GetPosition(), newFill("a", "2"))
		if !c.startLookup(newGet("a")).Reads[0].IsHit {
			t.Errorf("%s: a later fill is not stored", name)
		}
	}
}

func TestProgramUsesOnlyRowsFromBeforeItsFrames(t *testing.T) {
	c := newTestCache(math.MaxInt64)
	program := newProgram("hmget", "flags", "a", "b")
	for _, fills := range [][]Fill{newFill("a", "1"), newFill("b", "1"), newFill("", ""), {{Partition: testPartition, IsListHeader: true}}} {
		if c.startLookup(program).Reads[0].IsHit {
			t.Fatalf("the program is a hit without fills=%v", fills)
		}
		c.Store(c.GetPosition(), fills)
	}
	lookup := c.startLookup(program)
	if !c.finishLookup(lookup, 1, 2) || string(lookup.Reads[0].Value) != "*2\r\n$1\r\n1\r\n$1\r\n1\r\n" {
		t.Fatalf("read=%+v, expected both fields", lookup.Reads[0])
	}
	for _, other := range []*wire.Operation{newProgram("hgetall", "flags"), newProgram("get", "flags"), newProgram(wire.RedisTimeCommand)} {
		if lookup := c.startLookup(other, newGet("a")); lookup.Reads[0].IsHit || lookup.Reads[1].IsHit {
			t.Errorf("program=%q or the get after it is a hit", other.Value)
		}
	}
	stamped := newProgram("hget", "flags", "a")
	stamped.Value = rediscmd.AppendCommand(stamped.Value, [][]byte{[]byte(rediscmd.StampCommand), testPartition.Key})
	if c.startLookup(stamped).Reads[0].IsHit {
		t.Error("a program with the stamp of a watch is a hit")
	}
	lookup = c.startLookup(program)
	c.invalidate(testKey.WithRow([]byte("b")))
	c.Store(c.GetPosition(), newFill("b", "2"))
	if c.finishLookup(lookup, 1, 2) {
		t.Error("stale read: the program is a hit although one of its rows has been replaced")
	}
}

func TestEvictionKeepsCapacityAndUsedRows(t *testing.T) {
	const capacityBytes = 64 << 10
	c, hitCount := newTestCache(capacityBytes), 0
	for index := range 5000 {
		if c.startLookup(newGet("hot")).Reads[0].IsHit {
			hitCount++
		}
		cold := Fill{Partition: Partition{NamespaceID: 1, Key: fmt.Append(nil, index)}, Value: make([]byte, index%500)}
		c.Store(c.GetPosition(), append(newFill("hot", "1"), cold))
		if c.GetSizeBytes() > capacityBytes {
			t.Fatalf("size_bytes=%d, expected at most %d", c.GetSizeBytes(), capacityBytes)
		}
	}
	if hitCount < 4900 || len(c.partitions) > len(c.rows) {
		t.Errorf("hit_count=%d of 5000, with partition_count=%d and row_count=%d", hitCount, len(c.partitions), len(c.rows))
	}
}

func FuzzApply(f *testing.F) {
	batch := &wire.CacheBatch{PartitionHashes: []uint64{1}, RowHashes: []uint64{0}, RangeBounds: []uint64{0, 9}}
	batch.Values = []*wire.CachedRow{{}}
	encoded, _ := (&wire.CacheUpdate{Position: 2, Batches: []*wire.CacheBatch{batch}, Pairs: testPairs}).MarshalVT()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		update, c, tail := &wire.CacheUpdate{}, newTestCache(1000), &cachelog.Tail{}
		if update.UnmarshalVT(encoded) != nil {
			return
		}
		c.Store(c.GetPosition(), newFill("a", "1"))
		if c.Apply(update) && c.GetPosition().Position < update.Position {
			t.Errorf("position=%v after update=%v", c.GetPosition(), update)
		}
		tail.Apply(update, true)
		New(1000).Apply(tail.BuildUpdate(update.Generation, &wire.CachePosition{}, true))
	})
}

func TestPublishedRowIsStoredUnreadOnlyInANearlyEmptyCache(t *testing.T) {
	c := newTestCache(4 * (partitionOverheadBytes + rowOverheadBytes))
	batch := &wire.CacheBatch{}
	for _, sortKey := range []string{"a", "b"} {
		batch.Values = append(batch.Values, &wire.CachedRow{
			NamespaceId: 1, PartitionKey: testPartition.Key, RoutingHash: testPartition.RoutingHash, SortKey: []byte(sortKey), Version: 1,
		})
	}
	c.Apply(&wire.CacheUpdate{Position: 2, Batches: []*wire.CacheBatch{batch}})
	if !c.finishLookup(c.startLookup(newGet("a")), 1, 2) || c.finishLookup(c.startLookup(newGet("b")), 1, 2) {
		t.Errorf("rows=%v, expected only the first", c.rows)
	}
	ranges := &wire.CacheBatch{RangeBounds: []uint64{testPartition.RoutingHash, testPartition.RoutingHash}}
	if c.Apply(&wire.CacheUpdate{Position: 3, Batches: []*wire.CacheBatch{ranges}}); c.finishLookup(c.startLookup(newGet("a")), 1, 2) {
		t.Error("stale read: the row has outlasted the invalidation of its shard")
	}
}
