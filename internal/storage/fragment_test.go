package storage

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/raftlog"
	"github.com/kiwave/kvgate/internal/wire"
)

func buildPutCommand(fill byte, valueBytes int) *wire.Command {
	put := &wire.Operation{Type: wire.OpPut, Value: bytes.Repeat([]byte{fill}, valueBytes)}
	return &wire.Command{Requests: []*wire.Request{{Operations: []*wire.Operation{put}}}}
}

func listFragments(command *wire.Command) (fragments [][]byte) {
	for source := (fragmenter{remaining: mustMarshal(command)}); source.hasFragment(); {
		fragments = append(fragments, source.takeFragment(16))
	}
	return fragments
}

// readCommands appends one entry per element of data to a new log, and returns the commands in it.
func readCommands(t *testing.T, data [][]byte) (commands []*wire.Command, err error) {
	t.Helper()
	store, err := raftlog.Open("log", raftlog.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	log := store.Create(1, 1)
	for index := range data {
		entry := &raftpb.Entry{Index: new(uint64(index + 1)), Term: new(uint64(1)), Data: data[index]}
		log.Append(raftlog.HardState{Term: 1}, []*raftpb.Entry{entry}, nil)
		command, err := readCommand(log, entry)
		if err != nil {
			return nil, err
		}
		if command != nil {
			commands = append(commands, command)
		}
	}
	return commands, nil
}

func TestFragmentsRestoreCommandAtEverySize(t *testing.T) {
	for valueBytes := range 70 {
		expected := buildPutCommand(0, valueBytes)
		commands, err := readCommands(t, listFragments(expected))
		if err != nil || len(commands) != 1 || !commands[0].EqualVT(expected) {
			t.Errorf("value_bytes=%d: commands=%v, error=%v, expected %v", valueBytes, commands, err, expected)
		}
	}
}

func TestIncompleteCommandHasNoEffect(t *testing.T) {
	expected := buildPutCommand('b', 100)
	abandoned, newLeaderEntry := listFragments(buildPutCommand('a', 100))[:3], [][]byte{nil}
	commands, err := readCommands(t, slices.Concat(abandoned, newLeaderEntry, listFragments(expected)))
	if err != nil || len(commands) != 1 || !commands[0].EqualVT(expected) {
		t.Errorf("commands=%v, error=%v, expected only %v", commands, err, expected)
	}
}

func TestInterruptedFragmentsAreAnError(t *testing.T) {
	data := listFragments(buildPutCommand('a', 100))
	data[2] = nil
	if commands, err := readCommands(t, data); err == nil {
		t.Errorf("commands=%v, expected an error", commands)
	}
}

func TestFragmentIsNotAValidCommand(t *testing.T) {
	for index, fragment := range listFragments(buildPutCommand('a', 100)) {
		if err := new(wire.Command).UnmarshalVT(fragment); err == nil {
			t.Errorf("fragment %d decodes as a command, so a release without fragments would apply it", index)
		}
	}
}
