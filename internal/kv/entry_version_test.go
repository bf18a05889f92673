package kv

import (
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// listUndecodableWrites returns writes that a later release could define.
func listUndecodableWrites(t *testing.T) map[string]*wire.Operation {
	const unknownField = "\xf8\x07\x01"
	newProgram := func(program []byte) *wire.Operation {
		return &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: []byte("p"), Value: program}
	}
	unknownCommand := rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, wire.RedisWrites), [][]byte{[]byte("future"), []byte("p")})
	return map[string]*wire.Operation{
		"type":                  newOperation(77, "p", "k"),
		"nested type":           withOptions(newOperation(wire.OpAtomicBatch, "p", ""), &wire.OperationOptions{Operations: []*wire.Operation{{Type: 77}}}),
		"Redis program version": newProgram([]byte{wire.RedisProgramVersion + 1, byte(wire.RedisWrites)}),
		"Redis command":         newProgram(unknownCommand),
		"restore step": {
			Type: wire.OpRestore, Value: []byte("\xff"), Options: &wire.OperationOptions{HashRange: &wire.HashRange{First: 1, Last: 1}},
		},
		"option": func() *wire.Operation {
			options := &wire.OperationOptions{}
			requireNoError(t, options.UnmarshalVT([]byte(unknownField)))
			return withOptions(newOperation(wire.OpDelete, "p", "k"), options)
		}(),
	}
}

func TestUndecodableWriteFailsValidationAndStopsReplica(t *testing.T) {
	for name, operation := range listUndecodableWrites(t) {
		t.Run(name, func(t *testing.T) {
			requireCode(t, ValidateOperation(testNamespaceID, operation), wire.CodeInvalidArgument)
			f := newFixture(t)
			command := f.newCommand(operation)
			command.EntryVersion = wire.EntryVersion2
			if _, err := f.commitCommand(command); err == nil || IsCorruption(err) || f.shard.State().AppliedIndex != 0 {
				t.Fatalf("error=%v and state=%v, expected a non-corruption error and no progress", err, f.shard.State())
			}
			// The leader of an entry of version 1 did not validate it, so its replay must not stop.
			command.EntryVersion = 0
			_, err := f.commitCommand(command)
			requireNoError(t, err)
		})
	}
}

func TestUnknownEntryVersionStopsReplica(t *testing.T) {
	f := newFixture(t)
	if _, err := f.commitCommand(&wire.Command{EntryVersion: wire.MaxEntryVersion + 1}); err == nil || !strings.Contains(err.Error(), "entry_version=5") {
		t.Fatalf("error=%v, expected one that names entry_version=5", err)
	}
}

func TestFormatVersionFollowsEntryVersion(t *testing.T) {
	requireFormatVersion := func(f *fixture, expected uint64) {
		t.Helper()
		if version, err := f.store.loadFormatVersion(); err != nil || version != expected {
			t.Fatalf("format_version=%d, error=%v, expected %d", version, err, expected)
		}
	}
	source := newFixture(t)
	for _, step := range []struct{ entryVersion, expectedVersion uint32 }{{0, 1}, {2, 2}, {0, 2}} {
		_, err := source.commitCommand(&wire.Command{EntryVersion: step.entryVersion})
		requireNoError(t, err)
		requireFormatVersion(source, uint64(step.expectedVersion))
		chunks := source.readChunks(1 << 10)
		if version := uint32(chunks[0][0]); version != step.expectedVersion {
			t.Fatalf("chunk has format_version=%d, expected %d", version, step.expectedVersion)
		}
		target := newEmptyFixture(t)
		requireNoError(t, target.installChunks(source.shard.State(), chunks))
		requireFormatVersion(target.crash(), uint64(step.expectedVersion))
	}
}

func TestMinLastVersionOnlyRaisesCounterAndNeedsVersion4(t *testing.T) {
	f := newFixture(t)
	if _, err := f.commitCommand(&wire.Command{EntryVersion: wire.EntryVersion3, MinLastVersion: 1 << 60}); err == nil {
		t.Fatal("a command of entry_version=3 applied min_last_version")
	}
	for _, minLastVersion := range []uint64{1 << 60, 1 << 59} {
		_, err := f.commitCommand(&wire.Command{EntryVersion: wire.EntryVersion4, MinLastVersion: minLastVersion})
		requireNoError(t, err)
		if lastVersion := f.shard.State().LastVersion; lastVersion != 1<<60 {
			t.Fatalf("last_version=%d after min_last_version=%d, expected %d", lastVersion, minLastVersion, 1<<60)
		}
	}
}
