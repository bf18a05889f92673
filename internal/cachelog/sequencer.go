package cachelog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// SilenceTimeout is the time without an acknowledgement after which a node's pairs are removed, so that the failure of a
	// second node blocks no write.
	SilenceTimeout = time.Second
	// maxFailedPushCount ends that time early for a node whose pushes fail at once, as after the end of its process.
	maxFailedPushCount = 4
	// A batch above maxBatchInvalidations invalidates everything instead, and so does the replicated copy of one above
	// maxStoredInvalidations, which only the next leader reads.
	maxBatchInvalidations  = 4096
	maxStoredInvalidations = 256
	// maxPendingValueCount bounds the values that wait for a batch.
	maxPendingValueCount = 256
)

// Sequencer is the leader of the log in one term and generation. It has one batch in flight at a time, and must be dropped if
// that one does not commit. It is not safe for concurrent use.
type Sequencer struct {
	nodeID, term, generation uint64
	// tail is that of the sequencer's node.
	tail *Tail
	// position is committed, and listed and required are the pairs there. listedPairs encodes listed.
	position         uint64
	listed, required PairSet
	listedPairs      *wire.NodePairs
	// inherited is the update for the last batch of the previous leader, until this one has committed a batch.
	inherited *wire.CacheUpdate
	pending   *wire.CacheBatch
	proposal  *proposal

	state *wire.ClusterState
	// sharing is what state asks for, and awaited has the members of each required pair.
	sharing PairSet
	awaited [][2]*member
	members map[uint64]*member
	groups  [][]uint64
	// mayChangePairs saves the comparison of the sets for most batches.
	mayChangePairs bool
}

type proposal struct {
	batch            *wire.CacheBatch
	log              *wire.CacheLog
	listed, required PairSet
}

// member is a node that gets pushes.
type member struct {
	// position is the latest that the node has reported, and acknowledged the highest.
	position, acknowledged uint64
	// The process with incarnation has no position, and may take any from headPosition on.
	incarnation, headPosition uint64
	answeredAt                time.Time
	failedPushCount           int
	isResponsive, isRetired   bool
}

// NewSequencer continues log, which is from the applied state of a leader in term and may be nil.
func NewSequencer(now time.Time, nodeID, term uint64, log *wire.CacheLog, state *wire.ClusterState, tail *Tail) *Sequencer {
	s := &Sequencer{
		nodeID: nodeID, term: term, generation: state.GetGeneration(), tail: tail,
		position: log.GetPosition(), listedPairs: log.GetListedPairs(),
		listed: DecodePairs(log.GetListedPairs()), required: DecodePairs(log.GetRequiredPairs()),
		inherited: &wire.CacheUpdate{}, pending: &wire.CacheBatch{}, members: map[uint64]*member{},
	}
	if log.GetBatch() != nil && log.Generation == s.generation {
		s.inherited = &wire.CacheUpdate{
			Generation: log.Generation, Position: log.Position, Batches: []*wire.CacheBatch{log.Batch}, Pairs: log.ListedPairs,
		}
		tail.Apply(s.inherited, false)
	}
	for _, listedID := range s.listed.ListNodes() {
		s.members[listedID] = &member{answeredAt: now, isResponsive: true}
	}
	s.ObserveCluster(now, state)
	return s
}

// IsNeeded reports whether a cluster with state needs a sequencer for log even without appends.
func IsNeeded(log *wire.CacheLog, state *wire.ClusterState) bool {
	return len(log.GetRequiredPairs().GetNodeIds()) > 0 || state.GetConfig().HasCachedPrefixes()
}

// ObserveCluster takes the node's cluster state, which has the sequencer's generation, and notices silent nodes.
func (s *Sequencer) ObserveCluster(now time.Time, state *wire.ClusterState) {
	if state != s.state {
		s.state = state
		s.sharing = findSharingPairs(state)
		s.updateMembers()
	}
	for nodeID, node := range s.members {
		isResponsive := !node.isRetired &&
			(nodeID == s.nodeID || now.Sub(node.answeredAt) < SilenceTimeout && node.failedPushCount < maxFailedPushCount)
		s.mayChangePairs = s.mayChangePairs || isResponsive != node.isResponsive
		node.isResponsive = isResponsive
	}
}

