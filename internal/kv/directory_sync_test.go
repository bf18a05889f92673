package kv

import (
	"math"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble may panic on this failure, so the store runs in a child process. The simulation cannot inject it.
func TestFailedDirectorySyncFailsFlush(t *testing.T) {
	const childVariable = "KV_TEST_FAIL_DIRECTORY_SYNC"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m") //nolint:gosec // It is the test binary.
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), syscall.EIO.Error()) {
			t.Fatalf("the child returned error=%v and output=%q, expected it to fail with EIO", err, output)
		}
		return
	}
	var isFailing atomic.Bool
	faultyFS := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && isFailing.Load() && strings.HasSuffix(operation.Path, databaseDirectoryName) {
			return &os.PathError{Op: "sync", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
	store := openStore(t, Options{FS: faultyFS})
	f := fixture{t: t, store: store, timeMs: startTimeMs, namespace: testNamespace}.withShard(1, 1, math.MaxUint64)
	f.apply(newPut("user", "key", "value"))
	isFailing.Store(true)
	err := f.store.Flush()
	if err == nil {
		// An error from the cleanup's Close must not count as the expected failure.
		os.Exit(0)
	}
	t.Fatal(err)
}
