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
	const partitionCount = 20
	f, random := newFeedFixture(t), rand.New(rand.NewPCG(1, 2))
	f.store.changeTails.capacityBytes = 256 << 10
	positions := f.getChangePositions()
	var writtenCounts, readCounts [partitionCount]int
	readCountsBySource, stopCount := map[bool]int{}, 0
	consume := func(changes []*wire.Change) {
		for _, change := range changes {
			index, _ := strconv.Atoi(string(change.PartitionKey))
			if sortKey := string(change.Mutations[0].SortKey); sortKey != strconv.Itoa(readCounts[index]) {
				t.Fatalf("partition=%d has sort_key=%s, expected %d", index, sortKey, readCounts[index])
			}
			readCounts[index]++
		}
	}
	for range 300 {
		for range []int{1, 1, 1, 3, 3, 10, 60}[random.IntN(7)] {
			index := random.IntN(partitionCount)
			f.apply(newPut(strconv.Itoa(index), strconv.Itoa(writtenCounts[index]), strings.Repeat("v", []int{1, 20, 30_000}[random.IntN(3)])))
			writtenCounts[index]++
		}
		tail := f.shard.changeTail
		if !tail.isActive {
			stopCount++
		}
		readCountsBySource[tail.isActive && positions[len(positions)-1].Version >= tail.startVersion]++
		page, changes := f.decodeChangePage(f.readChangePage(positions, "", []int{1, 50_000, 1 << 20}[random.IntN(3)]))
		consume(changes)
		if positions = page.Positions; len(positions) > 3 || f.store.changeTails.sizeBytes > f.store.changeTails.capacityBytes {
			t.Fatalf("positions=%v and size_bytes=%d exceed their limits", positions, f.store.changeTails.sizeBytes)
		}
	}
	if consume(f.readAllChanges(positions)); readCounts != writtenCounts {
		t.Errorf("read_counts=%v, expected %v", readCounts, writtenCounts)
	}
	if min(readCountsBySource[false], readCountsBySource[true], 5*stopCount) < 30 {
		t.Errorf("read_counts_by_source=%v and stop_count=%d, expected many of each", readCountsBySource, stopCount)
	}
}
