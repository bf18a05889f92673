package kv

import (
	"fmt"
	"maps"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestSizePassCountsLiveRowsByNamespace(t *testing.T) {
	const rowCount = 3 * maxSizeStepRows
	f := newFeedFixture(t)
	f.apply(generateOperations(rowCount, func(index int) *wire.Operation { return newPut(fmt.Sprintf("p%04d", index), "sort", "v") })...)
	f.apply(newPut("p0000", "sort", "w"), newOperation(wire.OpDelete, "p0001", "sort"))
	f.apply(withOptions(newPut("expired", "", "value"), &wire.OperationOptions{TtlMs: 1}))
	f.apply(newProgram(0, "hset hash a 1 b 2", "pexpire hash 1"), newProgram(0, "rpush list a b", "pexpire list 1"))
	f.apply(newProgram(0, "hset kept a 1", "pexpire kept 9000"))
	f.putForeignPartitions(1, "value")
	f.timeMs++
	f.apply(withRequestID(newPut("last", "", ""), "a-request-record"))
	pass, err := f.shard.StartSizePass()
	for requireNoError(t, err); !pass.IsFinished(); {
		requireNoError(t, pass.RunStep())
	}
	expected := map[uint32]uint64{
		testNamespaceID:     uint64((rowCount-1)*len("p0000"+"sort"+"v") + len("kept"+"a"+"1") + len("last")),
		testNamespaceID + 1: uint64(len("foreign0" + "k" + "value")),
	}
	if !maps.Equal(pass.NamespaceBytes, expected) {
		t.Errorf("namespace_bytes=%v, expected %v", pass.NamespaceBytes, expected)
	}
}
