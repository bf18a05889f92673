package storage

import (
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/wire"
)

// lateConfirmationAge is the wait after which reads also ask the other voters. It is checked when
// another read arrives and on each tick, because a timer per round would cost more than the round.
const lateConfirmationAge = 4 * time.Millisecond

// confirmer asks one peer whether it has seen a term above this node's, for all shards with waiting
// reads in one message. One round is in flight at a time. A read joins only a round that has not
// been sent, because an earlier answer says nothing about the moment at which the read arrived.
type confirmer struct {
	mutex   sync.Mutex
	waiting []*readSet
	// hedgedCount is the length of the prefix of waiting that has asked the other voters.
	hedgedCount int
	inFlight    *confirmRound
	startTask   eventloop.Task
}

type confirmRound struct {
	reads []*readSet
	// indexes gives each leadership's position in the request.
	indexes   map[*leadership]int
	pending   transport.Pending
	started   bool
	hedged    bool
	startedAt time.Duration
}

// requestConfirmation calls reads.recordConfirmation exactly once.
func (p *peer) requestConfirmation(reads *readSet) {
	p.confirmer.mutex.Lock()
	p.confirmer.waiting = append(p.confirmer.waiting, reads)
	isBusy := p.confirmer.inFlight != nil
	p.confirmer.mutex.Unlock()
	if isBusy {
		p.hedgeLateConfirmations()
	} else {
		p.scheduleConfirmRound()
	}
}

// scheduleConfirmRound starts a round at the end of an event loop's batch, or else now. A request leaves no
// earlier than that, so the other reads of the batch would wait a round trip for nothing.
func (p *peer) scheduleConfirmRound() {
	if !p.node.config.Loops.Defer(&p.confirmer.startTask) {
		p.startConfirmRound()
	}
}

// hedgeLateConfirmations makes the reads that wait for a late peer ask the other voters too.
func (p *peer) hedgeLateConfirmations() {
	c := &p.confirmer
	c.mutex.Lock()
	var hedged []*readSet
	if c.inFlight != nil && p.node.getUptime()-c.inFlight.startedAt > lateConfirmationAge {
		if !c.inFlight.hedged {
			c.inFlight.hedged = true
			hedged = slices.Clone(c.inFlight.reads)
		}
		hedged = append(hedged, c.waiting[c.hedgedCount:]...)
		c.hedgedCount = len(c.waiting)
	}
	c.mutex.Unlock()
	for _, reads := range hedged {
		reads.requestConfirmations(true)
	}
}

func (p *peer) startConfirmRound() {
	c := &p.confirmer
	c.mutex.Lock()
	if c.inFlight != nil || len(c.waiting) == 0 {
		c.mutex.Unlock()
		return
	}
	round := &confirmRound{reads: c.waiting, indexes: make(map[*leadership]int), startedAt: p.node.getUptime()}
	c.inFlight, c.waiting, c.hedgedCount = round, nil, 0

	request := &wire.ConfirmTermsRequest{Envelope: p.node.buildEnvelope(p.id)}
	for _, reads := range round.reads {
		for index := range reads.shards {
			current := reads.shards[index].leadership
			if _, listed := round.indexes[current]; listed {
				continue
			}
			if voter := current.findVoter(p); voter >= 0 {
				round.indexes[current] = len(request.ShardIds)
				request.ShardIds = append(request.ShardIds, current.descriptor.ShardId)
				request.ReplicaIds = append(request.ReplicaIds, current.voters[voter].replicaID)
				request.Terms = append(request.Terms, current.term)
			}
		}
	}
	// Liveness is checked under the mutex, so abortConfirmations sees every round that was started
	// while the peer was live.
	if links := p.links.Load(); links != nil && p.isLive() {
		pending, err := links.control.Start(wire.Method_METHOD_CONFIRM_TERMS, request, func(payload []byte, err error) {
			response := &wire.ConfirmTermsResponse{}
			if err != nil || response.UnmarshalVTUnsafe(payload) != nil || len(response.Confirmed) != len(round.indexes) {
				response.Confirmed = nil
			}
			p.finishConfirmRound(round, response.Confirmed)
		})
		round.pending, round.started = pending, err == nil
	}
	c.mutex.Unlock()
	if !round.started {
		p.finishConfirmRound(round, nil)
	}
}

// finishConfirmRound delivers the answers. confirmed is nil if the round failed.
func (p *peer) finishConfirmRound(round *confirmRound, confirmed []bool) {
	p.confirmer.mutex.Lock()
	p.confirmer.inFlight = nil
	p.confirmer.mutex.Unlock()
	p.scheduleConfirmRound()
	p.node.metrics.confirmRounds.Inc()
	for _, reads := range round.reads {
		reads.recordConfirmation(p, func(current *leadership) bool {
			return confirmed != nil && confirmed[round.indexes[current]]
		})
	}
}

// abortConfirmations fails the reads that wait for a peer that is no longer live.
func (p *peer) abortConfirmations() {
	p.confirmer.mutex.Lock()
	round := p.confirmer.inFlight
	cancelled := round != nil && round.started && round.pending.Cancel()
	p.confirmer.mutex.Unlock()
	if cancelled {
		p.finishConfirmRound(round, nil)
	}
}

// handleConfirmTerms answers from published terms, without waking any replica. A replica publishes
// a term before it sends a vote in it, and publishes none until it knows its floor.
func (n *Node) handleConfirmTerms(call *transport.Call, request *wire.ConfirmTermsRequest) {
	response := &wire.ConfirmTermsResponse{Confirmed: make([]bool, len(request.ShardIds))}
	if n.isAddressedHere(request.Envelope) && len(request.ReplicaIds) == len(request.ShardIds) && len(request.Terms) == len(request.ShardIds) {
		table := n.replicas.load()
		for index, shardID := range request.ShardIds {
			if member := table.byShard[shardID]; member != nil && member.id == request.ReplicaIds[index] {
				term := member.term.Load()
				response.Confirmed[index] = term != 0 && term <= request.Terms[index]
			}
		}
	}
	call.Reply(response)
}
