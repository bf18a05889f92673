package replica

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestOnlyWritesAndLookupsKeepRequestIDsInTheLog(t *testing.T) {
	for operationType, keepsID := range map[wire.OperationType]bool{wire.OpListKeys: false, wire.OpGet: false, wire.OpLookup: true, wire.OpPut: true} {
		operation := &wire.Operation{Type: operationType, RequestId: []byte("id")}
		new(proposalState).enqueue([]*Write{{Request: &wire.Request{Operations: []*wire.Operation{operation}}}}, 1<<20)
		if hasID := len(operation.RequestId) > 0; hasID != keepsID {
			t.Errorf("type=%v: has_request_id=%t, expected %t", operationType, hasID, keepsID)
		}
	}
}

func TestInitialTTLNeedsReliableTime(t *testing.T) {
	if !(&wire.Operation{Type: wire.OpIncrement, Options: &wire.OperationOptions{InitialTtlMs: 1}}).SetsTTL() {
		t.Error("an increment with initial_ttl does not count as setting a TTL")
	}
}
