package engine

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestCheckpointOpensOnReadOnlyFileSystem(t *testing.T) {
	fileSystem := vfs.NewMem()
	db, err := pebble.Open("source", &pebble.Options{FS: fileSystem})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(db.Set([]byte("key"), []byte("value"), nil), db.Flush(), db.Checkpoint("checkpoint"), db.Close()); err != nil {
		t.Fatal(err)
	}
	readOnly := errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			return syscall.EROFS
		}
		return nil
	}))
	// The first reader stays open while the second one opens.
	for range 2 {
		checkpoint, err := OpenCheckpoint(readOnly, "checkpoint")
		if err != nil {
			t.Fatal(err)
		}
		defer checkpoint.Close()
		value, closer, err := checkpoint.Get([]byte("key"))
		if err != nil || string(value) != "value" {
			t.Fatalf("value=%q, error=%v, expected the stored value", value, err)
		}
		closer.Close()
	}
}
