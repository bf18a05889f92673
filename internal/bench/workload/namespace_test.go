package workload

import (
	"reflect"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestDeclaredWorkloadsDifferOnlyInTheirNamespace(t *testing.T) {
	for _, name := range []string{"chat", "service"} {
		plain, plainErr := LoadSpec(name)
		declared, err := LoadSpec(name + "-declared")
		if plainErr != nil || err != nil || plain.GetNamespace().ShardKey != nil || declared.GetNamespace().ShardKey == nil {
			t.Fatalf("workload=%s: errors=%v and %v, expected a shard key in the declared one alone", name, plainErr, err)
		}
		declared.Base = plain.Base
		if declared.IsDeclared = false; !reflect.DeepEqual(declared, plain) {
			t.Errorf("spec=%+v, expected %+v", declared, plain)
		}
	}
}

func TestEachUserOfEachGeneratorHasOneShardKeyOfItsOwn(t *testing.T) {
	const generatorCount, userCount = 12, 120
	spec, err := LoadSpec("chat-declared")
	if err != nil {
		t.Fatal(err)
	}
	spec.Users = userCount
	shardKey, hashes := spec.GetNamespace().ShardKey, map[uint32]bool{}
	for index := range generatorCount {
		part, err := NewPart(spec, "run", 1, Part{Index: index, Count: generatorCount})
		if err != nil {
			t.Fatal(err)
		}
		for user := range part.spec.Users {
			for _, table := range []tableID{settingsTable, sessionsTable, messagesTable} {
				hashes[wire.GetShardKeyHash(shardKey.HashPartition([]byte(part.tables[table].partitions.getKey(user))))] = true
			}
		}
	}
	if len(hashes) != userCount {
		t.Errorf("shard_key_count=%d, expected %d", len(hashes), userCount)
	}
}
