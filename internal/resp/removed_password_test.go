package resp

import (
	"sync/atomic"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// The password is removed while the first command of a pipeline runs, so the sidecar has already received the rest.
func TestRemovedPasswordRunsNoReceivedCommand(t *testing.T) {
	for _, command := range []string{"set b 1", "get b", "mget b c", "keys *", "scan 0", "kvgate.resolve id b", `eval "return redis.call('get', KEYS[1])" 1 b`} {
		var isRemoved atomic.Bool
		f := newFixture(t, Options{CheckPassword: func([]byte) bool { return !isRemoved.Load() }})
		f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
			if isRemoved.Swap(true) {
				t.Errorf("command=%q has sent operation=%v after the removal", command, operation)
			}
			return nil
		})
		f.dial().exchange("auth old;set a 1;"+command, "+OK", "+OK", "-UNAVAILABLE")
	}
}
