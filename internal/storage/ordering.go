package storage

import (
	"hash/maphash"

	"github.com/kiwave/kvgate/internal/wire"
)

// writeFootprint has the hashes of what one request writes. A read that may overlap it goes through
// the log with the writes, which keeps them in request order. A hash collision only costs time.
type writeFootprint struct {
	seed    maphash.Seed
	touched map[footprintEntry]struct{}
}

type footprintEntry struct {
	partitionHash, sortKeyHash uint64
	scope                      footprintScope
}

type footprintScope uint8

const (
	// scopeKey is a write of one key.
	scopeKey footprintScope = iota
	// scopeRange is a write that may touch any key of the partition.
	scopeRange
	// scopeAny is present for every partition with a write.
	scopeAny
)

// buildWriteFootprint returns nil unless operations has both reads and writes.
func buildWriteFootprint(operations []*wire.Operation) *writeFootprint {
	writeCount := 0
	for _, operation := range operations {
		if operation.IsWrite() {
			writeCount++
		}
	}
	if writeCount == 0 || writeCount == len(operations) {
		return nil
	}
	footprint := &writeFootprint{seed: maphash.MakeSeed(), touched: make(map[footprintEntry]struct{}, 2*writeCount)}
	for _, operation := range operations {
		if !operation.IsWrite() {
			continue
		}
		entry := footprintEntry{partitionHash: operation.RoutingHash(), scope: scopeAny}
		footprint.touched[entry] = struct{}{}
		if operation.Type == wire.OpDeleteRange || operation.Type == wire.OpAtomicBatch || operation.Type == wire.OpRedisWrite {
			entry.scope = scopeRange
		} else {
			entry.scope, entry.sortKeyHash = scopeKey, maphash.Bytes(footprint.seed, operation.SortKey)
		}
		footprint.touched[entry] = struct{}{}
	}
	return footprint
}

func (f *writeFootprint) mustFollowLog(read *wire.Operation) bool {
	if f == nil {
		return false
	}
	partitionHash := read.RoutingHash()
	if !f.contains(footprintEntry{partitionHash: partitionHash, scope: scopeAny}) {
		return false
	}
	return read.Type != wire.OpGet ||
		f.contains(footprintEntry{partitionHash: partitionHash, scope: scopeRange}) ||
		f.contains(footprintEntry{partitionHash, maphash.Bytes(f.seed, read.SortKey), scopeKey})
}

func (f *writeFootprint) contains(entry footprintEntry) bool {
	_, found := f.touched[entry]
	return found
}