func (s *Sequencer) updateMembers() {
	members := map[uint64]*member{}
	for _, nodeID := range slices.Concat(s.sharing.ListNodes(), s.required.ListNodes()) {
		members[nodeID] = cmp.Or(s.members[nodeID], members[nodeID], &member{})
		members[nodeID].isRetired = s.state.FindNode(nodeID).IsRetired()
	}
	s.members = members
	s.groups = buildGroups(s.ListRecipients(), s.state, s.sharing, s.required)
	s.awaited = nil
	s.mayChangePairs = true
	for pair := range s.required {
		// No gateway with a current cluster state uses a retired node, and two of them would block every write for good.
		if first, second := members[pair[0]], members[pair[1]]; !first.isRetired || !second.isRetired {
			s.awaited = append(s.awaited, [2]*member{first, second})
		}
	}
}

// ListRecipients returns the other nodes that get pushes.
func (s *Sequencer) ListRecipients() []uint64 {
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.members)), func(nodeID uint64) bool { return !s.IsRecipient(nodeID) })
}

// IsRecipient reports whether ListRecipients has the node.
func (s *Sequencer) IsRecipient(nodeID uint64) bool {
	return nodeID != s.nodeID && s.members[nodeID] != nil && !s.members[nodeID].isRetired
}

// getNextPosition returns the position of the first batch that has not been proposed.
func (s *Sequencer) getNextPosition() uint64 {
	if s.proposal != nil {
		return s.position + 2
	}
	return s.position + 1
}

// Append retains the values of batch, which IsValidBatch accepts, and returns the position that its invalidations will have.
func (s *Sequencer) Append(batch *wire.CacheBatch) uint64 {
	pending := s.pending
	pending.PartitionHashes = append(pending.PartitionHashes, batch.PartitionHashes...)
	pending.RowHashes = append(pending.RowHashes, batch.RowHashes...)
	pending.RangeBounds = append(pending.RangeBounds, batch.RangeBounds...)
	pending.Values = append(pending.Values, batch.Values[:min(len(batch.Values), maxPendingValueCount-len(pending.Values))]...)
	if CountInvalidations(pending) > maxBatchInvalidations {
		s.pending = limitBatch(pending, maxBatchInvalidations)
	}
	return s.getNextPosition()
}

// Propose returns the next state of the log, or nil if none is due. Commit must follow before the next call.
func (s *Sequencer) Propose() *wire.CacheLog {
	next := &proposal{listed: s.listed, required: s.required}
	next.log = &wire.CacheLog{Generation: s.generation, Position: s.position + 1, Term: s.term}
	s.planPairs(next)
	// Values alone are worth a push to every node only if they save more gateways a read.
	hasUsefulValues := len(s.pending.Values) > 0 && len(s.state.Gateways) > len(s.members)
	if s.inherited == nil && CountInvalidations(s.pending) == 0 && !hasUsefulValues && !s.isHeadAwaited() &&
		next.log.ListedPairs == nil && next.log.RequiredPairs == nil {
		return nil
	}
	next.batch = s.pending
	next.batch.Values = slices.DeleteFunc(next.batch.Values, func(row *wire.CachedRow) bool {
		key := NewRowKey(row)
		return s.inherited != nil || s.tail.isSuperseded(key, row.InvalidatedAt) || mayInvalidate(next.batch, key)
	})
	next.log.Batch = limitBatch(next.batch, maxStoredInvalidations)
	s.proposal = next
	s.pending = &wire.CacheBatch{}
	return next.log
}

func (s *Sequencer) isHeadAwaited() bool {
	for _, node := range s.members {
		if node.headPosition > s.position {
			return true
		}
	}
	return false
}

