package kv

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kiwave/kvgate/internal/wire"
)

// The node reopens by itself only if it can tell that the cause is a full disk.
func TestFailedManifestWriteKeepsItsCauseAndTheFlushedRows(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSync} {
		var isFull atomic.Bool
		memory := vfs.NewCrashableMem()
		store, err := Open(testDirectory, Options{FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == kind && strings.Contains(operation.Path, "MANIFEST-") {
				return syscall.ENOSPC
			}
			return nil
		}))})
		requireNoError(t, err)
		t.Cleanup(func() { _ = store.Close() }) // A failed store returns its failure.
		f := fixture{t: t, fs: memory, store: store, timeMs: startTimeMs, namespace: testNamespace}.withShard(1, 1, ^uint64(0))
		f.apply(newPut("user", "flushed", "value"))
		requireNoError(t, store.Flush())

		isFull.Store(true)
		f.apply(newPut("user", "unflushed", "value"))
		if err := store.Flush(); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("with a failing operation kind=%d, Flush returned %v, expected ENOSPC", kind, err)
		}
		if state, err := store.ReadFlushedState(f.shard.State().Shard.ShardId); err == nil {
			t.Errorf("flushed state=%v, expected an error after a flush that is not durable", state)
		}
		requireCode(t, f.crash().read(newOperation(wire.OpGet, "user", "flushed")), wire.CodeOK)
	}
}
