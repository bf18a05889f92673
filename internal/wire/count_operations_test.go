package wire

import (
	"slices"
	"testing"
)

func TestEncodedOperationsAreCounted(t *testing.T) {
	put := &Operation{Type: OpPut, Value: make([]byte, 300)}
	batch := &Operation{Type: OpAtomicBatch, Options: &OperationOptions{Operations: []*Operation{put, put, put}}}
	for expected, operations := range map[int][]*Operation{0: nil, 5: {put, batch}, MaxBatchOperations: slices.Repeat([]*Operation{batch}, MaxBatchOperations)} {
		payload, err := (&Request{Namespace: "n", Operations: operations}).MarshalVT()
		if count := CountEncodedOperations(payload); err != nil || count != expected {
			t.Errorf("count=%d and error=%v, expected %d", count, err, expected)
		}
	}
}
