package gateway

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/gateway/rowcache"
	"github.com/kiwave/kvgate/internal/wire"
)

// DefaultCacheBytes is the default of Config.CacheBytes.
const DefaultCacheBytes = 64 << 20

// maxValidationRounds bounds how often a request asks further nodes, before its hits take the leader's path.
const maxValidationRounds = 3

// cacheOutcome is what has become of a read of a declared partition.
type cacheOutcome int

const (
	cacheHit cacheOutcome = iota
	cacheMiss
	// cacheInvalidated and cacheUnvalidated were hits at first, and take a second round trip.
	cacheInvalidated
	cacheUnvalidated
)

var cacheOutcomeNames = [...]string{"hit", "miss", "invalidated", "unvalidated"}

// cachedReads is the state of a request that reads declared partitions. Its hits are in the state readplan.TaskCached until the
// responses to its frames have validated them.
type cachedReads struct {
	lookup   rowcache.Lookup
	hitCount int
	// roundCount is 1 plus the rounds of empty frames, or 0 before the first completePairLocked.
	roundCount int
	// checkAt is when a node that the hits wait for is late, or zero.
	checkAt time.Time
	// unproven has the fills of quorum reads whose leader's term is not confirmed yet.
	unproven []unprovenFills
}

type unprovenFills struct {
	evidence *wire.ReadEvidence
	sentAt   *wire.CachePosition
	fills    []rowcache.Fill
}

// lookUpCacheLocked must precede the request's frames.
func (e *execution) lookUpCacheLocked(now time.Time) {
	g := e.gateway
	if len(e.namespace.CachedPrefixes) == 0 {
		return
	}
	reads := e.listCacheableReadsLocked()
	if len(reads) == 0 {
		return
	}
	e.cached = &cachedReads{lookup: rowcache.Lookup{NamespaceID: e.namespace.Id, Reads: reads}}
	// Hits would bypass the reservations of a contended tenant.
	if !e.resources.tenant.IsContended(now) {
		g.cache.LookUp(&e.cached.lookup, g.view.Load().getGeneration())
	}
	for _, read := range reads {
		e.tasks[read.TaskIndex].isDeclared = true
		if read.IsHit {
			e.tasks[read.TaskIndex].state = readplan.TaskCached
			e.cached.hitCount++
		}
	}
	g.metrics.cacheReads[cacheMiss].Add(float64(len(reads) - e.cached.hitCount))
}

var cachedReadPool wire.SlicePool[rowcache.Read]

// listCacheableReadsLocked leaves out the partitions on which the request has any other operation, which keeps their order.
func (e *execution) listCacheableReadsLocked() (reads []rowcache.Read) {
	var bypassedHashes map[uint64]bool
	for index := range e.request.Operations {
		switch task := &e.tasks[index]; {
		case task.state == readplan.TaskFinished || !e.namespace.IsCached(task.operation.PartitionKey):
		case task.operation.IsCacheableRead():
			if reads == nil {
				reads = cachedReadPool.Allocate(e.resources.arena, len(e.request.Operations)-index)[:0]
			}
			reads = append(reads, rowcache.Read{Operation: task.operation, RoutingHash: task.hash, TaskIndex: int32(index)})
		case bypassedHashes == nil:
			bypassedHashes = map[uint64]bool{task.hash: true}
		default:
			bypassedHashes[task.hash] = true
		}
	}
	return slices.DeleteFunc(reads, func(read rowcache.Read) bool { return bypassedHashes[read.RoutingHash] })
}

// getCachePosition returns what the request's next frames carry, or nil if it reads no declared partition.
func (e *execution) getCachePosition() *wire.CachePosition {
	if e.cached == nil {
		return nil
	}
	return e.gateway.cache.GetPosition()
}

// recordCacheReportLocked accepts a nil response.
func (e *execution) recordCacheReportLocked(response *wire.Response) {
	if e.cached != nil {
		e.gateway.cache.RecordReport(&e.cached.lookup, response.GetCacheReport())
	}
}

