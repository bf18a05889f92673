package kv

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// writeRandomRows stores rowCount incompressible rows of 1 KiB in the partition "user".
func writeRandomRows(f *fixture, rowCount int) {
	random := rand.NewChaCha8([32]byte{1})
	f.apply(generateOperations(rowCount, func(index int) *wire.Operation {
		value := make([]byte, 1<<10)
		_, _ = random.Read(value)
		return newPut("user", formatSortKey(index), string(value))
	})...)
}

func TestSnapshotReplacesOnlyItsShardDurably(t *testing.T) {
	_, source := newShardPair(t)
	neighbor, target := newShardPair(t)
	writeAllKinds(neighbor)
	writeAllKinds(target)
	target.apply(newPut("user", formatSortKey(500)+"-stale", "value"))
	source.timeMs += hourMs
	writeAllKinds(source)
	writeRandomRows(source, 1000) // Spans several tables.
	neighborChecksum := neighbor.computeChecksum()

	requireNoError(t, target.installChunks(source.shard.State(), source.readChunks(64<<10)))
	recovered := target.crash()
	if recovered.computeChecksum() != neighborChecksum {
		t.Fatal("the neighbor's checksum changed")
	}
	recovered.shard = recovered.store.Shards()[1]
	if expected := source.computeChecksum(); target.computeChecksum() != expected || recovered.computeChecksum() != expected {
		t.Fatal("the installed or recovered checksum differs from the source's")
	}
	if names, err := target.fs.List(target.store.incomingDirectory); err != nil || len(names) > 0 {
		t.Fatalf("temporary files = %v with error %v, expected none", names, err)
	}
}

func TestSnapshotIgnoresLaterCommits(t *testing.T) {
	f := newFixture(t)
	f.apply(newPut("user", "key", "old"))
	expected, snapshot := f.computeChecksum(), f.shard.NewSnapshot()
	defer snapshot.Close()
	requireNoError(t, f.store.DestroyShard(f.shard, &wire.Tombstone{ShardId: 1, ReplicaId: 1}))
	if actual, err := snapshot.Checksum(t.Context()); err != nil || actual != expected {
		t.Fatalf("checksum = %#x with error %v, expected %#x", actual, err, expected)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := snapshot.Checksum(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("error = %v, expected context.Canceled", err)
	}
}

func TestRevokedSnapshotReturnsNoPartialResult(t *testing.T) {
	f := newFixture(t)
	writeRandomRows(f, 10)
	snapshot := f.shard.NewSnapshot()
	defer snapshot.Close()
	reader, err := snapshot.NewRangeReader(&wire.OpenRangeRequest{HashRange: f.shard.State().Shard.HashRange})
	requireNoError(t, err)
	_, err = snapshot.NextChunk(nil, 1)
	requireNoError(t, err)
	// RevokeSnapshots does the same.
	snapshot.snapshot.Close()
	_, chunkErr := snapshot.NextChunk(nil, 1)
	_, checksumErr := snapshot.Checksum(t.Context())
	_, rangeErr := reader.ReadEntries(nil, 1)
	for method, err := range map[string]error{"NextChunk": chunkErr, "Checksum": checksumErr, "ReadEntries": rangeErr} {
		if !errors.Is(err, ErrSnapshotRevoked) {
			t.Errorf("%s returned error=%v, expected ErrSnapshotRevoked", method, err)
		}
	}
}

func TestChecksumCoversRowsAndRecords(t *testing.T) {
	checksums := map[uint64]bool{}
	puts := []*wire.Operation{
		newPut("user", "key", "a"), newPut("user", "key", "b"), newPut("user", "other", "a"), withRequestID(newPut("user", "key", "a"), "opaque"),
	}
	for _, put := range puts {
		f := newFixture(t)
		f.apply(put)
		checksums[f.computeChecksum()] = true
	}
	if len(checksums) != len(puts) {
		t.Fatalf("%d distinct checksums, expected %d", len(checksums), len(puts))
	}
}

func TestReceiverRejectsInvalidSnapshot(t *testing.T) {
	source := newFixture(t)
	writeRandomRows(source, 3)
	state, chunks := source.shard.State(), source.readChunks(1)
	flipped := slices.Clone(chunks[1])
	flipped[100] ^= 1
	otherIndex, otherRange := state.CloneVT(), state.CloneVT()
	otherIndex.AppliedIndex++
	otherRange.Shard.HashRange.First++
	for name, testCase := range map[string]struct {
		state  *wire.ShardState
		chunks [][]byte
	}{
		"truncated":         {state, chunks[:2]},
		"missing chunk":     {state, [][]byte{chunks[0], chunks[2]}},
		"extra chunk":       {state, append(slices.Clone(chunks), chunks[2])},
		"flipped bit":       {state, [][]byte{chunks[0], flipped, chunks[2]}},
		"other snapshot":    {otherIndex, chunks},
		"conflicting range": {otherRange, chunks},
		"no descriptor":     {&wire.ShardState{}, chunks},
	} {
		target := newFixture(t)
		if err := target.installChunks(testCase.state, testCase.chunks); err == nil || IsCorruption(err) || target.countStoredKeys() != 0 {
			t.Errorf("%s: error = %v with %d keys stored, expected a non-corruption error and no keys", name, err, target.countStoredKeys())
		}
	}
}

// FuzzSnapshotChunk gives arbitrary entries a valid checksum. Whatever installs must be readable.
func FuzzSnapshotChunk(f *testing.F) {
	source := newFixture(f)
	writeAllKinds(source)
	for _, chunk := range source.readChunks(1000) {
		f.Add(chunk[chunkHeaderBytes : len(chunk)-chunkChecksumBytes])
	}
	f.Add([]byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, entries []byte) {
		state, target := newState(1, 1, math.MaxUint64), newEmptyFixture(t)
		if target.installChunks(state, [][]byte{entries}) == nil {
			t.Fatal("installed a chunk without a checksum")
		}
		stream := chunkStream{state: state}
		err := target.installChunks(state, [][]byte{stream.sealChunk(append(stream.startChunk(nil), entries...), true)})
		if err == nil {
			target.computeChecksum()
		} else if IsCorruption(err) || target.countStoredKeys() != 0 {
			t.Fatalf("error = %v with %d keys stored, expected a non-corruption error and no keys", err, target.countStoredKeys())
		}
	})
}

// The damage precedes the chunk's checksum, as a fault of the sender's memory would.
func TestReceiverRejectsEveryDamagedEntry(t *testing.T) {
	source := newFixture(t).setEntryVersion(wire.MaxEntryVersion)
	source.apply(withRequestID(newPut("partition", "sort", "value"), newNativeID(source.timeMs, "partition")))
	state, chunks := source.shard.State(), source.readChunks(1<<20)
	entries := chunks[0][chunkHeaderBytes : len(chunks[0])-chunkChecksumBytes]
	entryCount := 0
	for rest := entries; len(rest) > 0; entryCount++ {
		key, value, next, err := cutChunkEntry(rest)
		requireNoError(t, err)
		rest = next
		value[len(value)-1] ^= 1
		stream := chunkStream{state: state}
		if newEmptyFixture(t).installChunks(state, [][]byte{stream.sealChunk(append(stream.startChunk(nil), entries...), true)}) == nil {
			t.Errorf("installed a damaged value for key=%x", key)
		}
		value[len(value)-1] ^= 1
	}
	if entryCount != 2 {
		t.Errorf("entry_count=%d, expected a row and a record", entryCount)
	}
}
