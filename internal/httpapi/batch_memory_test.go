package httpapi

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestSharedValueIsChargedOnce(t *testing.T) {
	const valueBytes = 1 << 20
	shared := make([]byte, valueBytes)
	results := []*wire.Result{{Value: shared}, {Value: make([]byte, valueBytes)}, {Value: shared}, {Code: wire.CodeNotFound}}
	if heldBytes := measureResults(results); heldBytes != 2*valueBytes {
		t.Errorf("held_bytes=%d, expected %d", heldBytes, 2*valueBytes)
	}
}
