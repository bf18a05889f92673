package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestVersionedCommandIsNotAValidBareCommand(t *testing.T) {
	command := buildPutCommand('a', 100)
	command.EntryVersion = wire.EntryVersion2
	encoded := encodeCommand(nil, command)
	if err := new(wire.Command).UnmarshalVT(encoded); err == nil {
		t.Error("the entry decodes as a bare command, so a release without entry versions would apply it")
	}
	fragments := listFragments(command)
	for _, data := range [][]byte{encoded, fragments[0]} {
		if version := getEntryVersion(&raftpb.Entry{Data: data}); version != wire.EntryVersion2 {
			t.Errorf("entry=%x has entry_version=%d, expected 2", data, version)
		}
	}
	requireCommands(t, append(fragments, encoded), command, command)
}

func TestDecodeCommandRejectsUnknownVersionAndDamage(t *testing.T) {
	for _, encoded := range [][]byte{
		encodeCommand(nil, &wire.Command{EntryVersion: wire.MaxEntryVersion + 1}),
		mustAppendMessage(nil, &wire.Command{EntryVersion: wire.EntryVersion2}),
		{versionMarker, wire.EntryVersion2, 0xff},
	} {
		if command, err := decodeCommand(encoded); err == nil {
			t.Errorf("entry=%x decodes as command=%v, expected an error", encoded, command)
		}
	}
}
