package wire

import (
	"slices"
	"testing"
	"time"
)

func TestGeneratedRequestIDsDoNotCountTowardBatchSize(t *testing.T) {
	put := &Operation{Type: OpPut, PartitionKey: []byte("k"), Value: make([]byte, MaxBatchBytes/4-1), RequestId: NewRequestID(time.Now(), HashKey([]byte("k")))}
	request := &Request{Operations: slices.Repeat([]*Operation{put}, 4)}
	if failure := ValidateRequest(request); failure != nil {
		t.Errorf("failure=%v with generated IDs, expected none", failure)
	}
	if put.RequestId = []byte("x"); ValidateRequest(request).GetCode() != CodeTooLarge {
		t.Error("the batch is valid with the caller's own IDs, expected too_large")
	}
}

func TestCursorsCannotExceedTransportLimit(t *testing.T) {
	key := make([]byte, MaxKeyBytes)
	scan := &Operation{Type: OpScan, PartitionKey: key, Options: &OperationOptions{ResumeAfter: key}}
	if code := ValidateRequest(&Request{Operations: slices.Repeat([]*Operation{scan}, MaxBatchOperations)}).GetCode(); code != CodeTooLarge {
		t.Errorf("code=%v, expected too_large", code)
	}
}
