package redisimport

import (
	"context"
	"math"

	"golang.org/x/sync/semaphore"
)

const (
	// The replies that the source holds at once are limited to a quarter of its free memory, within these bounds.
	minReplyBytes = 64 << 10
	maxReplyBytes = 64 << 20
	// connectionBytes is about the size of the source's buffers for one busy connection.
	connectionBytes = 128 << 10
	// scannedKeyBytes is the assumed size of a key in a reply of SCAN.
	scannedKeyBytes = 128
)

// A memoryBudget bounds the replies that the source holds until they are read. They count toward its maxmemory,
// at which it evicts keys or refuses its application's writes.
type memoryBudget struct {
	replyBytes int
	replies    *semaphore.Weighted
	// maxWholeKeyBytes is the size above which a key is read in pieces.
	maxWholeKeyBytes int
}

func newMemoryBudget(server serverDescription) *memoryBudget {
	budget := &memoryBudget{replyBytes: maxReplyBytes, maxWholeKeyBytes: math.MaxInt}
	if server.maxMemoryBytes > 0 {
		freeBytes := int(server.maxMemoryBytes - server.usedMemoryBytes)
		budget.replyBytes, budget.maxWholeKeyBytes = min(max(freeBytes/4, minReplyBytes), maxReplyBytes), max(freeBytes/2, minReplyBytes)
	}
	budget.replies = semaphore.NewWeighted(int64(budget.replyBytes))
	return budget
}

// mayHaveJustEvicted reports whether the server may have evicted keys to make room for the connection that describes
// it. It must have been that close to its present limit. Its free memory proves nothing, because one key can have any size.
func (s serverDescription) mayHaveJustEvicted() bool {
	return s.evictedCount > 0 && s.maxMemoryBytes > 0 && !s.refusesEviction && s.maxMemoryBytes <= s.peakMemoryBytes+connectionBytes
}

// limitConnections returns how many of requestedCount connections the source has memory for.
func (b *memoryBudget) limitConnections(requestedCount int) int {
	return min(max(b.replyBytes/connectionBytes, 1), requestedCount)
}

// reserveBytes waits until replies of sizeBytes fit. Those above the whole budget wait until they are the only ones.
func (b *memoryBudget) reserveBytes(ctx context.Context, sizeBytes int) (release func(), err error) {
	weight := int64(min(sizeBytes, b.replyBytes))
	return func() { b.replies.Release(weight) }, b.replies.Acquire(ctx, weight)
}
