package wire

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"testing"
)

func FuzzSequenceKey(f *testing.F) {
	f.Add([]byte("message/"), uint64(9), uint64(10))
	f.Add([]byte("~+0000000000000000001"), uint64(math.MaxUint64), uint64(0))
	f.Add([]byte("~00000000000000000001"), uint64(1), uint64(1))
	f.Fuzz(func(t *testing.T, prefix []byte, first, second uint64) {
		firstKey, secondKey := FormatSequenceKey(prefix, first), FormatSequenceKey(prefix, second)
		parsed, ok := ParseSequenceKey(firstKey)
		if !ok || parsed != first || bytes.Compare(firstKey, secondKey) != cmp.Compare(first, second) {
			t.Fatalf("sequences %d and %d have the sort keys %q and %q", first, second, firstKey, secondKey)
		}
		parsed, ok = ParseSequenceKey(prefix)
		if ok && !bytes.Equal(FormatSequenceKey(prefix[:len(prefix)-SequenceSuffixBytes], parsed), prefix) {
			t.Fatalf("sort_key=%q was parsed as sequence=%d", prefix, parsed)
		}
	})
}

func TestValidateAppend(t *testing.T) {
	for name, test := range map[string]struct {
		prefixBytes int
		options     *OperationOptions
		expected    Code
	}{
		"longest prefix":  {MaxAppendPrefixBytes, &OperationOptions{TtlMs: 1}, CodeOK},
		"prefix too long": {MaxAppendPrefixBytes + 1, nil, CodeTooLarge},
		"condition":       {0, &OperationOptions{IfAbsent: true}, CodeInvalidArgument},
		"initial TTL":     {0, &OperationOptions{InitialTtlMs: 1}, CodeInvalidArgument},
	} {
		nested := &Operation{Type: OpAppend, SortKey: make([]byte, test.prefixBytes), Value: []byte("v"), Options: test.options}
		single := nested.CloneVT()
		single.PartitionKey = []byte("p")
		atomicBatch := &Operation{Type: OpAtomicBatch, PartitionKey: []byte("p")}
		atomicBatch.Options = &OperationOptions{Operations: []*Operation{nested}}
		for _, operation := range []*Operation{single, atomicBatch} {
			if failure := ValidateOperation(operation); failure.GetCode() != test.expected || !operation.AddsData() {
				t.Errorf("%s: failure=%v, adds_data=%t, expected %v and true", name, failure, operation.AddsData(), test.expected)
			}
		}
	}
}

func TestAppendTouchesEveryReadOfItsPartition(t *testing.T) {
	partitionKey := []byte("p")
	operations := []*Operation{{Type: OpAppend, PartitionKey: partitionKey, SortKey: []byte("m/")}}
	encoded, err := (&Command{Requests: []*Request{{Operations: operations}}}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	var footprint CommandFootprint
	footprint.Parse(encoded)
	for _, read := range []*Operation{{Type: OpGet, SortKey: FormatSequenceKey([]byte("m/"), 7)}, {Type: OpScan}} {
		read.PartitionKey = partitionKey
		hashes := AppendReadHashes(nil, read)
		if footprint.TouchesAll || !slices.ContainsFunc(hashes, func(hash uint64) bool { return slices.Contains(footprint.Hashes, hash) }) {
			t.Errorf("footprint=%+v, expected one of the hashes=%v of read=%v", footprint, hashes, read)
		}
	}
}
