package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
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
				c.deferLargeReads(len(script.operations), script.nodeWait)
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

func TestLongTimeoutDoesNotLengthenTheQueueOfLargeReads(t *testing.T) {
	for nodeWait, expected := range map[time.Duration]wire.Code{time.Second: wire.CodeOK, 2 * time.Second: wire.CodeOverloaded} {
		runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
			c.callGateway(newPut(1, strings.Repeat("x", 1<<20))).requireCodes(t, wire.CodeOK)
			c.deferLargeReads(1, nodeWait)
			request := newRequest(newGet(1))
			request.SetTimeout(time.Minute)
			(<-c.startCall(request)).requireCodes(t, expected)
		})
	}
}

// deferLargeReads answers the next readCount operations as a node does whose queue has a wait of nodeWait.
func (c *fakeCluster) deferLargeReads(readCount int, nodeWait time.Duration) {
	c.intercept = func(uint64, *wire.Operation) *wire.Result {
		if readCount--; readCount < 0 {
			return nil
		}
		refusal := wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter+nodeWait, "the read must wait for its turn")
		refusal.Detail.RequiredBytes = 1 << 20
		return refusal
	}
}
