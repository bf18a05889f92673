package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/ledger"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestLargeReadsAreRefusedAtOnceIfTheNodesQueueIsTooLong(t *testing.T) {
	const timeout = 2 * time.Second
	for name, script := range map[string]struct {
		nodeWait   time.Duration
		operations []*wire.Operation
		expected   []wire.Code
	}{
		"fits":                  {timeout / 2, []*wire.Operation{newGet(1)}, []wire.Code{wire.CodeOK}},
		"too long":              {timeout * 4 / 5, []*wire.Operation{newGet(1)}, []wire.Code{wire.CodeOverloaded}},
		"two rounds fit":        {timeout / 4, []*wire.Operation{newGet(1), newGet(1)}, []wire.Code{wire.CodeOK, wire.CodeResponseFull}},
		"too long in two turns": {timeout / 2, []*wire.Operation{newGet(1), newGet(1)}, []wire.Code{wire.CodeOverloaded, wire.CodeOverloaded}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
				c.callGateway(newPut(1, strings.Repeat("x", 1<<20))).requireCodes(t, wire.CodeOK)
				readCount := 0
				c.intercept = func(uint64, *wire.Operation) *wire.Result {
					if readCount++; readCount > len(script.operations) {
						return nil
					}
					refusal := wire.NewRefusal(wire.CodeOverloaded, ledger.RetryAfter+script.nodeWait, "the read must wait for its turn")
					refusal.Detail.RequiredBytes = 1 << 20
					return refusal
				}
				request := newRequest(script.operations...)
				request.SetTimeout(timeout)
				response := <-c.startCall(request)
				response.requireCodes(t, script.expected...)
				if result := response.Results[0]; result.Code == wire.CodeOverloaded && result.RetryAfter() <= timeout {
					t.Errorf("retry_after=%s, expected a hint beyond timeout=%s", result.RetryAfter(), timeout)
				}
			})
		})
	}
}
