package gateway

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestBatchPastStageLimitAppliesNothing(t *testing.T) {
	for timeout, expectedCode := range map[time.Duration]wire.Code{5 * time.Second: wire.CodeTooLarge, 6 * time.Second: wire.CodeOK} {
		runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
			writeCount := 0
			c.setIntercept(func(_ uint64, operation *wire.Operation) *wire.Result {
				if operation.IsWrite() {
					writeCount++
				}
				return &wire.Result{}
			})
			request := newRequest()
			for range 501 {
				scan := newGet(1)
				scan.Type = wire.OpScan
				request.Operations = append(request.Operations, scan, newPut(1, "value"))
			}
			request.SetTimeout(timeout)
			code := c.gateway.Execute(t.Context(), request).Failure.GetCode()
			c.update(func() {
				if code != expectedCode || (writeCount == 0) != (code == wire.CodeTooLarge) {
					t.Errorf("timeout=%s: code=%s write_count=%d, expected code=%s", timeout, code, writeCount, expectedCode)
				}
			})
		})
	}
}
