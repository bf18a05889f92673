package storage

import (
	"slices"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/wire"
)

// startClockProbes reports whether a call fetches a script's clock, at which that script's TTLs start. The read then starts on
// a worker, once another voter of each such shard has read its clock. The probes run beside the confirmation of the term.
func (s *readSet) startClockProbes() bool {
	e := s.execution
	var shardIndexes []int32
	for index, target := range s.targets {
		// A quorum read refuses the fetch.
		if e.request.ReadQuery == nil && s.calls[index].Operation.FetchesScriptClock() && !slices.Contains(shardIndexes, target.shardIndex) {
			shardIndexes = append(shardIndexes, target.shardIndex)
		}
	}
	if len(shardIndexes) == 0 {
		return false
	}
	e.isOnWorker = false
	var awaitedCount atomic.Int32
	awaitedCount.Store(int32(len(shardIndexes)))
	for _, shardIndex := range shardIndexes {
		read := &s.shards[shardIndex]
		// A script may set no TTL, so only its commit can be refused.
		read.replica.ProbeClock(read.leadership, func(timeMs uint64, _ *wire.Result) {
			if read.ttlStartMs = max(read.ttlStartMs, timeMs); awaitedCount.Add(-1) == 0 {
				e.runOnWorker(s.readWithProbedClocks)
			}
		})
	}
	return true
}

func (s *readSet) readWithProbedClocks() {
	s.execution.isOnWorker = true
	for index, target := range s.targets {
		s.calls[index].TTLStartMs = s.shards[target.shardIndex].ttlStartMs
	}
	s.startRead()
}
