package kv

import (
	"bytes"
	"fmt"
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

func TestKeyListingDependsOnlyOnOwnRowsUntilItsTimeLimit(t *testing.T) {
	alone, shared := newUnflushedFixture(t), newUnflushedFixture(t)
	for _, f := range []*fixture{alone, shared} {
		f.apply(generateOperations(5, func(index int) *wire.Operation { return newPut(fmt.Sprint("live", index), "", "v") })...)
	}
	shared.putForeignPartitions(2*maxListingSteps, "v")
	shared.writeTombstones(0, "own%d", 2*maxListingSteps)
	shared.writeTombstones(1, "deleted%d", maxListingSteps)
	for _, limit := range []uint32{1, 100} {
		for position := encodeListingHash(0); position != nil; {
			operation := wire.NewKeyListing(position, limit)
			actual, expected := shared.readListing(operation, unreachedTimeLimit), alone.readListing(operation, unreachedTimeLimit)
			if !actual.EqualVT(expected) {
				t.Fatalf("position=%x, limit=%d: result=%v beside foreign rows and tombstones, expected %v", position, limit, actual, expected)
			}
			position = expected.Detail.ResumeAfter
		}
	}
}

// Pauses at fixed distances from a foreign row would show between which two of the caller's tombstones it lies.
func TestLateKeyListingEndsAtRandomTombstone(t *testing.T) {
	const pageCount = 100
	f, positions := newUnflushedFixture(t), map[string]bool{}
	f.writeTombstones(0, "own%d", 2*maxListingSteps)
	f.putForeignPartitions(1, "v")
	for range pageCount {
		positions[string(f.readListing(wire.NewKeyListing(encodeListingHash(0), 0), expiredTimeLimit).Detail.ResumeAfter)] = true
	}
	// About 91 are distinct.
	if len(positions) < pageCount/2 {
		t.Errorf("%d pages ended at %d distinct positions, expected at least %d", pageCount, len(positions), pageCount/2)
	}
}

func TestKeyListingsOfOneRequestShareTheTimeLimit(t *testing.T) {
	f, start := newListFixture(t), encodeListingHash(1)
	f.apply(newPut("key", "", "v"))
	calls := f.newCalls(wire.NewKeyListing(start, 0), wire.NewKeyListing(start, 0))
	calls[0].listingTimeLimit = expiredTimeLimit
	requireNoError(t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
	if first, second := calls[0].Result.Detail, calls[1].Result.Detail; len(first.Items) != 1 || len(second.Items) > 0 || !bytes.Equal(second.ResumeAfter, start) {
		t.Errorf("pages=%v and %v, expected the key, and then an empty page that resumes at %x", first, second, start)
	}
}

// No machine passes this many partitions in the 3 ms of a short page.
func TestConcurrentKeyListingHasShortTimeLimit(t *testing.T) {
	f, listing := newUnflushedFixture(t), wire.NewKeyListing(encodeListingHash(0), 0)
	f.putForeignPartitions(16*maxListingSteps, "v")
	if position := f.readListing(listing, unreachedTimeLimit).Detail.ResumeAfter; position != nil {
		t.Fatalf("a lone page ended at position=%x, expected the end of the shard", position)
	}
	f.store.longListingMutex.Lock()
	defer f.store.longListingMutex.Unlock()
	if f.readListing(listing, unreachedTimeLimit).Detail.ResumeAfter == nil {
		t.Error("a page beside a long one reached the end of the shard, expected it to end early")
	}
}
