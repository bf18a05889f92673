package storage

import (
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxInFlightProposals makes writes that arrive during replication share the next entry. An entry
// costs far more than a write in it.
const maxInFlightProposals = 2

// proposalBufferPool holds encoded commands. Raft copies the data of an entry that it appends.
var proposalBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// proposalState is a leader's work that has not been applied.
type proposalState struct {
	// queuedLarge has the requests above Config.MaxEntryBytes, and queued the others.
	queued, queuedLarge []*writeSet
	// fragments is the large request in progress.
	fragments             fragmenter
	inFlightFragmentCount int
	// inFlight is in log order. It is emptied when the leadership ends.
	inFlight []*proposal
	// change is the configuration change in flight. Writes wait while there is one, so that no write
	// is ever committed by the quorum of a configuration that an earlier entry has replaced.
	change *pendingChange
	// entryVersion is the highest one that this leadership has proposed.
	entryVersion uint32
}

// proposal is one command of this leader.
type proposal struct {
	command *wire.Command
	// writes is parallel to command.Requests.
	writes []*writeSet
}

func (p *proposal) fail(failure *wire.Result) {
	for _, writes := range p.writes {
		writes.fail(failure)
	}
}

func (s *proposalState) enqueue(writeSets []*writeSet, maxEntryBytes int) {
	for _, writes := range writeSets {
		if writes.sizeBytes = writes.request.SizeVT(); writes.sizeBytes > maxEntryBytes {
			s.queuedLarge = append(s.queuedLarge, writes)
		} else {
			s.queued = append(s.queued, writes)
		}
	}
}

// takeInFlight returns the proposal that ends with entry, or nil. While a leadership lasts, all
// entries after its first are its own and they apply in order.
func (s *proposalState) takeInFlight(entry *raftpb.Entry) *proposal {
	if isFragment(entry) && s.inFlightFragmentCount > 0 {
		s.inFlightFragmentCount--
	}
	if len(s.inFlight) == 0 || len(entry.Data) == 0 || isLeadingFragment(entry) {
		return nil
	}
	own := s.inFlight[0]
	s.inFlight[0] = nil
	s.inFlight = s.inFlight[1:]
	return own
}

func (r *replica) proposeQueued() {
	current := r.leadership.Load()
	if current == nil {
		// A new leader keeps the writes until it has applied its first entry.
		if r.status.RaftState != raft.StateLeader && len(r.proposals.queued)+len(r.proposals.queuedLarge) > 0 {
			r.refuseQueued(r.buildNotLeader())
		}
		return
	}
	if current.descriptor.IsJoint() {
		r.leaveJointConfiguration(current)
	}
	for len(r.proposals.queued) > 0 && len(r.proposals.inFlight) < maxInFlightProposals && r.canPropose() {
		if next := r.dequeueProposal(current, &r.proposals.queued); len(next.writes) > 0 {
			r.propose(current, next)
		}
	}
	r.proposeFragments(current)
}

func (r *replica) canPropose() bool {
	return r.leadership.Load() != nil && r.proposals.change == nil && r.status.LeadTransferee == raft.None
}

// dequeueProposal merges queued writes, and refuses those whose deadline has passed or whose TTL has no
// reliable start.
func (r *replica) dequeueProposal(current *leadership, queue *[]*writeSet) *proposal {
	next := &proposal{command: &wire.Command{}}
	now := time.Now()
	hasAmbiguousTime := current.hasAmbiguousTime(r.node.peers.ReadClock())
	count := 0
	for size := 0; count < len(*queue); count++ {
		writes := (*queue)[count]
		if size > 0 && size+writes.sizeBytes > r.node.config.MaxEntryBytes {
			break
		}
		if now.After(writes.execution.deadline) {
			writes.fail(wire.NewRefusal(wire.CodeOverloaded, overloadRetryAfter, "the deadline passed before the write was proposed"))
			continue
		}
		if hasAmbiguousTime && setsTTL(writes.request.Operations) {
			writes.fail(wire.NewRefusal(wire.CodeUnavailable, overloadRetryAfter,
				"a TTL cannot start: the shard has two live replicas and their clocks differ by more than "+peer.MaxClockDifference.String()))
			continue
		}
		size += writes.sizeBytes
		next.writes = append(next.writes, writes)
		next.command.Requests = append(next.command.Requests, writes.request)
	}
	clear((*queue)[:count])
	*queue = (*queue)[count:]
	return next
}

func setsTTL(operations []*wire.Operation) bool {
	return slices.ContainsFunc(operations, func(operation *wire.Operation) bool {
		return operation.GetOptions().GetTtlMs() != 0 || operation.HasRedisFlag(wire.RedisSetsTTL) ||
			setsTTL(operation.GetOptions().GetOperations())
	})
}

func (r *replica) propose(current *leadership, next *proposal) {
	if !r.completeCommand(current, next) {
		return
	}
	buffer := proposalBufferPool.Get().(*[]byte)
	defer proposalBufferPool.Put(buffer)
	if *buffer = encodeCommand(*buffer, next.command); r.proposeEntry(next, *buffer) {
		r.proposals.inFlight = append(r.proposals.inFlight, next)
	}
}

// completeCommand sets the entry version and the times. It refuses next and returns false without a
// current time, because a TTL would start in the past.
func (r *replica) completeCommand(current *leadership, next *proposal) bool {
	next.command.EntryVersion = r.selectEntryVersion()
	next.command.TimeMs, next.command.TtlStartMs = current.getTimesMs(r.node.peers.ReadClock())
	if next.command.TimeMs == 0 {
		next.fail(r.buildNotLeader())
	}
	return next.command.TimeMs != 0
}

// proposeEntry appends data, or refuses next and returns false. Raft returns an error only for an entry
// that it did not append.
func (r *replica) proposeEntry(next *proposal, data []byte) bool {
	if r.rawNode.Propose(data) != nil {
		next.fail(r.buildNotLeader())
		return false
	}
	r.node.metrics.proposals.Inc()
	r.scheduleTick(activeTickInterval)
	return true
}

func (r *replica) refuseQueued(refusal *wire.Result) {
	for _, writes := range slices.Concat(r.proposals.queued, r.proposals.queuedLarge) {
		writes.fail(refusal)
	}
	r.proposals.queued, r.proposals.queuedLarge = nil, nil
}

// abandonProposals answers everything in flight when the leadership ends. The next leader may still
// commit those entries.
func (r *replica) abandonProposals() {
	const message = "the shard's leader changed while the write was being replicated"
	for _, abandoned := range r.proposals.inFlight {
		for _, writes := range abandoned.writes {
			results := make([]*wire.Result, len(writes.request.Operations))
			for index, operation := range writes.request.Operations {
				results[index] = r.buildNotLeader()
				if operation.IsWrite() {
					results[index] = wire.NewUnanswered(operation, message)
				}
			}
			writes.finish(results)
		}
	}
	if incomplete := r.proposals.fragments.proposal; incomplete != nil {
		incomplete.fail(r.buildNotLeader())
	}
	r.proposals.entryVersion = 0
	r.proposals.inFlight, r.proposals.fragments, r.proposals.inFlightFragmentCount = nil, fragmenter{}, 0
	r.finishChange(wire.NewAdminFailure(wire.CodeOutcomeUnknown, message))
}

// buildNotLeader returns a refusal that names the leader, if it is known. Any goroutine may call it.
func (r *replica) buildNotLeader() *wire.Result {
	return &wire.Result{Code: wire.CodeNotLeader, Detail: &wire.ResultDetail{Leader: r.leaderHint.Load()}}
}
