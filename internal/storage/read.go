package storage

import (
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

// readSet is the part of a request that is read from the leader's applied state. The read and the
// confirmation of the leader's term run side by side, since each only has to start after the
// request arrived. The results are released when both are done. For a request with a ReadQuery any voter
// reads, and the gateway takes the place of the confirmation.
type readSet struct {
	execution *execution
	shards    []shardRead
	// shardSlots maps a position in replica.Table.ByHash to 1 + its index in shards.
	shardSlots []int32
	// calls and targets are in the request's arena, so only finish may read them after execute. A late
	// confirmation still reads shards.
	calls []kv.ReadCall
	// targets is parallel to calls.
	targets []readTarget
	clock   peer.ClockReading
	// isTimeCommitted means that an entry has committed a time after the request's arrival, so no row needs the log.
	isTimeCommitted bool

	mutex      sync.Mutex
	askedPeers []*peer.Peer
	askedAll   bool
	// awaitedPeerCount and unconfirmedCount are the peers that have not answered and the shards
	// without a quorum. The confirmation is over when every shard has one, or all voters have answered.
	awaitedPeerCount int
	unconfirmedCount int
	readDone         bool
	finished         bool
}

type shardRead struct {
	replica *replica.Replica
	shard   *kv.Shard
	// state is from before the read.
	state *wire.ShardState
	// leadership is nil for a follower's quorum read.
	leadership        *replica.Leadership
	nowMs, ttlStartMs uint64
	confirmed         replica.VoterMask
	// superseded means that the leadership ended before the read did.
	superseded bool
	hasFailed  bool
	// lastHash is the end of the hashes that the shard still owned after the read.
	lastHash uint64
	// evidence is nil unless the request's ReadQuery names the shard.
	evidence *wire.ReadEvidence
}

type readTarget struct {
	operationIndex, shardIndex int32
	// mayFill means that the gateway may cache the result, unless that expires.
	mayFill bool
}

var (
	readCallPool   wire.SlicePool[kv.ReadCall]
	readTargetPool wire.SlicePool[readTarget]
)

func (s *readSet) add(table *replica.Table, position int, hash uint64, operationIndex int) {
	e := s.execution
	if len(s.shardSlots) == 0 {
		s.shardSlots = append(s.shardSlots, make([]int32, len(table.ByHash))...)
		s.calls = readCallPool.Allocate(e.call.Arena, len(e.results)-operationIndex)[:0]
		s.targets = readTargetPool.Allocate(e.call.Arena, cap(s.calls))[:0]
		s.clock = e.node.peers.ReadClock()
	}
	if s.shardSlots[position] == 0 {
		member := table.ByHash[position]
		current := member.GetLeadership()
		voters := current
		if e.request.ReadQuery != nil {
			voters = member.GetReadVoters()
		}
		if voters == nil {
			e.results[operationIndex] = member.BuildNotLeader()
			return
		}
		shard := member.GetShard()
		timeMs, ttlStartMs := voters.GetTimesMs(s.clock)
		var nowMs uint64
		if !s.isTimeCommitted {
			nowMs = member.GetReadTimeMs(timeMs)
		}
		s.shards = append(s.shards, shardRead{replica: member, shard: shard, state: shard.State(), leadership: current, nowMs: nowMs, ttlStartMs: ttlStartMs})
		s.shardSlots[position] = int32(len(s.shards))
	}
	shardIndex := s.shardSlots[position] - 1
	read := &s.shards[shardIndex]
	s.calls = append(s.calls, kv.ReadCall{
		Shard: read.shard, Hash: hash, Operation: e.request.Operations[operationIndex], NowMs: read.nowMs, TTLStartMs: read.ttlStartMs,
		Reserver: &e.memory, ReplyReserver: &e.memory,
	})
	s.targets = append(s.targets, readTarget{operationIndex: int32(operationIndex), shardIndex: shardIndex})
	if e.fills != nil {
		s.prepareFill()
	}
}

func (s *readSet) execute() {
	e := s.execution
	if len(s.calls) == 0 && e.request.ReadQuery == nil {
		return
	}
	e.unfinished.Add(1)
	if e.request.ReadQuery == nil {
		s.unconfirmedCount = len(s.shards)
		s.requestConfirmations(false)
	}
	if !s.startClockProbes() {
		s.startRead()
	}
}

func (s *readSet) startRead() {
	e := s.execution
	results := wire.ResultPool.Structs.Allocate(e.call.Arena, len(s.calls))
	for index := range s.calls {
		s.calls[index].Result = &results[index]
	}
	if pending, err := e.node.store.StartRead(e.call.Arena, e.request.NamespaceId, s.calls, e.request.ResponseBudget()); pending == nil {
		s.completeRead(err)
	} else {
		e.runOnWorker(func() { s.completeRead(pending.Finish()) })
	}
}

func (s *readSet) completeRead(err error) {
	e := s.execution
	if err != nil {
		e.node.scope.Fail(err)
	}
	s.divertLockedReads()
	e.memory.coverResults(len(s.calls), func(index int) (*wire.Operation, *wire.Result) {
		return s.calls[index].Operation, s.calls[index].Result
	})

	s.mutex.Lock()
	for index := range s.shards {
		// A former leader may already have applied entries that its successor has not, and a later
		// read from the successor would go backwards.
		read := &s.shards[index]
		read.lastHash = read.replica.GetLastReadableHash()
		current := read.replica.GetLeadership()
		read.hasFailed = err != nil
		read.superseded = read.hasFailed || current == nil || read.leadership == nil || current.Term != read.leadership.Term
	}
	s.readDone = true
	s.unlockAndFinishIfDone()
}

// requestConfirmations asks just enough prompt voters for a quorum of each shard, or all voters.
func (s *readSet) requestConfirmations(askAll bool) {
	s.mutex.Lock()
	previousCount := len(s.askedPeers)
	for index := 0; index < len(s.shards) && !s.askedAll && s.unconfirmedCount > 0; index++ {
		current := s.shards[index].leadership
		var expected replica.VoterMask
		for voterIndex, voter := range current.Voters {
			if state := voter.Peer.GetState(); !state.IsLive || !askAll && (state.Assessment.IsAvoided || current.IsQuorum(expected)) {
				continue
			}
			if !slices.Contains(s.askedPeers, voter.Peer) {
				s.askedPeers = append(s.askedPeers, voter.Peer)
			}
			expected |= 1 << voterIndex
		}
	}
	s.askedAll = s.askedAll || askAll
	added := s.askedPeers[previousCount:]
	s.awaitedPeerCount += len(added)
	s.unlockAndFinishIfDone()
	for _, remote := range added {
		remote.RequestConfirmation(s)
	}
}

// AppendQueries implements peer.Read.
func (s *readSet) AppendQueries(queries []peer.TermQuery, remote *peer.Peer) []peer.TermQuery {
	for index := range s.shards {
		current := s.shards[index].leadership
		if voter := current.FindVoter(remote); voter >= 0 {
			queries = append(queries, current.BuildTermQuery(voter))
		}
	}
	return queries
}

// HedgeConfirmations implements peer.Read.
func (s *readSet) HedgeConfirmations() { s.requestConfirmations(true) }

// RecordConfirmations implements peer.Read.
func (s *readSet) RecordConfirmations(remote *peer.Peer, confirmations *peer.Confirmations) {
	s.mutex.Lock()
	s.awaitedPeerCount--
	for index := 0; index < len(s.shards) && s.unconfirmedCount > 0; index++ {
		read := &s.shards[index]
		voter := read.leadership.FindVoter(remote)
		if voter < 0 || read.leadership.IsQuorum(read.confirmed) || !confirmations.IsConfirmed(read.leadership.BuildTermQuery(voter)) {
			continue
		}
		read.confirmed |= 1 << voter
		s.recordConfirmingNode(remote.ID, confirmations.CachePosition)
		if read.leadership.IsQuorum(read.confirmed) {
			s.unconfirmedCount--
		}
	}
	s.unlockAndFinishIfDone()
}

func (s *readSet) unlockAndFinishIfDone() {
	isShort := s.unconfirmedCount > 0 && s.awaitedPeerCount == 0 && !s.askedAll
	isDone := !s.finished && s.readDone && !isShort && (s.unconfirmedCount == 0 || s.awaitedPeerCount == 0)
	s.finished = s.finished || isDone
	s.mutex.Unlock()
	if isShort {
		s.requestConfirmations(true)
	} else if isDone {
		s.finish()
	}
}

func (s *readSet) finish() {
	e := s.execution
	if e.request.ReadQuery != nil {
		s.finishQuorumRead()
		return
	}
	var throughLog writeRouter
	order := batchorder.ReadOrder{Operations: e.request.Operations}
	for index, target := range s.targets {
		switch read := &s.shards[target.shardIndex]; {
		case read.superseded || !read.leadership.IsQuorum(read.confirmed):
			e.results[target.operationIndex] = read.replica.BuildNotLeader()
		case max(s.calls[index].Hash, s.calls[index].LastHash, s.calls[index].Operation.GetOptions().GetHashRange().GetLast()) > read.lastHash:
			e.results[target.operationIndex] = read.replica.BuildNotLeader()
		case s.calls[index].NeedsLog || order.FindCause(int(target.operationIndex)) != nil:
			// The entry commits the time by which the row has expired, so it can never reappear.
			throughLog.add(e, read.replica, int(target.operationIndex))
			order.Postpone(int(target.operationIndex), s.calls[index].Result)
			if s.calls[index].Operation.Type == wire.OpListKeys {
				e.listings.pendingIndexes = append(e.listings.pendingIndexes, int(target.operationIndex))
			}
		default:
			e.results[target.operationIndex] = s.calls[index].Result
			s.recordFill(index)
		}
	}
	throughLog.submit()
	e.finishPart()
}
