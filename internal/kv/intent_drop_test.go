package kv

import (
	"testing"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

func newPreparedSet(key, requestID string) *wire.Operation {
	value := rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, allWriteFlags),
		[][]byte{[]byte(wire.RedisPrepareEnvelope), []byte("decision"), []byte("decision-id"), []byte(wire.PreparedWrite)})
	value = rediscmd.AppendCommand(value, [][]byte{[]byte("set"), []byte(key), []byte("value")})
	return &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: []byte(key), RequestId: []byte(requestID), Value: value}
}

func TestDropEndsTheIntentsOfItsNamespace(t *testing.T) {
	f := newFixture(t)
	requireCode(t, f.applyIn(testNamespaceID, newPreparedSet("key", "id"))[0], wire.CodeOK)
	if f.dropNamespace(testNamespaceID); len(f.shard.State().Intents) > 0 {
		t.Fatalf("intents=%v remain, and no resolve can end them", f.shard.State().Intents)
	}
}

// Replicas delete the records of a dropped namespace at different times.
func TestLatePreparationInDroppedNamespaceIsRefusedByEveryReplica(t *testing.T) {
	for _, stepCount := range []int{0, 1000} {
		f := newFixture(t)
		f.applyIn(testNamespaceID, withRequestID(newPut("key", "", ""), "id"))
		f.dropNamespace(testNamespaceID)
		f.deleteDroppedKeys(stepCount)
		if result := f.applyIn(testNamespaceID, newPreparedSet("key", "id"))[0]; len(f.shard.State().Intents) > 0 {
			t.Errorf("step_count=%d: result=%v, and the replica has an intent", stepCount, result)
		}
	}
}
