package invalidation

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

const invalidationRetryAfter = 100 * time.Millisecond

// termMarks is the marks of one leadership. A later one must not share their invalidations, because another leader may have served
// fills in between.
type termMarks struct {
	*cachelog.Marks
	term uint64
}

// getMarks returns nil if the node has led the shard in a later term.
func (s *Service) getMarks(shardID, term uint64) *cachelog.Marks {
	for {
		stored, found := s.marks.Load(shardID)
		switch current, _ := stored.(*termMarks); {
		case !found:
			s.marks.LoadOrStore(shardID, &termMarks{cachelog.NewMarks(), term})
		case current.term < term:
			s.marks.CompareAndSwap(shardID, current, &termMarks{cachelog.NewMarks(), term})
		case current.term == term:
			return current.Marks
		default:
			return nil
		}
	}
}

// MayFill reports whether a gateway may cache what the get or Redis read returns. It must precede the read of the rows, because a
// write could finish in between, and member must lead in one term from before the call until after that read.
func (s *Service) MayFill(member *replica.Replica, namespaceID uint32, read *wire.Operation) bool {
	if !member.GetState().GetCacheGrants().Contains(namespaceID, read.PartitionKey) {
		return false
	}
	key := cachelog.NewPartitionKey(namespaceID, read.PartitionKey)
	if read.Type == wire.OpGet {
		key = key.WithRow(read.SortKey)
	}
	if stored, found := s.marks.Load(member.ShardID); found && stored.(*termMarks).IsMarked(time.Now(), key) {
		return false
	}
	// A withdrawal or the preparation of an intent may have released its mark since the first check.
	return kv.MayFill(member.GetState(), namespaceID, read)
}

// changeSet is what a write changes in granted partitions.
type changeSet struct {
	keys []cachelog.Key
	// gets read the rows that are worth publishing.
	gets []*wire.Operation
}

// addRestoreStep marks the whole shard, unless the step names its partitions.
func (c *changeSet) addRestoreStep(grants *wire.CacheGrants, operation *wire.Operation) {
	if step := operation.DecodeStandbyStep(); step != nil {
		if partitionKeys, isComplete := kv.ListGrantedPartitions(grants, step); isComplete {
			for _, partitionKey := range partitionKeys {
				c.keys = append(c.keys, cachelog.NewPartitionKey(step.NamespaceId, partitionKey))
			}
			return
		}
	}
	c.keys = append(c.keys, cachelog.ShardKey)
}

func (c *changeSet) addOperation(namespaceID uint32, operation *wire.Operation) {
	partition := cachelog.NewPartitionKey(namespaceID, operation.PartitionKey)
	sortKeys, isComplete := listChangedRows(operation)
	if !isComplete {
		c.keys = append(c.keys, partition)
	}
	for _, sortKey := range sortKeys {
		if isComplete {
			c.keys = append(c.keys, partition.WithRow(sortKey))
		}
		if len(c.gets) < maxPublishedRowCount {
			c.gets = append(c.gets, &wire.Operation{Type: wire.OpGet, PartitionKey: operation.PartitionKey, SortKey: sortKey})
		}
	}
}

// listChangedRows returns the rows that a write names. Unless isComplete, it may change any row of its partition.
func listChangedRows(operation *wire.Operation) (sortKeys [][]byte, isComplete bool) {
	switch {
	case operation.HasSingleKey():
		return [][]byte{operation.SortKey}, true
	case operation.Type == wire.OpRedisWrite:
		return rediscmd.ListChangedRows(operation)
	case operation.Type != wire.OpAtomicBatch:
		return nil, false
	}
	isComplete = true
	for _, nested := range operation.GetOptions().GetOperations() {
		if nested.HasSingleKey() {
			sortKeys = append(sortKeys, nested.SortKey)
		} else {
			isComplete = false
		}
	}
	return sortKeys, isComplete
}

// InterceptWrite takes write and returns true if a part of it needs a mark. It does not block.
func (s *Service) InterceptWrite(member *replica.Replica, write *replica.Write) bool {
	state, request := member.GetState(), write.Request
	if state.GetCacheGrants().IsEmpty() {
		return false
	}
	var changes changeSet
	var markedPartitions map[string]bool
	for _, operation := range request.Operations {
		if !kv.NeedsMark(state, request.NamespaceId, operation) {
			continue
		}
		if markedPartitions == nil {
			markedPartitions = map[string]bool{}
		}
		markedPartitions[string(operation.PartitionKey)] = true
		if operation.Type == wire.OpRestore {
			changes.addRestoreStep(state.CacheGrants, operation)
		} else {
			changes.addOperation(request.NamespaceId, operation)
		}
	}
	if markedPartitions == nil {
		return false
	}
	marked, unmarked := splitWrite(write, func(operation *wire.Operation) bool { return markedPartitions[string(operation.PartitionKey)] })
	marked.Request.CacheChange = &wire.CacheChange{}
	s.submitAfterPause(member, marked, changes)
	if unmarked != nil {
		s.host.SubmitWrite(member, unmarked)
	}
	return true
}

