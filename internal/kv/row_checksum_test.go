package kv

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestEveryFlippedBitOfStoredRowIsDetected(t *testing.T) {
	key, row := []byte("key"), layout.Row{Version: 300, ExpiresAtMs: startTimeMs, IsHashExpiry: true, Value: []byte("value")}
	entry := append(row.AppendStoredHeader(bytes.Clone(key), key, true), row.Value...)
	for bit := range 8 * len(entry) {
		entry[bit/8] ^= 1 << (bit % 8)
		if decoded, err := layout.DecodeStoredRow(entry[:len(key)], entry[len(key):]); err == nil {
			t.Errorf("bit=%d: decoded row=%+v, expected an error", bit, decoded)
		}
		entry[bit/8] ^= 1 << (bit % 8)
	}
}

func TestDamagedRowFailsEveryKindOfRead(t *testing.T) {
	readOperation := func(operation *wire.Operation) func(*fixture) error {
		return func(f *fixture) error {
			return f.store.Read(nil, testNamespaceID, f.newCalls(operation), wire.MaxResponseBytes)
		}
	}
	for name, readRow := range map[string]func(*fixture) error{
		"get":  readOperation(newOperation(wire.OpGet, "p", "s")),
		"scan": readOperation(newOperation(wire.OpScan, "p", "")),
		"write": func(f *fixture) error {
			_, err := f.commitCommand(f.newCommand(withOptions(newOperation(wire.OpIncrement, "p", "s"), &wire.OperationOptions{Delta: 1})))
			return err
		},
		"snapshot": func(f *fixture) error {
			snapshot := f.shard.NewSnapshot()
			defer snapshot.Close()
			_, err := snapshot.NextChunk(nil, 1<<20)
			return err
		},
	} {
		// Only the second batch bypasses the write buffer.
		for _, others := range [][]*wire.Operation{nil, {newOperation(wire.OpDeleteRange, "other", "")}} {
			f := newFixture(t).setEntryVersion(wire.EntryVersion4)
			f.apply(append(others, newPut("p", "s", "1000"))...)
			requireNoError(t, f.store.Flush())
			key := testNamespace.locatePartition([]byte("p")).encodeRowKey([]byte("s"))
			stored, closer, err := f.store.db.Get(key)
			requireNoError(t, err)
			requireNoError(t, f.store.db.Set(key, bytes.Replace(stored, []byte("1000"), []byte("9000"), 1), pebble.NoSync))
			requireNoError(t, closer.Close())
			requireNoError(t, f.store.Flush())
			if err := readRow(f.crash()); !IsCorruption(err) {
				t.Errorf("%s: error=%v, expected corruption", name, err)
			}
		}
	}
}
