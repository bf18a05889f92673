package kv

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

func newHashHeaderFixture(t reporter) *fixture {
	return newVersionedFixture(t, wire.RuleHashHeader.GetEntryVersion())
}

// putFields stores fieldCount rows in the partition k.
func (f *fixture) putFields(fieldCount int, value string, options *wire.OperationOptions) {
	const batchSize = 10_000
	for first := 0; first < fieldCount; first += batchSize {
		f.apply(generateOperations(min(batchSize, fieldCount-first), func(index int) *wire.Operation {
			return withOptions(newPut("k", formatSortKey(first+index), value), options)
		})...)
	}
}

func (f *fixture) requireFieldExpiry(sortKey string, expectedMs uint64) {
	f.t.Helper()
	if result := f.read(newOperation(wire.OpGet, "k", sortKey)); result.Code != wire.CodeOK || result.ExpiresAtMs != expectedMs {
		f.t.Fatalf("sort_key=%s: code=%v and expires_at_ms=%d, expected a row with %d", sortKey, result.Code, result.ExpiresAtMs, expectedMs)
	}
}

func TestLargeHashRenewsAndRemovesItsExpiry(t *testing.T) {
	for name, options := range map[string]*wire.OperationOptions{
		"no expiry":               nil,
		"expiry of each row":      {TtlMs: 5000},
		"expiry stored per field": {TtlMs: 1, ExpiresAtMs: startTimeMs + 5000, IsHashExpiry: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHashHeaderFixture(t)
			f.putFields(4, strings.Repeat("x", 3<<20), options)
			startVersion := f.shard.State().LastVersion
			requireReplies(t, f.apply(newProgram(0, "expire k 10"))[0], ":1")
			if count := f.shard.State().LastVersion - startVersion; count != 1 {
				t.Fatalf("written_row_count=%d, expected 1", count)
			}
			f.advanceTime(9 * time.Second)
			f.deleteExpired()
			f.requireFieldExpiry(formatSortKey(3), startTimeMs+10_000)
			requireReplies(t, f.apply(newProgram(0, "hset k new 1", "persist k"))[0], ":1 :1")
			f.advanceTime(time.Hour)
			requireReplies(t, f.read(newProgram(0, "hlen k", "ttl k")), ":5 :-1")
		})
	}
}

func TestPersistOfManyRowsWithOneExpiry(t *testing.T) {
	f := newHashHeaderFixture(t)
	f.putFields(140_000, "", &wire.OperationOptions{TtlMs: 5000})
	requireReplies(t, f.apply(newProgram(0, "persist k"))[0], ":1")
	f.requireFieldExpiry(formatSortKey(139_999), 0)
}

func TestExpireChangesTheVersionOfEveryField(t *testing.T) {
	f := newHashHeaderFixture(t)
	putIfVersion := func(version uint64) *wire.Result {
		return f.apply(withOptions(newPut("k", "a", "2"), &wire.OperationOptions{IfVersion: version}))[0]
	}
	version := f.apply(newPut("k", "a", "1"), newProgram(0, "expire k 10"))[0].Version
	requireCode(t, putIfVersion(version), wire.CodeConditionFailed)
	requireCode(t, putIfVersion(f.read(newOperation(wire.OpGet, "k", "a")).Version), wire.CodeOK)
}

func TestHashLeavesNoRows(t *testing.T) {
	for _, commands := range [][]string{{"expire k 1"}, {"persist k", "hdel k a b"}, {"persist k", "del k"}, {"persist k", "set k v ex 1"}} {
		f := newHashHeaderFixture(t)
		f.apply(newProgram(0, "hset k a 1", "expire k 100", "hset k b 2"), newProgram(0, commands...))
		f.advanceTime(time.Second)
		f.deleteExpired()
		if count := f.countStoredKeys(); count != 0 {
			t.Errorf("commands=%q: stored_key_count=%d, expected 0", commands, count)
		}
	}
}

