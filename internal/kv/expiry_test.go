package kv

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/wire"
)

// A readCountingFS counts the bytes that are read from tables.
type readCountingFS struct {
	vfs.FS
	readBytes *atomic.Int64
}

func (fs readCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readCountingFile{file, fs.readBytes}, nil
}

type readCountingFile struct {
	vfs.File
	readBytes *atomic.Int64
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readBytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

// restartCold returns a fixture with empty caches and no compaction to do, and the counter of the bytes that it reads from then on.
func (f fixture) restartCold() (*fixture, *atomic.Int64) {
	requireNoError(f.t, f.store.Flush())
	requireNoError(f.t, f.store.db.Compact(f.t.(*testing.T).Context(), []byte{0}, []byte{0xff}, false))
	readBytes := new(atomic.Int64)
	f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.store = openStore(f.t, Options{FS: readCountingFS{f.fs, readBytes}, CacheBytes: 16 << 20})
	f.shard = f.store.Shards()[0]
	// Pebble reads the properties of every table in the background.
	for !f.store.db.Metrics().Table.InitialStatsCollectionComplete {
		time.Sleep(time.Millisecond)
	}
	readBytes.Store(0)
	return &f, readBytes
}

// putRandomRows writes rowCount incompressible rows of 1 KiB, each in its own partition.
func (f *fixture) putRandomRows(rowCount int) {
	random := rand.NewChaCha8([32]byte{})
	f.apply(generateOperations(rowCount, func(index int) *wire.Operation {
		put := newPut(formatSortKey(index), "", "")
		put.Value = make([]byte, 1<<10)
		_, _ = random.Read(put.Value)
		return put
	})...)
}

func withTTL(operation *wire.Operation, ttl time.Duration) *wire.Operation {
	return withOptions(operation, &wire.OperationOptions{TtlMs: uint64(ttl.Milliseconds())})
}

// sweepFor lets duration pass in 48 steps, as a leader would.
func (f *fixture) sweepFor(sweep *ExpirySweep, duration time.Duration) {
	for range 48 {
		f.advanceTime(duration / 48)
		_, err := f.commitCommand(&wire.Command{EntryVersion: wire.MaxEntryVersion, UnusedHashHeaders: f.runSweep(sweep)})
		requireNoError(f.t, err)
	}
}

func TestSweepReadsOnlyExpiredPartitionsAfterRestart(t *testing.T) {
	const rowCount = 8000
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	f.runSweep(f.shard.NewExpirySweep())
	f.putRandomRows(rowCount)
	f.apply(withTTL(newPut("session-1", "", "value"), time.Hour), withTTL(newPut("session-2", "", "value"), 40*24*time.Hour))
	f, readBytes := f.restartCold()
	f.sweepFor(f.shard.NewExpirySweep(), 4*time.Hour)
	if count := readBytes.Load(); count > rowCount<<10/50 {
		t.Errorf("read_bytes=%d, expected a few blocks of the %d", count, rowCount<<10)
	}
	if count := f.countStoredKeys(); count != rowCount+1 {
		t.Errorf("stored_key_count=%d, expected %d", count, rowCount+1)
	}
}

func TestShardThatWasCreatedEmptyNeedsNoIndexPass(t *testing.T) {
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	f.apply(generateOperations(3*sweepStepKeys, func(index int) *wire.Operation {
		return withTTL(newPut(formatSortKey(index), "", "value"), time.Hour)
	})...)
	sweep := f.shard.NewExpirySweep()
	step, err := sweep.FindExpired()
	requireNoError(t, err)
	if f.completeStep(step); string(step.indexCursor) != string(completeIndexCursor) {
		t.Errorf("index_cursor=%x after one step, expected %x", step.indexCursor, completeIndexCursor)
	}
	if f.sweepFor(sweep, 2*time.Hour); f.countStoredKeys() != 0 {
		t.Errorf("stored_key_count=%d, expected 0", f.countStoredKeys())
	}
}

func TestIndexPassContinuesAfterRestart(t *testing.T) {
	source := newVersionedFixture(t, wire.MaxEntryVersion)
	source.apply(generateOperations(3*sweepStepKeys, func(index int) *wire.Operation {
		return withTTL(newPut(formatSortKey(index), "", "value"), time.Hour)
	})...)
	// The replaced shard has completed its own pass.
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	f.runSweep(f.shard.NewExpirySweep())
	requireNoError(t, f.installChunks(source.shard.State(), source.readChunks(1<<20)))
	for stepCount := 0; ; stepCount++ {
		requireNoError(t, f.store.Flush())
		f = f.crash()
		sweep := f.shard.NewExpirySweep()
		step, err := sweep.FindExpired()
		requireNoError(t, err)
		if f.completeStep(step); string(sweep.indexCursor) == string(completeIndexCursor) {
			break
		}
		if stepCount > 4 {
			t.Fatalf("the pass is incomplete after %d steps", stepCount)
		}
	}
	if f.sweepFor(f.shard.NewExpirySweep(), 2*time.Hour); f.countStoredKeys() != 0 {
		t.Errorf("stored_key_count=%d, expected 0", f.countStoredKeys())
	}
}

// The subject sweeps by requests alone, through restarts and snapshots. A day later it has only what a full pass would leave.
func TestRequestsFindEveryDeadKeyWithinADay(t *testing.T) {
	templates := []string{
		"hset KEY a 1 b 2", "expire KEY TTL", "persist KEY", "hdel KEY a", "rpush KEY x y z", "lpop KEY", "del KEY", "set KEY v ex TTL",
		"set KEY v", "expire KEY TTL",
	}
	seedCount := uint64(20)
	if testing.Short() {
		seedCount = 4
	}
	for seed := range seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		f, keeper := newVersionedFixture(t, wire.MaxEntryVersion), newVersionedFixture(t, wire.MaxEntryVersion)
		sweep := f.shard.NewExpirySweep()
		for step := range 150 {
			ttl := time.Second << random.IntN(22)
			key := []string{"k", "l", "m", "{t}a", "{t}b"}[random.IntN(5)]
			replacer := strings.NewReplacer("KEY", key, "TTL", fmt.Sprint(int(ttl.Seconds())))
			operation := newProgram(0, replacer.Replace(templates[random.IntN(len(templates))]))
			if partitionKey, field := string(operation.PartitionKey), []string{"a", "b"}[random.IntN(2)]; random.IntN(3) == 0 {
				operation = []*wire.Operation{
					withTTL(newPut(partitionKey, field, "v"), ttl), newOperation(wire.OpDelete, partitionKey, field),
					withRequestID(newOperation(wire.OpDelete, partitionKey, field), fmt.Sprint("id-", step)),
				}[random.IntN(3)]
			}
			f.timeMs += 1 << random.IntN(26)
			command := f.newCommand(operation)
			command.EntryVersion, command.UnusedHashHeaders = wire.MaxEntryVersion, f.runSweep(sweep)
			command.Requests[0].OpaqueIdRetentionHours = uint32(24 * random.IntN(3))
			expected, err := keeper.commitCommand(command)
			requireNoError(t, err)
			actual, err := f.commitCommand(command)
			if requireNoError(t, err); !actual[0][0].EqualVT(expected[0][0]) || f.computeChecksum() != keeper.computeChecksum() {
				t.Fatalf("seed=%d step=%d: result=%v, expected %v and equal checksums", seed, step, actual[0][0], expected[0][0])
			}
			switch random.IntN(40) {
			case 0:
				requireNoError(t, f.store.Flush())
				f = f.crash()
			case 1:
				requireNoError(t, f.installChunks(keeper.shard.State(), keeper.readChunks(1<<20)))
			}
			if sweep.GetShard() != f.shard {
				sweep = f.shard.NewExpirySweep()
			}
		}
		f.advanceTime(0)
		deadKeys := f.findExpired().deadKeys
		f.sweepFor(f.shard.NewExpirySweep(), 24*time.Hour)
		for _, dead := range deadKeys {
			if _, closer, err := f.store.db.Get(dead.key); err == nil {
				requireNoError(t, closer.Close())
				t.Fatalf("seed=%d: key=%x is stored a day after it has expired", seed, dead.key)
			}
		}
		f.sweepFor(f.shard.NewExpirySweep(), 60*24*time.Hour)
		if step := f.findExpired(); step.CountDeadKeys()+len(step.UnusedHashHeaders) > 0 {
			t.Fatalf("seed=%d: dead_keys=%v and unused_headers=%x remain", seed, step.deadKeys, step.UnusedHashHeaders)
		}
	}
}

