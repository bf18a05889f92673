package resp

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestExpiredResultIsExplicit(t *testing.T) {
	f := newFixture(t, Options{})
	expired := wire.NewFailure(wire.CodeResultExpired, "applied, result expired")
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if operation.Type != wire.OpLookup {
			return expired
		}
		outcome := &wire.RequestOutcome{Applied: true, Final: true, Result: expired, OperationType: wire.OpRedisWrite}
		return &wire.Result{Detail: &wire.ResultDetail{Outcome: outcome}}
	})
	f.dial().exchange("kvgate.once order-7 getdel draft;kvgate.lookup order-7", "-RESULTEXPIRED applied, result expired",
		"*8", "$", "outcome", "$", "applied", "$", "final", ":1", "$", "replies", "*0", "$", "result_expired", ":1")
}
