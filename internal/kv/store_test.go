package kv

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/testing/faultfs"
	"github.com/kiwave/kvgate/internal/wire"
)

// Two shards share small memtables, which flush on their own. Every commit increments a counter, so
// after a crash each counter must equal its shard's applied index.
func TestCrashLeavesEveryShardAtBatchBoundary(t *testing.T) {
	lower, upper := newShardPair(t)
	fixtures, partitionKeys := []*fixture{lower, upper}, []string{"partition-0", "user"}
	for index := 1; !lower.shard.State().Shard.HashRange.Contains(wire.HashKey([]byte(partitionKeys[0]))); index++ {
		partitionKeys[0] = "partition-" + strconv.Itoa(index)
	}
	var flushedIndex uint64
	for index := uint64(1); index <= 300; index++ {
		for shardIndex, f := range fixtures {
			increment := withOptions(newOperation(wire.OpIncrement, partitionKeys[shardIndex], "counter"), &wire.OperationOptions{Delta: 1})
			f.apply(newPut(partitionKeys[shardIndex], "padding", strings.Repeat("x", 4000)), increment)
		}
		if index%100 == 0 {
			requireNoError(t, lower.store.Flush())
			flushedIndex = index
		}
		if index%25 != 0 {
			continue
		}
		recovered := lower.crash()
		for shardIndex, partitionKey := range partitionKeys {
			recovered.shard = recovered.store.Shards()[shardIndex]
			counter, _ := parseCanonicalInteger(recovered.read(newOperation(wire.OpGet, partitionKey, "counter")).Value)
			if appliedIndex := recovered.shard.State().AppliedIndex; uint64(counter) != appliedIndex || appliedIndex < flushedIndex {
				t.Fatalf("counter=%d at applied_index=%d, expected them equal and at least %d", counter, appliedIndex, flushedIndex)
			}
		}
	}
}

func TestDestroyShardIsDurableAndLimitedToShard(t *testing.T) {
	lower, upper := newShardPair(t)
	writeAllKinds(upper)
	keyCount, checksum := upper.countStoredKeys(), upper.computeChecksum()
	writeAllKinds(lower)
	requireNoError(t, lower.store.DestroyShard(nil, &wire.Tombstone{ShardId: 1, ReplicaId: 1}))
	requireNoError(t, lower.store.DestroyShard(lower.shard, &wire.Tombstone{ShardId: 1, ReplicaId: 4}))
	recovered := lower.crash()
	if shardCount, tombstones := len(recovered.store.Shards()), recovered.store.Tombstones(); shardCount != 1 || len(tombstones) != 2 {
		t.Fatalf("%d shards and tombstones %v, expected 1 shard and 2 tombstones", shardCount, tombstones)
	}
	if actual := recovered.countStoredKeys(); actual != keyCount || recovered.computeChecksum() != checksum {
		t.Fatalf("%d keys remain, expected the neighbor's %d with an unchanged checksum", actual, keyCount)
	}
}

func TestCreateShardsRejectsConflicts(t *testing.T) {
	f := newFixture(t)
	f.apply(newPut("user", "key", "value"))
	for _, state := range []*wire.ShardState{newState(1, 1, math.MaxUint64), newState(1, 0, 0), newState(2, 5, 9), newState(2, 1, 0), {}} {
		if _, err := f.store.CreateShards([]*wire.ShardState{state}); err == nil {
			t.Errorf("created %v, expected an error", state)
		}
	}
}

func TestSetDescriptorCommitsWithBatch(t *testing.T) {
	f := newFixture(t)
	descriptor := f.shard.State().Shard.CloneVT()
	descriptor.ConfigIndex = 1
	batch := f.shard.NewBatch()
	_, err := batch.Apply(1, 3, nil, false)
	requireNoError(t, err)
	batch.SetDescriptor(descriptor)
	if f.shard.State().Shard.ConfigIndex != 0 {
		t.Fatal("the descriptor is visible before Commit")
	}
	requireNoError(t, errors.Join(batch.Commit(), f.store.Flush()))
	if actual, expected := f.crash().shard.State(), (&wire.ShardState{Shard: descriptor, AppliedIndex: 1, AppliedTerm: 3}); !actual.EqualVT(expected) {
		t.Fatalf("state = %v, expected %v", actual, expected)
	}
}