// listFillsLocked returns the cacheable rows of the tasks at taskIndexes, whose results start at firstIndex in response.
func (e *execution) listFillsLocked(response *wire.Response, firstIndex int, taskIndexes []int32) (fills []rowcache.Fill) {
	findTask := func(resultIndex uint32, operationType wire.OperationType) (*task, rowcache.Partition) {
		position := int(resultIndex) - firstIndex
		if position < 0 || position >= len(taskIndexes) || e.tasks[taskIndexes[position]].operation.Type != operationType {
			return nil, rowcache.Partition{}
		}
		task := &e.tasks[taskIndexes[position]]
		return task, rowcache.Partition{NamespaceID: e.namespace.Id, Key: task.operation.PartitionKey, RoutingHash: task.hash}
	}
	for _, index := range response.CacheReport.GetCacheableIndexes() {
		if task, owner := findTask(index, wire.OpGet); task != nil && response.ResultAt(int(index)).IsCacheable() {
			result := response.Results[index]
			fills = append(fills, rowcache.Fill{
				Partition: owner, SortKey: task.operation.SortKey, Value: result.Value, Version: result.Version,
			})
		}
	}
	for _, row := range response.CacheReport.GetRows() {
		if task, owner := findTask(row.OperationIndex, wire.OpRedisRead); task != nil {
			fills = append(fills, rowcache.Fill{
				Partition: owner, SortKey: row.SortKey, Value: row.Value, Version: row.Version, IsListHeader: row.IsListHeader,
			})
		}
	}
	return fills
}

// fillFromLeaderPathLocked takes a response whose leader has had its term confirmed itself.
func (e *execution) fillFromLeaderPathLocked(frame *frame, response *wire.Response) {
	if e.cached == nil || response.Failure != nil {
		return
	}
	if fills := e.listFillsLocked(response, 0, frame.taskIndexes); len(fills) > 0 {
		e.gateway.cache.Store(frame.cachePosition, fills)
	}
}

// keepFillsLocked takes an answer of a quorum read, whose results start at firstIndex in response and stay in use.
func (e *execution) keepFillsLocked(
	frame *quorumFrame, response *wire.Response, firstIndex int, part readplan.Part, answer readplan.Answer,
) {
	if e.cached == nil || answer.Results == nil {
		return
	}
	if fills := e.listFillsLocked(response, firstIndex, part.Attempt.TaskIndexes); len(fills) > 0 {
		e.cached.unproven = append(e.cached.unproven, unprovenFills{answer.Evidence, frame.cachePosition, fills})
	}
}

// storeFillsLocked follows the confirmation of the term in a leader's evidence.
func (e *execution) storeFillsLocked(evidence *wire.ReadEvidence) {
	if e.cached == nil {
		return
	}
	for _, kept := range e.cached.unproven {
		if kept.evidence == evidence {
			e.gateway.cache.Store(kept.sentAt, kept.fills)
		}
	}
}

// advanceHitsLocked follows every event of a request with hits. It settles them if it can, and otherwise makes sure that a pair of
// nodes will answer.
func (e *execution) advanceHitsLocked(now time.Time) {
	cached := e.cached
	cached.checkAt = time.Time{}
	switch {
	case e.pendingCount == 0:
	case len(cached.lookup.ListNodes()) >= 2 && e.gateway.cache.Validate(&cached.lookup):
		e.endHitsLocked(now, true)
	case cached.roundCount > 0 && e.pendingCount > cached.hitCount:
		// The response waits for the other tasks anyway, and their frames may complete a pair.
	case !e.completePairLocked(now):
		e.endHitsLocked(now, false)
	}
}

// endHitsLocked leaves the hits that are not valid to the leader's path.
func (e *execution) endHitsLocked(now time.Time, isValidated bool) {
	cached, sizeBytes := e.cached, 0
	for index := range cached.lookup.Reads {
		if read := &cached.lookup.Reads[index]; read.IsHit {
			sizeBytes += len(read.Value)
		}
	}
	isValidated = isValidated && e.resources.resultCharge.TryAdd(min(sizeBytes, e.request.ResponseBudget()))
	results := wire.ResultPool.Allocate(e.resources.arena, cached.hitCount)
	servedCount := 0
	for index := range cached.lookup.Reads {
		read := &cached.lookup.Reads[index]
		task := &e.tasks[read.TaskIndex]
		if task.state != readplan.TaskCached {
			continue
		}
		task.state = readplan.TaskUnsent
		if isValidated && read.IsHit {
			result := results[servedCount]
			result.Value = read.Value
			result.Version = read.Version
			if read.IsAbsent {
				result.Code = wire.CodeNotFound
			}
			e.setResultLocked(int(read.TaskIndex), e.chargeResponseBudgetLocked(task.operation, result))
			servedCount++
		}
	}
	releasedCount, outcome := cached.hitCount-servedCount, cacheUnvalidated
	if isValidated {
		outcome = cacheInvalidated
	}
	cached.hitCount = 0
	cached.checkAt = time.Time{}
	e.gateway.metrics.cacheReads[cacheHit].Add(float64(servedCount))
	if releasedCount > 0 {
		e.gateway.metrics.cacheReads[outcome].Add(float64(releasedCount))
		e.dispatchLocked(now)
	}
}

