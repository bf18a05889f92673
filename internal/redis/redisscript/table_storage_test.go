package redisscript

import (
	"context"
	"math"
	"testing"

	lua "github.com/yuin/gopher-lua"
)

// One library call can follow a collision chain once for each of its keys.
func TestCancellationInterruptsCollisionChain(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	e, colliding := &execution{context: ctx, reservedBytes: MaxAllocatedBytes}, &table{}
	createKey := func(index uint64) lua.LValue {
		return lua.LNumber(math.Float64frombits((1<<30+index)<<32 | (1<<20 - index)))
	}
	for index := range uint64(100) {
		e.storeRaw(colliding, createKey(index), lua.LTrue)
	}
	cancel()
	defer func() {
		if cause := recover(); cause != (unwinding{}) {
			t.Errorf("the lookup ended with cause=%v, expected its interruption", cause)
		}
	}()
	colliding.getValue(createKey(100))
}
