package kv

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestConsumerThatKeepsUpDrainsNoBuffer(t *testing.T) {
	f := newFeedFixture(t)
	positions := f.getChangePositions()
	for round := range 5 {
		f.apply(newPut("p", "a", strconv.Itoa(round)))
		drainCount := f.shard.buffer.CountDrains()
		var changes []*wire.Change
		changes, positions = f.readChanges(positions, "", math.MaxInt32)
		requireChanges(t, changes, "p: put a="+strconv.Itoa(round))
		// The first change raises the hour, and the first read starts the tail.
		if round > 0 && f.shard.buffer.CountDrains() != drainCount {
			t.Fatalf("round=%d: the read drained the write buffer", round)
		}
	}
}

func TestTailHidesPurgedChangesAndOtherNamespaces(t *testing.T) {
	f := newFeedFixture(t).setFeeds(testNamespaceID, testNamespaceID+1)
	positions := f.getChangePositions()
	f.apply(newPut("kept", "a", "0"))
	_, positions = f.readChanges(positions, "", math.MaxInt32)
	f.apply(newPut("erased", "secret", "secret"), newPurge("erased"))
	f.namespace.id++
	f.apply(newPut("other", "a", "1"))
	f.namespace.id--
	if _, isCovered := f.store.changeTails.findPages(f.shard.changeTail, positions[0].Version); !isCovered {
		t.Fatal("the tail lacks the changes")
	}
	requireChanges(t, f.readAllChanges(positions), "erased: delete_prefix =purge")
}

// The consumer's pauses make the tail evict, stop and start again, so pages come from it and from the table in any order.
func TestConsumerMissesNothingBetweenTailAndTable(t *testing.T) {
	const partitionCount, valueBytes, tailChangeCount, wholePageBytes = 20, 10_000, 10, 1 << 20
	f, random := newFeedFixture(t), rand.New(rand.NewPCG(1, 2))
	f.store.changeTails.capacityBytes = tailChangeCount * valueBytes
	positions := f.getChangePositions()
	var writtenCounts, readCounts [partitionCount]int
	writeAndRead := func(writeCount, budgetBytes int) {
		for range writeCount {
			index := random.IntN(partitionCount)
			f.apply(newPut(strconv.Itoa(index), strconv.Itoa(writtenCounts[index]), strings.Repeat("v", valueBytes)))
			writtenCounts[index]++
		}
		page, changes := f.decodeChangePage(f.readChangePage(positions, "", budgetBytes))
		for _, change := range changes {
			index, _ := strconv.Atoi(string(change.PartitionKey))
			if sortKey := string(change.Mutations[0].SortKey); sortKey != strconv.Itoa(readCounts[index]) {
				t.Fatalf("partition=%d has sort_key=%s, expected %d", index, sortKey, readCounts[index])
			}
			readCounts[index]++
		}
		if positions = page.Positions; len(positions) > 3 || f.store.changeTails.sizeBytes > f.store.changeTails.capacityBytes {
			t.Fatalf("positions=%v and size_bytes=%d, expected both within their limits", positions, f.store.changeTails.sizeBytes)
		}
		if page.IsComplete && readCounts != writtenCounts {
			t.Fatalf("read_counts=%v, expected %v", readCounts, writtenCounts)
		}
	}
	// The consumer falls behind the tail while it reads.
	writeAndRead(1, wholePageBytes)
	for range tailChangeCount {
		writeAndRead(3, 1)
	}
	writeAndRead(0, wholePageBytes)
	// The tail stops while the consumer is within it, and starts again after a gap.
	writeAndRead(1, wholePageBytes)
	f.shard.changeTail.readPageCount = 0
	writeAndRead(3, 1)
	writeAndRead(1, wholePageBytes)
	for range 200 {
		writeAndRead([]int{1, 1, 3, 3 * tailChangeCount}[random.IntN(4)], []int{1, 5 * valueBytes, wholePageBytes}[random.IntN(3)])
	}
}
