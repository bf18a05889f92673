package redis

import (
	"fmt"
	"testing"

	"github.com/kiwave/kvgate/internal/bench/resptarget"
	"github.com/kiwave/kvgate/internal/bench/target"
)

func TestBenchmarkTargetMatchesRepliesToCalls(t *testing.T) {
	t.Parallel()
	for _, isPipelined := range []bool{true, false} {
		store := resptarget.New(getSharedSidecar(t).RedisAddress, resptarget.Options{ConnectionCount: 4, IsPipelined: isPipelined})
		defer store.Close()
		var puts, gets []target.Call
		for index := range 50 {
			partition := fmt.Sprint("target-", isPipelined, index)
			if gets = append(gets, target.Call{Kind: target.Get, Partition: partition}); index%2 == 0 {
				puts = append(puts, target.Call{Kind: target.Put, Partition: partition, Value: []byte(partition)})
			}
		}
		executor := store.NewExecutor()
		executor.ExecuteStage(newTestContext(t), puts)
		executor.ExecuteStage(newTestContext(t), gets)
		for index, get := range gets {
			expected := target.Result{Status: target.NotFound}
			if index%2 == 0 {
				requireEqual(t, puts[index/2].Result.Status, target.OK)
				expected = target.Result{Status: target.OK, Value: []byte(get.Partition)}
			}
			requireEqual(t, get.Result, expected)
		}
	}
}