// completePairLocked sends the frames that a pair lacks, if any, and reports whether the hits can still be validated.
func (e *execution) completePairLocked(now time.Time) bool {
	cached := e.cached
	cached.roundCount = max(cached.roundCount, 1)
	if e.expectsConfirmationLocked() {
		return true
	}
	getLateTime := func(frame *quorumFrame) time.Time {
		lateAt := e.getLateTime(now, frame.node, frame.sentAt, frame.hedgeDelay)
		if !now.Before(lateAt) {
			frame.node.timing.recordLateness(e.gateway.getAge(now))
		}
		return lateAt
	}
	for {
		expectedIDs, hasPair := e.listExpectedNodesLocked(now, getLateTime)
		if hasPair {
			return true
		}
		plan := e.newReadPlan(now)
		if cached.roundCount > maxValidationRounds || !e.planPairLocked(&plan, expectedIDs) {
			break
		}
		cached.roundCount++
		e.sendPlanLocked(now, &plan)
	}
	// If every node is late, the leader's path is no faster, and would add to the load.
	_, hasPair := e.listExpectedNodesLocked(now, func(frame *quorumFrame) time.Time { return frame.sentAt.Add(readplan.FallbackTimeout) })
	return hasPair
}

// expectsConfirmationLocked reports whether a leader will have its term confirmed for one of the request's reads. Its report then
// has both nodes of a pair. A read that overlaps a write goes through the log instead.
func (e *execution) expectsConfirmationLocked() bool {
	if !e.quorum.hasLeaderOnly {
		return false
	}
	footprint := batchorder.NewFootprint(e.request.Operations)
	defer footprint.Release()
	for index := range e.tasks {
		task := &e.tasks[index]
		if task.state == readplan.TaskInFlight && !task.operation.IsWrite() && !footprint.MayOverlap(task.operation) {
			return true
		}
	}
	return false
}

// listExpectedNodesLocked returns the nodes that have reported, and those whose responses are not late by getLateTime. hasPair means
// that the latter will complete a pair. It sets checkAt once only hits remain.
func (e *execution) listExpectedNodesLocked(now time.Time, getLateTime func(*quorumFrame) time.Time) (nodeIDs []uint64, hasPair bool) {
	cached := e.cached
	cached.checkAt = time.Time{}
	nodeIDs = append(make([]uint64, 0, 8), cached.lookup.ListNodes()...)
	add := func(node *storageNode) {
		if !slices.Contains(nodeIDs, node.id) {
			nodeIDs = append(nodeIDs, node.id)
		}
	}
	for _, frame := range e.quorum.frames {
		if !frame.isInFlight {
			continue
		}
		if lateAt := getLateTime(frame); now.Before(lateAt) {
			add(frame.node)
			if e.pendingCount == cached.hitCount && (cached.checkAt.IsZero() || lateAt.Before(cached.checkAt)) {
				cached.checkAt = lateAt
			}
		}
	}
	for index := range e.tasks {
		if frame := e.tasks[index].frame; frame != nil {
			add(frame.node)
		}
	}
	return nodeIDs, len(nodeIDs) > len(cached.lookup.ListNodes()) && e.gateway.cache.ContainsPair(nodeIDs)
}

// planPairLocked asks no node again. Without an expected node it starts at a random shard, so that no hot key's replicas get more.
func (e *execution) planPairLocked(plan *readPlan, expectedIDs []uint64) bool {
	view := plan.Cluster.view
	findNodes := func(nodeIDs []uint64) (nodeIndexes []int32) {
		for _, nodeID := range nodeIDs {
			if nodeIndex := view.findNode(nodeID); nodeIndex != noNode {
				nodeIndexes = append(nodeIndexes, nodeIndex)
			}
		}
		return nodeIndexes
	}
	wasAsked := func(nodeIndex int32) bool {
		node := view.nodes[nodeIndex]
		return slices.Contains(expectedIDs, node.id) ||
			slices.ContainsFunc(e.quorum.frames, func(frame *quorumFrame) bool { return frame.node == node })
	}
	candidates := slices.Clone(view.replicaNodes[view.table.FindRoute(max(rand.Uint64(), wire.MetadataHash+1)).ShardID])
	return plan.CompletePair(findNodes(expectedIDs), slices.DeleteFunc(candidates, wasAsked), func(nodeIndex int32) []int32 {
		return slices.DeleteFunc(findNodes(e.gateway.cache.ListPartners(view.nodes[nodeIndex].id)), wasAsked)
	})
}