func TestFieldKeepsItsOwnExpiryPastTheLastCheckpoint(t *testing.T) {
	f := newHashHeaderFixture(t)
	f.apply(newProgram(0, "hset k a 1", "expire k 100"))
	for index := range maxHashCheckpoints {
		f.apply(withOptions(newPut("k", fmt.Sprint("short", index), "1"), &wire.OperationOptions{TtlMs: 1}))
		f.apply(withOptions(newPut("k", fmt.Sprint("long", index), "1"), &wire.OperationOptions{TtlMs: 1000}))
		f.advanceTime(time.Millisecond)
		f.apply(newProgram(0, "expire k 100"))
	}
	f.requireFieldExpiry(fmt.Sprint("long", maxHashCheckpoints-2), f.timeMs+100_000)
	f.requireFieldExpiry(fmt.Sprint("long", maxHashCheckpoints-1), f.timeMs+999)
	requireReplies(t, f.read(newProgram(0, "hlen k")), fmt.Sprint(":", 1+maxHashCheckpoints))
}

func TestUndoneDeletionOfHeaderHidesNoField(t *testing.T) {
	f := newHashHeaderFixture(t)
	f.putFields(2*minDeadRangeSteps, "v", &wire.OperationOptions{TtlMs: 1000})
	f.apply(newProgram(0, "expire k 100"))
	f.advanceTime(2 * time.Second)
	// The scan of HLEN passes the stored rows, whose own expiry time has come, while their header is deleted.
	batch := f.shard.NewBatch()
	batch.getBatchRows().setRow(testNamespace.locatePartition([]byte("k")).encodeAuxiliaryKey(nil, auxiliaryHashHeader), layout.Row{})
	_, err := batch.Apply(f.shard.State().AppliedIndex+1, 1, f.newCommand(newProgram(0, "hlen k")), true)
	requireNoError(t, err)
	requireReplies(t, f.read(newProgram(0, "hlen k")), fmt.Sprint(":", 2*minDeadRangeSteps))
}

func TestDeletionOfListKeepsExpiryOfHiddenFields(t *testing.T) {
	f := newHashHeaderFixture(t)
	f.apply(newProgram(0, "hset k a 1", "expire k 100", "kvgate.lrestore k 0 e 0", "rpush k"+strings.Repeat(" e", 100)))
	requireReplies(t, f.apply(newProgram(0, "kvgate.lrestore k 0 e 1", "type k", "ttl k"))[0], "+OK +hash :100")
}

// Each generation of the hash has its own field, without an expiry time in the row. No read may show two of them, or an
// earlier one than the previous read did.
func TestConcurrentReadsSeeNoFieldOfAnExpiredHash(t *testing.T) {
	f := newHashHeaderFixture(t)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for lastField := ""; !isDone.Load(); {
				calls := (&fixture{shard: f.shard}).newCalls(newOperation(wire.OpScan, "k", ""))
				err := f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes)
				items := calls[0].Result.GetDetail().GetItems()
				if err == nil && (calls[0].NeedsLog || len(items) == 0) {
					continue
				}
				if err != nil || len(items) > 1 || string(items[0].SortKey) < lastField || items[0].ExpiresAtMs == 0 {
					t.Errorf("error=%v and items=%v, expected one expiring field from %s on", err, items, lastField)
					return
				}
				lastField = string(items[0].SortKey)
			}
		})
	}
	for generation := range 1000 {
		f.apply(newProgram(0, "hset k "+formatSortKey(generation)+" v", "expire k 1"))
		if f.advanceTime(time.Second); generation%3 == 0 {
			f.deleteExpired()
		}
	}
	isDone.Store(true)
	readers.Wait()
}

func BenchmarkExpireHash(b *testing.B) {
	for _, fieldCount := range []int{10, 10_000, 1_000_000} {
		b.Run(fmt.Sprint("fields=", fieldCount), func(b *testing.B) {
			f := newHashHeaderFixture(b)
			f.putFields(fieldCount, "value", nil)
			expire := newProgram(0, "expire k 1000")
			for b.Loop() {
				if f.timeMs++; string(f.apply(expire)[0].Value) != ":1\r\n" {
					b.Fatal("EXPIRE has failed")
				}
			}
		})
	}
}

func BenchmarkGetHashField(b *testing.B) {
	for _, command := range []string{"hlen k", "expire k 1000"} {
		b.Run("after="+command, func(b *testing.B) {
			f := newHashHeaderFixture(b)
			f.putFields(10, "value", nil)
			f.apply(newProgram(0, "hset k a 1", command))
			calls := f.newCalls(newOperation(wire.OpGet, "k", "a"))
			for b.Loop() {
				if err := f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
