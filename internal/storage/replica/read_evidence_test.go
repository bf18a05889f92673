package replica

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/wire"
)

func newCommandEntry(index uint64, operations ...*wire.Operation) *raftpb.Entry {
	command := &wire.Command{EntryVersion: wire.EntryVersion2, TimeMs: index, Requests: []*wire.Request{{Operations: operations}}}
	return &raftpb.Entry{Index: &index, Data: encodeCommand(nil, command)}
}

// The table is compared with a list of every write, through many generations.
func TestTouchIndexBoundsEveryWriteAndIsExactForRecentOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawOperation := func(types ...wire.OperationType) *wire.Operation {
		return &wire.Operation{
			Type:         types[random.IntN(len(types))],
			PartitionKey: []byte(strconv.Itoa(random.IntN(700))), SortKey: []byte(strconv.Itoa(random.IntN(3))),
		}
	}
	var table touchTable
	writes := []*wire.Operation{{}}
	for index := uint64(1); index < 10_000; index++ {
		write := drawOperation(wire.OpPut, wire.OpDelete, wire.OpIncrement, wire.OpDeleteRange, wire.OpAtomicBatch, wire.OpRedisWrite)
		writes = append(writes, write)
		table.recordEntries([]*raftpb.Entry{newCommandEntry(index, write, drawOperation(wire.OpGet, wire.OpScan))})
		// Some generations end without a lookup.
		if index > 4000 && index%1300 > 50 {
			continue
		}

		read, expected := drawOperation(wire.OpGet, wire.OpScan, wire.OpRedisRead), index
		for ; expected > 0; expected-- {
			if other := writes[expected]; string(other.PartitionKey) == string(read.PartitionKey) &&
				(!other.HasSingleKey() || !read.HasSingleKey() || string(other.SortKey) == string(read.SortKey)) {
				break
			}
		}
		actual := table.findTouchIndex(wire.AppendReadHashes(nil, read))
		if actual < expected || actual > expected && actual+maxGenerationHashes/2 > index+1 {
			t.Fatalf("touch_index=%d for read=%v at index=%d, expected %d", actual, read, index, expected)
		}
	}
	if hashCount := table.recent.countHashes() + table.older.countHashes(); hashCount > 2*maxGenerationHashes {
		t.Errorf("hash_count=%d, expected at most %d", hashCount, 2*maxGenerationHashes)
	}
}

func TestRestoreStepTouchesEveryKey(t *testing.T) {
	var table touchTable
	table.recordEntries([]*raftpb.Entry{newCommandEntry(7, &wire.Operation{Type: wire.OpRestore})})
	if index := table.findTouchIndex([]uint64{1}); index != 7 {
		t.Errorf("stale read possible: touch_index=%d, expected 7", index)
	}
}

// A read from the leader would still return the value before index 9.
func TestFollowerServesNoEntryThatItsLeaderHasNotApplied(t *testing.T) {
	follower := &Replica{}
	follower.quorumReads.raiseLeaderAppliedIndex(8)
	for touchIndex, expected := range map[uint64]uint64{8: 8, 9: 0} {
		if dataIndex := follower.FindFollowerDataIndex(9, touchIndex); dataIndex != expected {
			t.Errorf("stale read possible: data_index=%d with touch_index=%d, expected %d", dataIndex, touchIndex, expected)
		}
	}
}