// splitWrite returns copies of write with the operations that isSelected accepts, of which there is one at least, and with the
// others, or nil. write finishes when both have.
func splitWrite(write *replica.Write, isSelected func(*wire.Operation) bool) (selected, others *replica.Write) {
	operations := write.Request.Operations
	results := make([]*wire.Result, len(operations))
	var unfinishedCount atomic.Int32
	buildPart := func(expected bool) *replica.Write {
		part, indexes := *write, []int(nil)
		write.Request.Operations = nil
		part.Request = write.Request.CloneVT()
		write.Request.Operations = operations
		for index, operation := range operations {
			if isSelected(operation) == expected {
				indexes = append(indexes, index)
				part.Request.Operations = append(part.Request.Operations, operation)
			}
		}
		if len(indexes) == 0 {
			return nil
		}
		unfinishedCount.Add(1)
		part.Finish = func(partResults []*wire.Result) {
			for position, index := range indexes {
				results[index] = partResults[position]
			}
			if expected {
				write.InvalidationWait = part.InvalidationWait
			}
			if unfinishedCount.Add(-1) == 0 {
				write.Finish(results)
			}
		}
		return &part
	}
	return buildPart(true), buildPart(false)
}

// submitAfterPause is submitMarked, once the gateways have had time to use the rows since their last write. It does not block.
func (s *Service) submitAfterPause(member *replica.Replica, write *replica.Write, changes changeSet) {
	startedAt := time.Now()
	var pause *cachelog.Pause
	if stored, found := s.marks.Load(member.ShardID); found && s.config.Scope.GetUptime() < time.Duration(s.pacesUntil.Load()) {
		pause = stored.(*termMarks).JoinPause(startedAt, changes.keys)
	}
	if pause == nil || !s.config.Scope.Spawn(func() {
		s.waitForPause(pause, startedAt.Add(write.Deadline.Sub(startedAt)/4))
		write.InvalidationWait = time.Since(startedAt)
		s.submitMarked(member, write, changes)
	}) {
		s.submitMarked(member, write, changes)
	}
}

// waitForPause ends pause at latest, for all of its writes.
func (s *Service) waitForPause(pause *cachelog.Pause, latest time.Time) {
	for remaining := pause.Poll(time.Now(), latest); remaining > 0; remaining = pause.Poll(time.Now(), latest) {
		select {
		case <-time.After(remaining):
		case <-pause.Done():
		case <-s.config.Scope.Done():
			return
		}
	}
}

// submitMarked marks changes, and submits write once their invalidations are effective. It completes the request's CacheChange.
func (s *Service) submitMarked(member *replica.Replica, write *replica.Write, changes changeSet) {
	current := member.GetLeadership()
	var marks *cachelog.Marks
	if current != nil {
		marks = s.getMarks(member.ShardID, current.Term)
	}
	if marks == nil {
		write.Fail(member.BuildNotLeader())
		return
	}
	startedAt := time.Now()
	claim := marks.Acquire(startedAt, changes.keys, len(s.host.ClusterState().GetShards()), func(key cachelog.Key) *cachelog.Receipt {
		return s.appender.addInvalidation(key, current.Descriptor.HashRange)
	})
	s.appender.flush()
	write.Request.CacheChange.Term = current.Term
	write.Request.CacheChange.IsMarked = true
	finish := write.Finish
	write.Finish = func(results []*wire.Result) {
		marks.Release(time.Now(), claim)
		// After any other outcome, an entry of the write may still apply under a later leader.
		if !slices.ContainsFunc(results, func(result *wire.Result) bool { return result.Code != wire.CodeOK }) {
			s.startPublication(member, current.Term, write.Request, claim, changes.gets)
		}
		finish(results)
	}
	if isEffective(claim) {
		s.host.SubmitWrite(member, write)
	} else if !s.config.Scope.Spawn(func() { s.submitWhenEffective(member, write, claim, startedAt) }) {
		write.Fail(member.BuildNotLeader())
	}
}

func isEffective(claim cachelog.Claim) bool {
	for _, receipt := range claim {
		if _, position, _ := receipt.GetOutcome(); position == 0 {
			return false
		}
	}
	return true
}

func (s *Service) submitWhenEffective(member *replica.Replica, write *replica.Write, claim cachelog.Claim, startedAt time.Time) {
	ctx, cancel := context.WithTimeout(s.config.Scope.Context(), min(s.appender.getMaxWait(), write.Deadline.Sub(startedAt)/2))
	defer cancel()
	for _, receipt := range claim {
		select {
		case <-receipt.Done():
		case <-ctx.Done():
		}
	}
	write.InvalidationWait += time.Since(startedAt)
	s.config.Metrics.Wait.Observe(write.InvalidationWait.Seconds())
	if isEffective(claim) {
		s.host.SubmitWrite(member, write)
		return
	}
	s.config.Metrics.RefusedWrites.Add(float64(len(write.Request.Operations)))
	write.Fail(wire.NewRefusal(wire.CodeUnavailable, invalidationRetryAfter, "the partition has a cached prefix, and the gateways' "+
		"caches cannot be invalidated: the first data shard has no leader, or two replicas of one shard are unreachable"))
}