// newFaultyFixture fails the syncs of files whose path contains pathPart with cause, while isFailing is set.
func newFaultyFixture(t *testing.T, pathPart string, cause error, isFailing *atomic.Bool) (*fixture, <-chan error) {
	fs, failures := vfs.NewCrashableMem(), make(chan error, 2)
	faultyFS := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && isFailing.Load() && strings.Contains(operation.Path, pathPart) {
			return &os.PathError{Op: "sync", Path: operation.Path, Err: cause}
		}
		return nil
	}))
	store := openStore(t, Options{FS: faultyFS, OnFailure: func(err error) { failures <- err }})
	return fixture{t: t, fs: fs, store: store, timeMs: startTimeMs, namespace: testNamespace}.withShard(1, 1, math.MaxUint64), failures
}

func TestFailedSyncStopsStore(t *testing.T) {
	for _, pathPart := range []string{".sst", "MANIFEST"} {
		synctest.Test(t, func(t *testing.T) {
			var isFailing atomic.Bool
			f, failures := newFaultyFixture(t, pathPart, syscall.EIO, &isFailing)
			f.apply(newPut("user", "key", "value"))
			isFailing.Store(true)
			flushErr := f.store.Flush()
			isFailing.Store(false)
			time.Sleep(time.Second)
			_, commitErr := f.commitCommand(f.newCommand())
			if flushErr == nil || commitErr == nil || len(failures) != 1 || IsCorruption(flushErr) {
				t.Fatalf("%s: Flush returned %v and Commit %v with %d failures, expected I/O errors and 1 failure", pathPart, flushErr, commitErr, len(failures))
			}
			_ = f.store.Close() // It may repeat the failure.
			requireCode(t, f.crash().apply(newPut("user", "key", "value"))[0], wire.CodeOK)
		})
	}
}

func TestFullDiskStallsCommitsUntilSpaceIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		f, failures := newFaultyFixture(t, ".sst", syscall.ENOSPC, &isFailing)
		isFailing.Store(true)
		done := make(chan error, 1)
		go func() {
			var err error
			for index := 0; index < 100 && err == nil; index++ {
				_, err = f.commitCommand(f.newCommand(newPut("user", formatSortKey(index), strings.Repeat("x", 50_000))))
				time.Sleep(time.Millisecond)
			}
			done <- err
		}()
		time.Sleep(time.Second)
		if len(done) > 0 || f.store.WritePressure() == "" {
			t.Errorf("pressure=%q and finished=%t, expected a stall", f.store.WritePressure(), len(done) > 0)
		}
		isFailing.Store(false)
		requireNoError(t, errors.Join(<-done, f.store.Flush()))
		synctest.Wait()
		if pressure := f.store.WritePressure(); pressure != "" || len(failures) > 0 {
			t.Fatalf("pressure=%q with %d failures, expected none", pressure, len(failures))
		}
	})
}

func TestDamagedTableIsReportedAsCorruption(t *testing.T) {
	f := newFixture(t)
	writeRandomRows(f, 10)
	requireNoError(t, errors.Join(f.store.Flush(), f.store.Close()))
	directory := f.fs.PathJoin(testDirectory, databaseDirectoryName)
	names, err := f.fs.List(directory)
	requireNoError(t, err)
	for _, name := range names {
		if buffer, err := f.fs.UnsafeGetFileDataBuffer(f.fs.PathJoin(directory, name)); err == nil && strings.HasSuffix(name, ".sst") && len(buffer) > 10_000 {
			buffer[9500] ^= 0xff
		}
	}
	failures := make(chan error, 1)
	store, err := Open(testDirectory, Options{FS: f.fs, OnFailure: func(err error) { failures <- err }})
	if err == nil {
		defer store.Close()
		f.shard = store.Shards()[0]
		err = store.Read(nil, testNamespaceID, f.newCalls(newOperation(wire.OpScan, "user", "")), wire.MaxResponseBytes)
	}
	if !IsCorruption(err) || !IsCorruption(<-failures) {
		t.Fatalf("error = %v, expected corruption from the call and from OnFailure", err)
	}
}

