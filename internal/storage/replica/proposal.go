package replica

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxInFlightProposals makes writes that arrive during replication share the next entry. An entry
// costs far more than a write in it, but a limit of two delays writes at a moderate load (journal/hand-offs.md).
// An overlapBudget lowers it at a high rate.
const maxInFlightProposals = 4

// refusalRetryAfter is the hint for a write that leaves the queue without being proposed.
const refusalRetryAfter = 50 * time.Millisecond

// proposalBufferPool holds encoded commands. Raft copies the data of an entry that it appends.
var proposalBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// A Write is the part of a request that goes through one shard's log. The replica owns it from SubmitWrite on.
type Write struct {
	Request *wire.Request
	// Deadline is the time after which the write is refused instead of proposed.
	Deadline time.Time
	// Finish is called once, with a result for each operation of Request. It must not block.
	Finish func(results []*wire.Result)
	// InvalidationWait is the time for which a part of the write has waited for the gateways' caches. It is set before Finish.
	InvalidationWait time.Duration

	// sizeBytes is the encoded size of Request.
	sizeBytes int
	// timeMs and ttlStartMs are 0 unless a clockProbe has set them.
	timeMs, ttlStartMs uint64
	// unrecordedIndex is the result of a prefetch from prefetchedShard, or 0.
	unrecordedIndex uint64
	prefetchedShard *kv.Shard
}

// Fail finishes every operation with failure.
func (w *Write) Fail(failure *wire.Result) {
	w.Finish(slices.Repeat([]*wire.Result{failure}, len(w.Request.Operations)))
}

// proposalState is a leader's work that has not been applied.
type proposalState struct {
	// queuedLarge has the requests above Config.MaxEntryBytes, and queued the others.
	queued, queuedLarge []*Write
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
	overlaps     overlapBudget
}

// proposal is one command of this leader.
type proposal struct {
	command *wire.Command
	// writes is parallel to command.Requests.
	writes []*Write
}

func (p *proposal) fail(failure *wire.Result) {
	for _, write := range p.writes {
		write.Fail(failure)
	}
}

func (s *proposalState) enqueue(writes []*Write, maxEntryBytes int) {
	for _, write := range writes {
		clearReadIDs(write.Request)
		if write.sizeBytes > maxEntryBytes {
			s.queuedLarge = append(s.queuedLarge, write)
		} else {
			s.queued = append(s.queued, write)
		}
	}
}

