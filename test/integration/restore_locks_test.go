package integration

import (
	"errors"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/client"
)

// interruptRestoreAfterFirstLock kills a restore that has locked some shards, and returns a key of a locked
// shard and a key of another one.
func (c *transferCluster) interruptRestoreAfterFirstLock(directory string) (lockedKey, unlockedKey client.Key) {
	c.t.Helper()
	// A lock step has about 30 bytes, so the steps are a second apart.
	command := c.startCommand("", "restore", directory, "--max-rate=30B")
	lockedIndex, unlockedIndex := -1, -1
	waitUntil(c.ctx, c.t, "a shard is locked", func() bool {
		lockedIndex = slices.IndexFunc(c.probePartitions(32), isLockedResult)
		return lockedIndex >= 0
	})
	requireNoError(c.t, command.Process.Kill())
	command.requireExit(-1, "")
	waitUntil(c.ctx, c.t, "another shard answers", func() bool {
		unlockedIndex = slices.IndexFunc(c.probePartitions(32), func(result client.Result) bool { return errors.Is(result.Err, client.ErrNotFound) })
		return unlockedIndex >= 0
	})
	return newCounterKey(lockedIndex), newCounterKey(unlockedIndex)
}

func TestRestoreThatLosesToAClientReleasesEarlierLocks(t *testing.T) {
	t.Parallel()
	cluster := startTransferCluster(t, 3, 12)
	directory, otherDirectory := t.TempDir(), t.TempDir()
	cluster.runCommand("", "backup", directory)
	cluster.runCommand("", "backup", otherDirectory)
	for _, arguments := range [][]string{{directory}, {otherDirectory, "--discard-unfinished"}} {
		lockedKey, unlockedKey := cluster.interruptRestoreAfterFirstLock(directory)
		_, err := cluster.kv.Put(cluster.ctx, unlockedKey, nil)
		requireNoError(t, err)
		cluster.startCommand("", append([]string{"restore"}, arguments...)...).requireExit(4, "the cluster is not empty")
		if _, err := cluster.kv.Get(cluster.ctx, lockedKey); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("after restore %v, a get on the locked shard returned %v, expected not_found", arguments, err)
		}
		if lines := cluster.exportSortedLines(); len(lines) != 1 {
			t.Fatalf("the export has lines=%q, expected the client's row", lines)
		}
		requireNoError(t, cluster.kv.Delete(cluster.ctx, unlockedKey))
	}
}