func TestHeaderWithoutFieldsIsDeleted(t *testing.T) {
	for name, removeField := range map[string]*wire.Operation{
		"delete":       newOperation(wire.OpDelete, "k", "a"),
		"range delete": newOperation(wire.OpDeleteRange, "k", "a"),
		"own TTL":      withTTL(newPut("k", "a", "1"), time.Minute),
	} {
		f := newVersionedFixture(t, wire.MaxEntryVersion)
		sweep := f.shard.NewExpirySweep()
		f.apply(newProgram(0, "hset k a 1", "expire k 100", "persist k"), newProgram(0, "hset kept a 1", "expire kept 100", "persist kept"))
		f.sweepFor(sweep, time.Hour)
		f.apply(removeField)
		if f.sweepFor(sweep, 24*time.Hour); f.countStoredKeys() != 2 {
			t.Errorf("%s: stored_key_count=%d, expected the other hash's field and header", name, f.countStoredKeys())
		}
	}
}

func TestHeaderThatHasGotAFieldIsKept(t *testing.T) {
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	f.apply(newProgram(0, "hset k a 1", "expire k 100", "persist k"), newOperation(wire.OpDelete, "k", "a"))
	command := &wire.Command{EntryVersion: wire.MaxEntryVersion, UnusedHashHeaders: f.runSweep(f.startFullSweep())}
	f.apply(newProgram(0, "hset k b 2"))
	_, err := f.commitCommand(command)
	if requireNoError(t, err); len(command.UnusedHashHeaders) != 1 {
		t.Fatalf("unused_headers=%x, expected one", command.UnusedHashHeaders)
	}
	requireReplies(t, f.read(newProgram(0, "hget k b")), "$1 2")
}