// clearReadIDs removes the request IDs that no read uses. A release that does not know a read's type applies it as an
// invalid write, and would record that failure under the ID.
func clearReadIDs(request *wire.Request) {
	for _, operation := range request.Operations {
		if len(operation.RequestId) > 0 && !operation.IsWrite() && operation.Type != wire.OpLookup {
			operation.RequestId = nil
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

func (r *Replica) proposeQueued() {
	current := r.leadership.Load()
	if current == nil {
		// A new leader keeps the writes until it has applied its first entry.
		if r.status.RaftState != raft.StateLeader && len(r.proposals.queued)+len(r.proposals.queuedLarge) > 0 {
			r.refuseQueued(r.BuildNotLeader())
		}
		return
	}
	if current.Descriptor.IsJoint() {
		r.leaveJointConfiguration(current)
	}
	r.proposeWhole(current)
	r.proposeFragments(current)
}

// proposeWhole proposes the writes that need no fragments.
func (r *Replica) proposeWhole(current *Leadership) {
	for len(r.proposals.queued) > 0 && len(r.proposals.inFlight) < maxInFlightProposals && r.canPropose() {
		if len(r.proposals.inFlight) > 0 && !r.proposals.overlaps.admitProposal(r.now, r.proposals.queued) {
			return
		}
		if next := r.dequeueProposal(current, &r.proposals.queued); len(next.writes) > 0 {
			r.propose(current, next)
		}
	}
}

func (r *Replica) canPropose() bool {
	return r.leadership.Load() != nil && r.proposals.change == nil && r.status.LeadTransferee == raft.None
}

// dequeueProposal merges queued writes, and refuses those whose deadline has passed.
func (r *Replica) dequeueProposal(current *Leadership, queue *[]*Write) *proposal {
	next := &proposal{command: &wire.Command{}}
	now := time.Now()
	count := 0
	for size := 0; count < len(*queue); count++ {
		write := (*queue)[count]
		if size > 0 && size+write.sizeBytes > r.config.MaxEntryBytes || len(next.writes) == kv.MaxEntryRequests {
			break
		}
		if now.After(write.Deadline) {
			write.Fail(wire.NewRefusal(wire.CodeOverloaded, refusalRetryAfter, "the deadline passed before the write was proposed"))
			continue
		}
		// It arrived before the leadership had started.
		if write.needsClockProbe() {
			r.startClockProbe(current, write)
			continue
		}
		size += write.sizeBytes
		next.writes = append(next.writes, write)
		next.command.Requests = append(next.command.Requests, write.Request)
	}
	clear((*queue)[:count])
	*queue = (*queue)[count:]
	return next
}

// findTimeRefusal returns nil if a TTL can start.
func findTimeRefusal(current *Leadership, now peer.ClockReading) *wire.Result {
	switch {
	case current.HasAmbiguousTime(now):
		return newAmbiguousTimeRefusal()
	case current.mayHavePaused(now):
		return wire.NewRefusal(wire.CodeUnavailable, refusalRetryAfter, "a TTL cannot start: the leader's clock has jumped since its last heartbeats")
	}
	return nil
}

func newAmbiguousTimeRefusal() *wire.Result {
	return wire.NewRefusal(wire.CodeUnavailable, refusalRetryAfter,
		"a TTL cannot start: the shard has two live replicas and their clocks differ by more than "+peer.MaxClockDifference.String())
}

func (r *Replica) propose(current *Leadership, next *proposal) {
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
func (r *Replica) completeCommand(current *Leadership, next *proposal) bool {
	next.command.EntryVersion = r.selectEntryVersion()
	now := r.config.Peers.ReadClock()
	timeMs, ttlStartMs := current.GetTimesMs(now)
	if len(next.writes) == 0 {
		next.command.TimeMs, next.command.TtlStartMs = timeMs, ttlStartMs
	}
	for _, write := range next.writes {
		r.setOpaqueIDFields(write, next.command.EntryVersion)
		if !wire.RuleDefaultTTL.IsActive(next.command.EntryVersion) {
			write.Request.DefaultTtlMs = 0 // The controller accepts a default TTL only once every shard has the rule.
		}
		next.command.TimeMs = max(next.command.TimeMs, cmp.Or(write.timeMs, timeMs))
		next.command.TtlStartMs = max(next.command.TtlStartMs, cmp.Or(write.ttlStartMs, ttlStartMs))
	}
	// Beside a slow clock replicated time stands still, and correct request IDs would soon look too new.
	if len(next.writes) > 0 && wire.RuleLaterClock.IsActive(next.command.EntryVersion) && current.HasAmbiguousTime(now) {
		next.command.LaterClockMs = current.getLaterClockMs(now)
	}
	if timeMs == 0 {
		next.fail(r.BuildNotLeader())
	}
	return timeMs != 0
}

// proposeEntry appends data, or refuses next and returns false. Raft returns an error only for an entry
// that it did not append.
func (r *Replica) proposeEntry(next *proposal, data []byte) bool {
	if r.rawNode.Propose(data) != nil {
		next.fail(r.BuildNotLeader())
		return false
	}
	r.config.Metrics.Proposals.Inc()
	r.scheduleTick(activeTickInterval)
	return true
}

func (r *Replica) refuseQueued(refusal *wire.Result) {
	for _, write := range slices.Concat(r.proposals.queued, r.proposals.queuedLarge) {
		write.Fail(refusal)
	}
	r.proposals.queued, r.proposals.queuedLarge = nil, nil
}

// abandonProposals answers everything in flight when the leadership ends. The next leader may still
// commit those entries.
func (r *Replica) abandonProposals() {
	const message = "the shard's leader changed while the write was being replicated"
	for _, abandoned := range r.proposals.inFlight {
		for _, write := range abandoned.writes {
			results := make([]*wire.Result, len(write.Request.Operations))
			for index, operation := range write.Request.Operations {
				results[index] = r.BuildNotLeader()
				if operation.IsWrite() {
					results[index] = wire.NewUnanswered(operation, message)
				}
			}
			write.Finish(results)
		}
	}
	if incomplete := r.proposals.fragments.proposal; incomplete != nil {
		incomplete.fail(r.BuildNotLeader())
	}
	r.proposals.entryVersion = 0
	r.proposals.inFlight, r.proposals.fragments, r.proposals.inFlightFragmentCount = nil, fragmenter{}, 0
	r.finishChange(wire.NewAdminFailure(wire.CodeOutcomeUnknown, message))
}

// BuildNotLeader returns a refusal that names the leader, if it is known. Any goroutine may call it.
func (p *publishedState) BuildNotLeader() *wire.Result {
	return &wire.Result{Code: wire.CodeNotLeader, Detail: &wire.ResultDetail{Leader: p.leaderHint.Load()}}
}