// planPairs keeps a removed pair required until one of its nodes has acknowledged the removal.
func (s *Sequencer) planPairs(next *proposal) {
	if s.mayChangePairs {
		s.mayChangePairs = false
		next.listed = maps.Clone(s.sharing)
		maps.DeleteFunc(next.listed, func(pair Pair, _ bool) bool {
			return !s.members[pair[0]].isResponsive || !s.members[pair[1]].isResponsive
		})
		if s.listedPairs == nil || !maps.Equal(next.listed, s.listed) {
			next.log.ListedPairs = next.listed.Encode(next.log.Position)
		}
	}
	isRemovalEffective := len(s.required) > len(s.listed) && s.GetEffectivePosition() >= s.listedPairs.Position
	if next.log.ListedPairs == nil && !isRemovalEffective {
		return
	}
	next.required = maps.Clone(s.required)
	if isRemovalEffective {
		next.required = maps.Clone(s.listed)
	}
	maps.Copy(next.required, next.listed)
	next.log.RequiredPairs = next.required.Encode(next.log.Position)
}

// Commit follows the commit of the result of Propose in the sequencer's term.
func (s *Sequencer) Commit() {
	committed := s.proposal
	s.position = committed.log.Position
	s.proposal = nil
	if committed.log.ListedPairs != nil {
		s.listed, s.listedPairs = committed.listed, committed.log.ListedPairs
	}
	if committed.log.RequiredPairs != nil {
		s.required = committed.required
		s.updateMembers()
	}
	batches := append(s.inherited.GetBatches(), committed.batch)
	s.inherited = nil
	s.tail.Apply(&wire.CacheUpdate{Generation: s.generation, Position: s.position, Batches: batches, Pairs: s.listedPairs}, true)
}

// BuildPush returns the next request for a recipient, or nil before the first commit. isUrgent is false if the request only
// checks that the node answers.
func (s *Sequencer) BuildPush(nodeID uint64) (request *wire.CacheLogRequest, isUrgent bool) {
	node := s.members[nodeID]
	if s.inherited != nil {
		return nil, false
	}
	request = &wire.CacheLogRequest{Generation: s.generation, ToNodeId: nodeID, Term: s.term}
	known := &wire.CachePosition{Generation: s.generation, Position: node.position}
	switch {
	case node.position != 0:
		isUrgent = node.position < s.position
	case node.incarnation != 0 && node.headPosition <= s.position:
		request.Incarnation = node.incarnation
		isUrgent = true
	default:
		// An empty push asks for the node's position.
		request.Push = &wire.CacheUpdate{Generation: s.generation}
		return request, node.incarnation == 0
	}
	request.Push = s.tail.BuildUpdate(s.generation, known, true)
	return request, isUrgent
}

// RecordResponse takes the response to a push, or nil after a failure.
func (s *Sequencer) RecordResponse(now time.Time, nodeID uint64, response *wire.CacheLogResponse) {
	node := s.members[nodeID]
	switch {
	case node == nil:
	case response.GetIncarnation() == 0:
		// A node that stays silent would be sent the whole tail again and again.
		node.position = 0
		node.incarnation = 0
		node.failedPushCount++
	case response.Position != 0:
		node.position = response.Position
		node.answeredAt = now
		node.failedPushCount = 0
		node.acknowledged = max(node.acknowledged, response.Position)
	case response.Incarnation != node.incarnation || node.position != 0:
		node.position = 0
		node.incarnation = response.Incarnation
		node.headPosition = s.getNextPosition()
	}
}

// GetEffectivePosition returns the position up to which no gateway can return an invalidated row.
func (s *Sequencer) GetEffectivePosition() uint64 {
	if s.inherited != nil {
		return 0
	}
	if own := s.members[s.nodeID]; own != nil {
		own.acknowledged = s.position
	}
	position := s.position
	for _, pair := range s.awaited {
		position = min(position, max(pair[0].acknowledged, pair[1].acknowledged))
	}
	return position
}
