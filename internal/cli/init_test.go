package cli

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/testing/faultfs"
)

// The last node cannot save the first state until the third run.
func TestPartlyAppliedInitExitsWithOutcomeUnknown(t *testing.T) {
	var addresses []string
	var lastDisk *faultfs.FS
	for index := range 3 {
		name := fmt.Sprintf("storage-%d", index)
		lastDisk = faultfs.New(vfs.Default)
		started, err := node.StartStorage(node.StorageConfig{
			Config: storage.Config{Name: name, Zone: name, DataDir: t.TempDir(), CacheBytes: 8 << 20, FS: lastDisk}, ListenAddress: "127.0.0.1:0",
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = started.Close() })
		addresses = append(addresses, started.Address())
	}
	lastDisk.SetFailureFilter(func(path string) bool { return strings.Contains(path, "identity") })
	lastDisk.FailSyncs(syscall.ENOSPC)
	initLine := "init --shards 1 --nodes " + strings.Join(addresses, ",")
	requireResult(t, initLine, exitOutcomeUnknown, "repeat the command")
	requireResult(t, initLine, exitOutcomeUnknown, "partly initialized")
	lastDisk.FailSyncs(nil)
	// The node may get the state from a peer first.
	if exitCode, _, stderr := runLine(t, initLine, ""); exitCode != exitOK && exitCode != exitConflict {
		t.Errorf("exit_code=%d, stderr=%q, expected a complete cluster", exitCode, stderr)
	}
	requireResult(t, "status --wait 1m --address "+addresses[2], exitOK, "0 under-replicated")
}
