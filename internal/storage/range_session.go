package storage

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/storage/snapshot"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxRangeSessions bounds the Pebble snapshots, and the cores, that backups and exports use on a node.
	maxRangeSessions = 16
	// maxStateReads is a separate limit, so that slow backups cannot delay a promotion.
	maxStateReads = 64
	// rangeIdleTimeout releases the snapshot of a client that has exited, because it keeps overwritten rows on disk.
	rangeIdleTimeout    = time.Minute
	rangeConfirmTimeout = 2 * time.Second
	maxRangeReadBytes   = 4 << 20
)

// rangeSessions holds the snapshots that backups and exports are reading. A snapshot stays readable
// after its replica has lost the leadership, split or moved.
type rangeSessions struct {
	slots, stateSlots chan struct{}
	// yieldLimiter paces all sessions together while foreground traffic is congested.
	yieldLimiter *rate.Limiter

	mutex sync.Mutex
	byID  map[uint64]*rangeSession
}

// rangeSession is owned by one goroutine, which alone uses its snapshot.
type rangeSession struct {
	reads  chan rangeRead
	closed chan struct{}
}

type rangeRead struct {
	request  *wire.ReadRangeRequest
	response chan *wire.ReadRangeResponse
}

func newRangeSessions(snapshotBytesPerSecond int) *rangeSessions {
	return &rangeSessions{
		slots:        make(chan struct{}, maxRangeSessions),
		stateSlots:   make(chan struct{}, maxStateReads),
		yieldLimiter: snapshot.NewYieldLimiter(snapshotBytesPerSecond),
		byID:         make(map[uint64]*rangeSession),
	}
}

func (n *Node) handleOpenRange(_ *transport.Call, request *wire.OpenRangeRequest) *wire.OpenRangeResponse {
	if err := n.checkClusterID(request.ClusterId); err != nil {
		return &wire.OpenRangeResponse{Failure: wire.NewFailure(wire.CodeNotLeader, "%v", err)}
	}
	if hashRange := request.HashRange; hashRange.GetFirst() == wire.MetadataHash || hashRange.First > hashRange.Last {
		return &wire.OpenRangeResponse{Failure: wire.NewFailure(wire.CodeInvalidArgument, "hash_range=%v is empty or starts at 0", hashRange)}
	}
	slots := n.ranges.slots
	if request.StateOnly {
		slots = n.ranges.stateSlots
	}
	select {
	case slots <- struct{}{}:
	default:
		return &wire.OpenRangeResponse{Failure: wire.NewRefusal(wire.CodeOverloaded, overloadRetryAfter, "the node has reached its limit of backup snapshots")}
	}
	opened := make(chan *wire.OpenRangeResponse, 1)
	started := n.scope.Spawn(func() {
		defer func() { <-slots }()
		n.runRangeSession(request, opened)
	})
	if !started {
		return &wire.OpenRangeResponse{Failure: &wire.Result{Code: wire.CodeNotLeader}}
	}
	return <-opened
}

// runRangeSession sends exactly one response to opened.
func (n *Node) runRangeSession(request *wire.OpenRangeRequest, opened chan<- *wire.OpenRangeResponse) {
	notLeader := &wire.OpenRangeResponse{Failure: &wire.Result{Code: wire.CodeNotLeader}}
	source, current := n.replicas.TakeLeaderSnapshot(request.HashRange.First)
	if source == nil {
		table := n.replicas.GetTable()
		if position := table.FindByHash(request.HashRange.First); position >= 0 && table.ByHash[position].IsCorruptLeader() {
			notLeader.Failure = newCorruptLeaderRefusal()
		}
		opened <- notLeader
		return
	}
	defer source.Close()
	reader, err := source.NewRangeReader(request)
	if err != nil {
		n.snapshots.HandleReadError(err)
	}
	if err != nil || !n.confirmLeadership(current) {
		opened <- notLeader
		return
	}
	response := &wire.OpenRangeResponse{HashRange: reader.HashRange(), State: source.State(), NowMs: current.GetTimeMs(n.peers.ReadClock())}
	if request.StateOnly {
		opened <- response
		return
	}
	snapshotID, session := newRandomID(), &rangeSession{reads: make(chan rangeRead), closed: make(chan struct{})}
	n.ranges.mutex.Lock()
	n.ranges.byID[snapshotID] = session
	n.ranges.mutex.Unlock()
	response.SnapshotId = snapshotID
	opened <- response
	n.serveRangeReads(session, reader)
	close(session.closed)
	n.ranges.mutex.Lock()
	delete(n.ranges.byID, snapshotID)
	n.ranges.mutex.Unlock()
}

// confirmLeadership reports whether a quorum has seen no term above that of current. If so, an earlier
// snapshot under current has every write that was acknowledged before it.
func (n *Node) confirmLeadership(current *replica.Leadership) bool {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(n.scope.Context(), rangeConfirmTimeout)
	defer cancel()
	answers := make(chan replica.VoterMask, len(current.Voters))
	for index, voter := range current.Voters {
		group.Go(func() {
			var answer replica.VoterMask
			if voter.Peer.ConfirmTerm(ctx, current.BuildTermQuery(index)) {
				answer = 1 << index
			}
			answers <- answer
		})
	}
	var confirmed replica.VoterMask
	for range current.Voters {
		if confirmed |= <-answers; current.IsQuorum(confirmed) {
			return true
		}
	}
	return false
}

func (n *Node) serveRangeReads(session *rangeSession, reader *kv.RangeReader) {
	for {
		var read rangeRead
		select {
		case read = <-session.reads:
		case <-time.After(rangeIdleTimeout):
			return
		case <-n.scope.Done():
			return
		}
		if read.request.MaxBytes == 0 {
			read.response <- &wire.ReadRangeResponse{}
			return
		}
		response, err := reader.ReadEntries(read.request.Cursor, int(min(read.request.MaxBytes, maxRangeReadBytes)))
		if err != nil {
			n.snapshots.HandleReadError(err)
			return
		}
		if n.getHealth().IsCongested && snapshot.WaitForBytes(n.scope.Context(), n.ranges.yieldLimiter, len(response.Entries)) != nil {
			return
		}
		read.response <- response
	}
}

func (n *Node) handleReadRange(_ *transport.Call, request *wire.ReadRangeRequest) *wire.ReadRangeResponse {
	n.ranges.mutex.Lock()
	session := n.ranges.byID[request.SnapshotId]
	n.ranges.mutex.Unlock()
	if session != nil {
		// The channel is unbuffered, so the session cannot close before its last response is received.
		read := rangeRead{request: request, response: make(chan *wire.ReadRangeResponse)}
		select {
		case session.reads <- read:
			select {
			case response := <-read.response:
				return response
			case <-session.closed:
			}
		case <-session.closed:
		}
	}
	return &wire.ReadRangeResponse{Failure: wire.NewFailure(wire.CodeNotFound, "snapshot_id=%016x is closed", request.SnapshotId)}
}