func TestDamagedMetadataFileOpensOrIsReportedAsCorruption(t *testing.T) {
	for _, prefix := range []string{"OPTIONS-", "MANIFEST-"} {
		f := newFixture(t)
		for range 4 {
			writeRandomRows(f, 2)
			requireNoError(t, errors.Join(f.store.Flush(), f.store.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
		}
		requireNoError(t, f.store.Close())
		directory := f.fs.PathJoin(testDirectory, databaseDirectoryName)
		names, err := f.fs.List(directory)
		requireNoError(t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
		path := f.fs.PathJoin(directory, slices.Max(names))
		for offset := 0; ; offset += 7 {
			damaged := f.fs.CrashClone(vfs.CrashCloneCfg{})
			content, err := damaged.UnsafeGetFileDataBuffer(path)
			requireNoError(t, err)
			if offset >= len(content) {
				break
			}
			content[offset] ^= 0xff
			if store, err := Open(testDirectory, Options{FS: damaged, CacheBytes: 1 << 20}); err == nil {
				_ = store.Close() // The store may have found the damage since.
			} else if !IsCorruption(err) {
				t.Fatalf("path=%s offset=%d: error = %v, expected none or corruption", path, offset, err)
			}
		}
	}
}

func TestPowerLossAtEachSyncOfManifestRotationLeavesStoreIntact(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, errors.Join(f.store.Flush(), f.store.Close()))
	var mutex sync.Mutex
	var crashed []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	disk := faultfs.New(f.fs)
	disk.SetDelayFilter(func(string) bool {
		mutex.Lock()
		defer mutex.Unlock()
		for range 30 {
			crashed = append(crashed, f.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return false
	})
	// The first flush after Open starts a new manifest.
	store, err := Open(testDirectory, Options{FS: disk, CacheBytes: 1 << 20})
	requireNoError(t, err)
	requireNoError(t, errors.Join(store.Flush(), store.Close()))
	for _, image := range crashed {
		store, err := Open(testDirectory, Options{FS: image, CacheBytes: 1 << 20})
		requireNoError(t, err)
		requireNoError(t, store.Close())
	}
}

func TestOpenOnAlmostFullDiskReturns(t *testing.T) {
	f := newFixture(t)
	writeRandomRows(f, 2)
	requireNoError(t, errors.Join(f.store.Flush(), f.store.Close()))
	for freeBytes := int64(0); ; freeBytes += 10 {
		disk := faultfs.New(f.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
		// Otherwise Open would gain the space of this file.
		requireNoError(t, disk.Remove(findOptionsFile(t, disk)))
		disk.SetFreeBytes(freeBytes)
		store, err := Open(testDirectory, Options{FS: disk, CacheBytes: 1 << 20})
		if err == nil {
			disk.SetFreeBytes(-1) // Close writes too.
			requireNoError(t, store.Close())
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || IsCorruption(err) {
			t.Fatalf("free_bytes=%d: error = %v, expected ENOSPC", freeBytes, err)
		}
	}
}

func findOptionsFile(t *testing.T, fileSystem vfs.FS) string {
	directory := fileSystem.PathJoin(testDirectory, databaseDirectoryName)
	names, err := fileSystem.List(directory)
	requireNoError(t, err)
	return fileSystem.PathJoin(directory, names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") })])
}

func TestClosedStoreReturnsErrClosed(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, f.store.Close())
	_, applyErr := f.commitCommand(f.newCommand())
	_, snapshotErr := f.shard.NewSnapshot().NextChunk(nil, 1)
	for _, err := range []error{applyErr, snapshotErr, f.store.Flush(), f.store.Read(nil, testNamespaceID, f.newCalls(newOperation(wire.OpGet, "user", "")), 1)} {
		if !errors.Is(err, engine.ErrClosed) {
			t.Errorf("error = %v, expected ErrClosed", err)
		}
	}
}
