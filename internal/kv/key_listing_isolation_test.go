package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// writeTombstones creates and deletes count keys. namespaceOffset=0 selects the namespace that lists.
func (f *fixture) writeTombstones(namespaceOffset uint32, format string, count int) {
	for _, operationType := range []wire.OperationType{wire.OpPut, wire.OpDelete} {
		command := f.newCommand(generateOperations(count, func(index int) *wire.Operation {
			return newOperation(operationType, fmt.Sprintf(format, index), "")
		})...)
		command.Requests[0].NamespaceId += namespaceOffset
		_, err := f.commitCommand(command)
		requireNoError(f.t, err)
	}
}

func TestKeyListingDependsOnlyOnOwnRowsBelowItsBudget(t *testing.T) {
	alone, shared := newUnflushedFixture(t), newUnflushedFixture(t)
	for _, f := range []*fixture{alone, shared} {
		f.apply(generateOperations(5, func(index int) *wire.Operation { return newPut(fmt.Sprint("live", index), "", "v") })...)
	}
	shared.putForeignPartitions(300, "v")
	shared.writeTombstones(0, "own%d", 100)
	shared.writeTombstones(1, "deleted%d", 100)
	for _, limit := range []uint32{1, 100} {
		for position := encodeListingHash(0); position != nil; {
			operation := wire.NewKeyListing(position, limit)
			actual, expected := shared.read(operation), alone.read(operation)
			if !actual.EqualVT(expected) {
				t.Fatalf("position=%x, limit=%d: result=%v beside foreign rows and tombstones, expected %v", position, limit, actual, expected)
			}
			position = expected.Detail.ResumeAfter
		}
	}
}

// A position that is not a checkpoint could derive from a foreign row, or show between which two of the caller's keys it lies.
func TestKeyListingThatSpendsItsBudgetEndsAtCheckpoint(t *testing.T) {
	f, random := newUnflushedFixture(t), rand.New(rand.NewPCG(1, 0))
	f.apply(generateOperations(200, func(index int) *wire.Operation { return newPut(fmt.Sprint("live", index), "", "v") })...)
	f.writeTombstones(0, "own%d", 2*maxSkipSteps)
	f.putForeignPartitions(3*maxSkipSteps, "v")
	for range 20 {
		start := random.Uint64() / 4
		result := f.read(wire.NewKeyListing(encodeListingHash(start), wire.MaxScanLimit))
		position, budget := binary.BigEndian.Uint64(result.Detail.ResumeAfter), newSkipBudget(start)
		if budget.advanceTo(position); budget.checkpoint != position || position <= start {
			t.Fatalf("start=%x: position=%x, expected a checkpoint such as %x", start, position, budget.checkpoint)
		}
		expectedCount := 0
		for index := range 200 {
			if hash := wire.HashKey(fmt.Append(nil, "live", index)); start <= hash && hash < position {
				expectedCount++
			}
		}
		if len(result.Detail.Items) != expectedCount || result.Version != uint64(expectedCount) {
			t.Fatalf("start=%x: item_count=%d and row_count=%d, expected %d", start, len(result.Detail.Items), result.Version, expectedCount)
		}
	}
}

// countPageEnds returns how many of pageCount pages from hash 0 end at each position, among large foreign rows with these hashes.
func countPageEnds(hashes []uint64, pageCount int) map[uint64]int {
	counts := map[uint64]int{}
	for range pageCount {
		budget := newSkipBudget(0)
		for _, hash := range hashes {
			if !budget.advanceTo(hash) {
				break
			}
			budget.addSteps(maxRowSkipSteps)
		}
		counts[budget.checkpoint]++
	}
	return counts
}

// The caller owns every row but one. It nearly spends the budget before that row, and exceeds it long after.
func TestOneForeignRowBarelyChangesWherePagesEnd(t *testing.T) {
	const pageCount, budgetRows = 2000, maxSkipSteps / maxRowSkipSteps
	for _, test := range []struct {
		ownHash, foreignHash, laterHash uint64
		rowCount                        int
	}{
		{1 << 45, 1 << 54, 1 << 63, budgetRows * 4 / 5},
		{1 << 45, 1 << 54, 1 << 63, budgetRows},
		{1 << 8, 1 << 24, 1 << 40, maxCellBudgets * budgetRows * 4 / 5},
		{1 << 8, 1 << 24, 1 << 40, maxCellBudgets * budgetRows},
	} {
		before, after := slices.Repeat([]uint64{test.ownHash}, test.rowCount), slices.Repeat([]uint64{test.laterHash}, 2*maxCellBudgets*budgetRows)
		with, without := countPageEnds(slices.Concat(before, []uint64{test.foreignHash}, after), pageCount), countPageEnds(slices.Concat(before, after), pageCount)
		for position, count := range with {
			if count > 3*without[position]+50 {
				t.Errorf("%+v: %d pages ended at position=%x with the row, and %d without it", test, count, position, without[position])
			}
		}
	}
}

func TestSkipBudgetCountsWholeCellsAfterTheFirst(t *testing.T) {
	const cell = 1 << (64 - listingCellBits)
	budget := newSkipBudget(cell + 1)
	for _, step := range []struct {
		hash          uint64
		expectedCount int
	}{{cell + 2, 0}, {2 * cell, 0}, {2*cell + 1, 0}, {3 * cell, 2}, {3*cell + 1, 2}} {
		if !budget.advanceTo(step.hash) || budget.stepCount != step.expectedCount {
			t.Errorf("step_count=%d at hash=%x, expected %d", budget.stepCount, step.hash, step.expectedCount)
		}
		budget.addSteps(1)
	}
	if budget.addSteps(2 * maxCellBudgets * maxSkipSteps); budget.advanceTo(3*cell + 2) {
		t.Error("the page continued in a crowded cell, expected it to end")
	}
}

func TestRequestListsOnePage(t *testing.T) {
	f, start := newListFixture(t), encodeListingHash(1)
	f.apply(newPut("key", "", "v"))
	calls := f.newCalls(wire.NewKeyListing(start, 0), wire.NewKeyListing(start, 0))
	requireNoError(t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
	if first, second := calls[0].Result.Detail, calls[1].Result.Detail; len(first.Items) != 1 || len(second.Items) > 0 || !bytes.Equal(second.ResumeAfter, start) {
		t.Errorf("pages=%v and %v, expected the key, and then an empty page that resumes at %x", first, second, start)
	}
}
