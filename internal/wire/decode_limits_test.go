package wire

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func TestReadQueryIsSkippedOrBounded(t *testing.T) {
	largest := &ReadQuery{TouchHashes: make([]uint64, 2*MaxBatchOperations)}
	for range MaxBatchOperations {
		largest.ShardIds, largest.TouchHashCounts = append(largest.ShardIds, 1<<63), append(largest.TouchHashCounts, 2)
	}
	payload := encodeMessage(t, &Request{ReadQuery: largest, ConcurrencyReport: &ConcurrencyReport{GatewayId: 1}})
	if request, err := DecodeRequest(payload); err != nil || !request.ReadQuery.EqualVT(largest) {
		t.Errorf("error=%v, expected the largest valid query", err)
	}
	// Repetitions of a field merge.
	payload = append(append(payload, payload...), payload...)
	if _, err := DecodeRequest(payload); !errors.Is(err, ErrFieldTooLarge) {
		t.Errorf("error=%v, expected %v", err, ErrFieldTooLarge)
	}
	if request, err := (*Arena)(nil).DecodeClientRequest(payload); err != nil || request.SizeVT() != 0 {
		t.Errorf("error=%v and size=%d from a client, expected an empty request", err, request.SizeVT())
	}
}

func TestUnknownFieldsOfAClientAreBounded(t *testing.T) {
	for sizeBytes, expected := range map[int]error{maxUnknownBytes - 3: nil, maxUnknownBytes: ErrFieldTooLarge} {
		unknown := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, sizeBytes))
		for index, request := range []*Request{
			{unknownFields: unknown},
			{Operations: []*Operation{{unknownFields: unknown}}},
			{Operations: []*Operation{newAtomicOperation(&Operation{Options: &OperationOptions{unknownFields: unknown}})}},
			{Operations: []*Operation{{Options: &OperationOptions{HashRange: &HashRange{unknownFields: unknown}}}}},
		} {
			payload := encodeMessage(t, request)
			if decoded, err := (*Arena)(nil).DecodeClientRequest(payload); !errors.Is(err, expected) || err == nil && !decoded.EqualVT(request) {
				t.Errorf("request %d with %d unknown bytes: error=%v, expected %v", index, len(unknown), err, expected)
			}
			// A gateway of an earlier release passes on fields of any size, and an error would close its connection.
			if _, err := DecodeRequest(payload); err != nil {
				t.Errorf("request %d from a gateway: %v", index, err)
			}
		}
	}
}
