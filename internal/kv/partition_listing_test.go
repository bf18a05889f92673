package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/testing/shardkeys"
	"github.com/kiwave/kvgate/internal/wire"
)

// listPartitions returns the sorted keys, and the number of rows examined.
func (f *fixture) listPartitions(query *wire.PartitionQuery, limit int) (keys []string, rowCount uint64) {
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		pager, failure := wire.NewPartitionPager("test", query, limit, cursor)
		requireCode(f.t, &wire.Result{Code: failure.GetCode()}, wire.CodeOK)
		for operation := (&wire.Operation{}); pager.SetNextOperation(operation); {
			result := f.read(operation)
			requireCode(f.t, result, wire.CodeOK)
			requireCode(f.t, &wire.Result{Code: pager.AddResult(result).GetCode()}, wire.CodeOK)
			rowCount += result.Version
		}
		if len(pager.Keys) > limit {
			f.t.Fatalf("a page has %d partitions, expected at most limit=%d", len(pager.Keys), limit)
		}
		keys = append(keys, pager.Keys...)
		cursor = pager.GetNextCursor()
	}
	slices.Sort(keys)
	return keys, rowCount
}

func TestPartitionListingMatchesModel(t *testing.T) {
	for seed := range uint64(4) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFeedFixture(t)
		if seed%2 == 1 {
			f.namespace = namespace{testNamespaceID | wire.ShardKeyNamespaceBit, shardkeys.NewShardKey()}
		}
		isLive := map[string]bool{}
		for index := range 1500 {
			// With the shard key, many partitions share each hash.
			partition := fmt.Sprintf("{%c%d:%d:}", 'a'+random.IntN(3), random.IntN(20), random.IntN(5))
			switch key := fmt.Sprint(partition, index); random.IntN(8) {
			case 0:
				f.apply(newPut(partition, "not a Redis key", "v"))
				isLive[partition] = true
			case 1:
				f.apply(newProgram(0, "rpush "+key+" a b"))
				isLive[partition] = true
			case 2:
				f.apply(newProgram(0, "hset "+key+" a 1", "pexpire "+key+" 1000000"))
				isLive[partition] = true
			case 3:
				f.apply(newProgram(0, "rpush "+key+" a b", "pexpire "+key+" 1"))
			case 4:
				f.apply(newProgram(0, "hset "+key+" a 1 b 2", "pexpire "+key+" 1"))
			default:
				f.apply(newOperation(wire.OpDeleteRange, partition, ""))
				delete(isLive, partition)
			}
		}
		f.putForeignPartitions(5000, "v")
		f.timeMs++
		f.apply()
		for _, prefix := range []string{"", "{b1", "absent"} {
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(isLive)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
			for limit, workerCount := range map[int]uint32{1: 1, 7: 3, wire.MaxScanLimit: 16} {
				var actual []string
				for number := range workerCount {
					keys, _ := f.listPartitions(&wire.PartitionQuery{Prefix: []byte(prefix), WorkerNumber: number, WorkerCount: workerCount}, limit)
					actual = append(actual, keys...)
				}
				if slices.Sort(actual); !slices.Equal(actual, expected) {
					t.Fatalf("seed=%d prefix=%q limit=%d: partitions=%q, expected %q", seed, prefix, limit, actual, expected)
				}
			}
		}
	}
}

func TestPartitionListingSkipsTheRowsOfALivePartition(t *testing.T) {
	f := newFeedFixture(t)
	f.apply(generateOperations(20_000, func(index int) *wire.Operation { return newPut("{wide}", formatSortKey(index), "v") })...)
	f.pushElements("long", 20_000)
	if keys, rowCount := f.listPartitions(&wire.PartitionQuery{}, 10); !slices.Equal(keys, []string{"long", "{wide}"}) || rowCount > 10 {
		t.Errorf("partitions=%q after examining %d rows, expected both after at most 10", keys, rowCount)
	}
}

// A page can end among a partition's dead rows or lists, and the next must neither repeat the partition nor start there again.
func TestPartitionListingPassesManyDeadKeysOfOnePartition(t *testing.T) {
	f := newFeedFixture(t)
	for _, command := range []string{"rpush {t}list%05d v", "set {t}text%05d v"} {
		f.apply(generateOperations(2*maxListingSteps, func(index int) *wire.Operation {
			write := fmt.Sprintf(command, index)
			return newProgram(0, write, "pexpire "+strings.Fields(write)[1]+" 1")
		})...)
	}
	f.timeMs++
	for _, live := range []string{"set {t}z v", "set {t}zzzzzzzzzzzz v", "rpush {t}zzzzzzzzzzzz v", "del {t}z"} {
		f.apply(newProgram(0, "del {t}z {t}zzzzzzzzzzzz", live))
		keys, _ := f.listPartitions(&wire.PartitionQuery{}, 10)
		if isDeleted := strings.HasPrefix(live, "del"); isDeleted && len(keys) > 0 || !isDeleted && !slices.Equal(keys, []string{"{t}"}) {
			t.Errorf("after %q, partitions=%q", live, keys)
		}
	}
}