func TestCallAfterSweepAndRestartPassesNoExpiredFields(t *testing.T) {
	const fieldCount = 20_000
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	sweep := f.shard.NewExpirySweep()
	f.runSweep(sweep)
	f.putFields(fieldCount, "value", nil)
	f.apply(newProgram(0, "expire k 2592000"))
	requireNoError(t, f.store.Flush())
	f.advanceTime(2592002 * time.Second)
	if f.runSweep(sweep); f.countStoredKeys() != 0 {
		t.Fatalf("stored_key_count=%d two seconds after the expiry, expected neither fields nor the header", f.countStoredKeys())
	}
	requireNoError(t, f.store.Flush())
	f = f.crash()
	if requireReplies(t, f.apply(newProgram(0, "hset k a 1"))[0], ":1"); f.store.CountScanSteps() > 2*sweepStepKeys {
		t.Errorf("scan_step_count=%d, expected at most two for each key of the last step", f.store.CountScanSteps())
	}
}

func TestLongRunKeepsRowThatWasWrittenAfterTheSearch(t *testing.T) {
	for _, sortKey := range []string{formatSortKey(700), formatSortKey(700) + "x"} {
		f := newVersionedFixture(t, wire.MaxEntryVersion)
		f.putFields(minRangeDeletedKeys, "value", &wire.OperationOptions{TtlMs: 1})
		f.advanceTime(time.Millisecond)
		step := f.findExpired()
		f.apply(newPut("k", sortKey, "new"))
		if f.completeStep(step); f.countStoredKeys() != 1 || string(f.read(newOperation(wire.OpGet, "k", sortKey)).Value) != "new" {
			t.Errorf("sort_key=%s: stored_key_count=%d, expected only the new row", sortKey, f.countStoredKeys())
		}
	}
}

func TestShortTTLDoesNotRescanLargePartition(t *testing.T) {
	f := newVersionedFixture(t, wire.MaxEntryVersion)
	sweep := f.shard.NewExpirySweep()
	f.runSweep(sweep)
	f.putFields(minPostponedBytes>>20+1, strings.Repeat("x", 1<<20), nil)
	scanCount := 0
	for range 16 {
		f.apply(withTTL(newPut("k", "lock", "1"), time.Millisecond))
		f.advanceTime(2 * time.Second)
		if f.runSweep(sweep); f.countStoredKeys() == minPostponedBytes>>20+1 {
			scanCount++
		}
	}
	if scanCount < 1 || scanCount > 3 {
		t.Errorf("scan_count=%d in 32 s, expected about one for every 17 s", scanCount)
	}
}
