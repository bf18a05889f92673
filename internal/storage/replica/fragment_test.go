package replica

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/wire"
)

func buildPutCommand(fill byte, valueBytes int) *wire.Command {
	put := &wire.Operation{Type: wire.OpPut, Value: bytes.Repeat([]byte{fill}, valueBytes)}
	return &wire.Command{Requests: []*wire.Request{{Operations: []*wire.Operation{put}}}}
}

func listFragments(command *wire.Command) (fragments [][]byte) {
	for source := newFragmenter(&proposal{command: command}); source.proposal != nil; {
		fragment, _ := source.takeFragment(16)
		fragments = append(fragments, fragment)
	}
	return fragments
}

// requireCommands commits one entry per element of data, and compares the commands that take effect.
func requireCommands(t *testing.T, data [][]byte, expected ...*wire.Command) {
	t.Helper()
	store, err := kv.Open("state", kv.Options{FS: vfs.NewMem(), CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	descriptor := &wire.ShardDescriptor{ShardId: 1, HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}}
	shards, err := store.CreateShards([]*wire.ShardState{{Shard: descriptor}})
	if err != nil {
		t.Fatal(err)
	}
	var actual []*wire.Command
	for index := range data {
		batch := shards[0].NewBatch()
		command, err := assembleCommand(batch, &raftpb.Entry{Data: data[index]}, nil)
		if err == nil {
			err = batch.Commit()
		}
		if err != nil {
			t.Fatal(err)
		}
		if command != nil {
			actual = append(actual, command)
		}
	}
	if !slices.EqualFunc(actual, expected, (*wire.Command).EqualVT) {
		t.Errorf("commands=%v, expected %v", actual, expected)
	}
}

func TestFragmentsRestoreCommandAtEverySize(t *testing.T) {
	var data [][]byte
	var expected []*wire.Command
	for valueBytes := 70; valueBytes >= 0; valueBytes-- {
		command := buildPutCommand(byte(valueBytes), valueBytes)
		data, expected = append(data, listFragments(command)...), append(expected, command)
	}
	requireCommands(t, data, expected...)
}

func TestSmallCommandPassesFragments(t *testing.T) {
	large, small := buildPutCommand('a', 100), buildPutCommand('b', 1)
	requireCommands(t, slices.Insert(listFragments(large), 2, encodeCommand(nil, small)), small, large)
}

func TestNewTermDiscardsIncompleteCommand(t *testing.T) {
	abandoned, newTermEntry, expected := listFragments(buildPutCommand('a', 100))[:5], [][]byte{nil}, buildPutCommand('b', 30)
	requireCommands(t, slices.Concat(abandoned, newTermEntry, listFragments(expected)), expected)
}

func TestCommandWithMissingFragmentHasNoEffect(t *testing.T) {
	requireCommands(t, slices.Delete(listFragments(buildPutCommand('a', 100)), 2, 3))
}

func TestFragmentIsNotAValidCommand(t *testing.T) {
	for index, fragment := range listFragments(buildPutCommand('a', 100)) {
		if err := new(wire.Command).UnmarshalVT(fragment); err == nil {
			t.Errorf("fragment %d decodes as a command, so a release without fragments would apply it", index)
		}
	}
}
