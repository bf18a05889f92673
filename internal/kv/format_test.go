package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// Existing stores depend on these bytes. A difference requires a new format version, unless it is a
// protobuf field that an earlier release may drop, or a local table that it never reads.
const expectedEncoding = `
01 01
020000000000000001 0a160801121209010000000000000011ffffffffffffffff1001180120022880a0f1c2b1343080e8d799b1343881a0f1c2b134
060000000000000001000001a3185c55b910f5ee3ce1a06552ef 00
10f5ee3ce1a06552ef00000001017061 0101e8a7f1c2b13476
10f5ee3ce1a06552ef00000001017062 00022d32
200007a120f5ee3ce1a06552ef00000001246b76315f41614d5958464141396534383461426c55755f4375525932476250535676775370 0002316741c198aab3b71801
210007a120f5ec000000000000000000012430316133313835632d353030302d373030302d383030302d30303030303030303030303170 0004e28e9f1f0799aa2012022d321802
22f5ec0000000000000000000102696470 01
`

func TestEncodingIsStable(t *testing.T) {
	f := newFixture(t)
	nativeID := "kv1_AaMYXFAA9e484aBlUu_CuRY2GbPSVvwS"
	f.apply(
		withRequestID(withOptions(newPut("p", "a", "v"), &wire.OperationOptions{TtlMs: 1000, IfAbsent: true}), nativeID),
		withRequestID(withOptions(newOperation(wire.OpIncrement, "p", "b"), &wire.OperationOptions{Delta: -2}), newTimedID(startTimeMs, 1)),
		withRequestID(newOperation(wire.OpResolve, "p", ""), "id"),
	)
	iterator, err := f.store.db.NewIter(nil)
	requireNoError(t, err)
	defer iterator.Close()
	actual := "\n"
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		actual += fmt.Sprintf("%x %x\n", iterator.Key(), iterator.Value())
	}
	if actual != expectedEncoding {
		t.Fatalf("encoding:%s\nexpected:%s", actual, expectedEncoding)
	}
}

func TestOpenRejectsNewerFormat(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, f.store.db.Set([]byte{tableFormat}, []byte{maxFormatVersion + 1}, pebble.NoSync))
	requireNoError(t, f.store.Flush())
	requireNoError(t, f.store.Close())
	if _, err := Open(testDirectory, Options{FS: f.fs}); err == nil || IsCorruption(err) || !strings.Contains(err.Error(), "format_version=5") {
		t.Fatalf("error = %v, expected a non-corruption error that names format_version=5", err)
	}
}

func FuzzDecodeDataKey(f *testing.F) {
	target := partition{hash: 7, namespaceID: 1, key: []byte("user")}
	f.Add(target.encodeRowKey([]byte("key")))
	for _, id := range []string{"opaque", newTimedID(startTimeMs, 1), newNativeID(startTimeMs, "user")} {
		f.Add(parseRequestID([]byte(id), &wire.ShardState{}).appendLegacyKey(nil, target, &wire.HashRange{First: 1, Last: 9}))
	}
	f.Add([]byte{tableTimedRecords, 0})
	f.Fuzz(func(t *testing.T, key []byte) {
		decoded, err := decodeDataKey(key)
		if err != nil {
			return
		}
		encoded := binary.BigEndian.AppendUint32(decoded.segment.appendPosition(nil, decoded.position), decoded.namespaceID)
		if encoded = append(appendSized(encoded, decoded.name), decoded.suffix...); !bytes.Equal(encoded, key) {
			t.Fatalf("key=%x encodes again as %x", key, encoded)
		}
		lower, upper := decoded.segment.getBounds(&wire.HashRange{First: decoded.position, Last: decoded.position})
		if bytes.Compare(key, lower) < 0 || bytes.Compare(key, upper) >= 0 {
			t.Fatalf("key=%x is outside its bounds [%x, %x)", key, lower, upper)
		}
	})
}
