package resp

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestReadsOfAPipelineSucceedBesideReadOnlyWrites(t *testing.T) {
	f := newFixture(t, Options{OrdersByPartition: true})
	c := f.dial()
	c.exchange("set a 1", "+OK")
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if operation.IsWrite() {
			return wire.NewFailure(wire.CodeReadOnly, "standby")
		}
		return nil
	})
	c.exchange("get a;incr a;incr a;get a;incr b;get b", "$1", "1", "-READONLY standby", "-READONLY", "$1", "1", "-READONLY", "$-1")
}
