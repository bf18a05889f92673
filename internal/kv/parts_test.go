package kv

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func (f *fixture) requireStoreFormat(expected uint64) {
	f.t.Helper()
	if version, err := f.store.loadFormatVersion(); err != nil || version != expected {
		f.t.Fatalf("format_version=%d, error=%v, expected %d", version, err, expected)
	}
}

// A partInterruption lets no part follow the one that isLastPart selects, by default the first. Dropping the batch then
// leaves the store as a crash after that part does.
type partInterruption struct {
	isPartFull  func(memoryBytes int) bool
	isLastPart  func() bool
	hasOccurred bool
}

func (i *partInterruption) shouldCommit(memoryBytes int) bool {
	if i.hasOccurred || !i.isPartFull(memoryBytes) {
		return false
	}
	i.hasOccurred = i.isLastPart == nil || i.isLastPart()
	return true
}

func TestOversizedEntryIsCommittedInPartsAcrossCrashes(t *testing.T) {
	skipIfShort(t)
	const requestCount = 40
	f := newVersionedFixture(t, wire.EntryVersion3)
	staging := f.shard.NewBatch()
	staging.StageFragment(0, []byte("fragment"))
	requireNoError(t, staging.Commit())
	command := &wire.Command{EntryVersion: wire.EntryVersion3, TimeMs: f.timeMs}
	for index := range requestCount {
		command.Requests = append(command.Requests, f.newCommand(newProgram(0, fmt.Sprintf("setrange k%d 4194303 x", index)), newProgram(0, "incr count")).Requests...)
	}
	for partCount := 0; ; partCount++ {
		batch, interruption := f.shard.NewBatch(), partInterruption{isPartFull: IsPartFull}
		batch.AllowParts(interruption.shouldCommit)
		if count, err := batch.TakeFragments(func([]byte) {}); err != nil || count != 1 {
			t.Fatalf("fragment_count=%d and error=%v after %d parts, expected the fragment", count, err, partCount)
		}
		_, err := batch.Apply(2, 1, command, false)
		if requireNoError(t, err); !interruption.hasOccurred {
			if !batch.IsFull() || partCount != requestCount*wire.MaxValueBytes/fullPartBytes {
				t.Fatalf("part_count=%d and is_full=%t for %d values of 4 MiB", partCount, batch.IsFull(), requestCount)
			}
			requireNoError(t, batch.Commit())
			break
		}
		requireNoError(t, f.store.Flush())
		f = f.crash()
		// An earlier release must get the partial entry neither from the disk nor in a snapshot.
		f.requireStoreFormat(formatVersion3)
		if _, err := f.shard.NewSnapshot().NextChunk(nil, 1); !errors.Is(err, ErrSnapshotRevoked) || f.shard.State().AppliedIndex != 1 {
			t.Fatalf("error=%v and state=%v, expected no snapshot and the previous index", err, f.shard.State())
		}
	}
	requireNoError(t, f.store.Flush())
	f = f.crash()
	requireReplies(t, f.read(newProgram(0, "get count")), "$2 40")
	if keyCount, lastVersion := f.countStoredKeys(), f.shard.State().LastVersion; keyCount != requestCount+1 || lastVersion != 2*requestCount {
		t.Fatalf("key_count=%d and last_version=%d, expected each write once, and no cursor or fragment", keyCount, lastVersion)
	}
}

func TestStoreWithEntryVersion4HasFormat3(t *testing.T) {
	source, target := newVersionedFixture(t, wire.EntryVersion4), newEmptyFixture(t)
	source.withShard(0, 0, 0).raiseEntryVersion().requireStoreFormat(formatVersion3)
	requireNoError(t, target.installChunks(source.shard.State(), source.readChunks(1<<10)))
	target.crash().requireStoreFormat(formatVersion3)
}

func TestSnapshotEndsPartialEntry(t *testing.T) {
	source, target := newVersionedFixture(t, wire.EntryVersion3), newVersionedFixture(t, wire.EntryVersion3)
	puts := []*wire.Operation{newPut("p", "a", ""), newPut("p", "b", "")}
	source.apply(puts...)
	batch, interruption := target.shard.NewBatch(), partInterruption{isPartFull: func(int) bool { return true }}
	batch.AllowParts(interruption.shouldCommit)
	if _, err := batch.Apply(2, 1, target.newCommand(puts...), false); err != nil || !interruption.hasOccurred {
		t.Fatalf("error=%v, expected an interruption after a part", err)
	}
	requireNoError(t, target.installChunks(source.shard.State(), source.readChunks(1<<10)))
	if shard := target.crash().shard; shard.cursor != nil || shard.State().AppliedIndex != source.shard.State().AppliedIndex {
		t.Fatalf("cursor=%v and state=%v, expected the snapshot's state and no cursor", shard.cursor, shard.State())
	}
}
