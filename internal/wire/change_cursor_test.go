package wire

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawChangeCursor(random *rand.Rand) *ChangeCursor {
	cursor := &ChangeCursor{ClusterID: random.Uint64(), NamespaceID: 3, Namespace: "chat", IsBehind: random.IntN(2) == 0}
	for first := MetadataHash + 1; first != 0; {
		last := first + random.Uint64N(1<<62) | (BucketSize-1)*uint64(random.IntN(2))
		if last < first {
			last = math.MaxUint64
		}
		cursor.Positions = AppendPosition(cursor.Positions, first, last, 1+random.Uint64N(3))
		first = last + 1
	}
	return cursor
}

func TestSplitCursorsAreTheWorkersSharesAndMergeAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		cursor, partCount := drawChangeCursor(random), 1+random.IntN(20)
		parts, err := cursor.Split(partCount)
		if err != nil {
			t.Fatal(err)
		}
		for index, part := range parts {
			if share, err := SelectWorkerShare(cursor.Encode(), index+1, partCount); err != nil || share != part.Encode() {
				t.Fatalf("worker=%d/%d has cursor=%s, error=%v, expected %s", index+1, partCount, share, err, part.Encode())
			}
			if _, err := SelectWorkerShare(part.Encode(), 1, 1); partCount > 1 && err == nil {
				t.Fatalf("part %d of %d covers worker=1/1, expected an error", index, partCount)
			}
			if parts[index], err = ParseChangeCursor(part.Encode()); err != nil {
				t.Fatal(err)
			}
		}
		slices.Reverse(parts)
		if merged, err := MergeChangeCursors(parts); err != nil || merged.Encode() != cursor.Encode() {
			t.Fatalf("merged=%v, error=%v, expected %v", merged, err, cursor)
		}
		if _, err := MergeChangeCursors(append(parts, parts[0])); err == nil {
			t.Fatal("overlapping cursors were merged, expected an error")
		}
	}
}

func TestDamagedChangeCursorIsRejected(t *testing.T) {
	text := drawChangeCursor(rand.New(rand.NewPCG(1, 3))).Encode()
	for index := range len(text) {
		damaged := []byte(text)
		damaged[index] ^= 1
		for _, candidate := range []string{text[:index], string(damaged)} {
			if _, err := ParseChangeCursor(candidate); err == nil {
				t.Errorf("cursor=%s was accepted, expected an error", candidate)
			}
		}
	}
}

func FuzzParseChangeCursor(f *testing.F) {
	seed, _ := base64.RawURLEncoding.DecodeString(drawChangeCursor(rand.New(rand.NewPCG(1, 4))).Encode())
	f.Add(seed[cursorHeaderBytes:])
	f.Fuzz(func(t *testing.T, content []byte) {
		data := append(binary.BigEndian.AppendUint32([]byte{changeCursorFormatVersion}, crc32.ChecksumIEEE(content)), content...)
		cursor, err := ParseChangeCursor(base64.RawURLEncoding.EncodeToString(data))
		if err != nil {
			return
		}
		sorted, err := SortPositions(cursor.Positions)
		if err != nil || !slices.EqualFunc(sorted, cursor.Positions, (*ChangePosition).EqualVT) || sorted[0].First == MetadataHash {
			t.Fatalf("positions=%v, error=%v, expected ascending and disjoint ones", cursor.Positions, err)
		}
		if again, err := ParseChangeCursor(cursor.Encode()); err != nil || again.Encode() != cursor.Encode() {
			t.Fatalf("cursor=%v became %v, error=%v, expected the same", cursor, again, err)
		}
	})
}

func FuzzDecodeReadChangesRequest(f *testing.F) {
	seed, _ := (&ReadChangesRequest{Header: &Request{Namespace: "chat", Operations: []*Operation{{}}}, Cursor: "c", WaitMs: 1}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		request, err := DecodeReadChangesRequest(payload)
		if err == nil && (request.Header == nil || len(request.Header.Operations) > 0 || request.GetWait() > MaxChangeWait) {
			t.Errorf("request=%v, expected a header without operations and a bounded wait", request)
		}
	})
}
