package peer

import (
	"cmp"
	"context"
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

// maxUrgentRoundCount bounds the rounds in flight while an urgent read waits. Other reads start a round only if there is none.
const maxUrgentRoundCount = 3

// TermQuery asks whether a peer's replica has seen no term above Term.
type TermQuery struct {
	ShardID, ReplicaID, Term uint64
}

func compareQueries(left, right TermQuery) int {
	return cmp.Or(cmp.Compare(left.ShardID, right.ShardID), cmp.Compare(left.ReplicaID, right.ReplicaID), cmp.Compare(left.Term, right.Term))
}

// Confirmations is a peer's answer to one round of queries.
type Confirmations struct {
	// queries is sorted. confirmed is parallel to it, or nil if the round failed.
	queries   []TermQuery
	confirmed []bool
	// IsAnswered is false if the round failed.
	IsAnswered bool
	// TimeMs is the peer's wall clock at its answer, or 0 if it runs an earlier release.
	TimeMs uint64
	// CachePosition is the peer's at its answer, or nil.
	CachePosition *wire.CachePosition
}

// IsConfirmed reports whether the round had query and the peer confirmed it.
func (c *Confirmations) IsConfirmed(query TermQuery) bool {
	index, isListed := slices.BinarySearchFunc(c.queries, query, compareQueries)
	return isListed && c.confirmed != nil && c.confirmed[index]
}

// A Read waits for confirmations. None of its methods may block.
type Read interface {
	// AppendQueries appends what the read needs to know from remote. It must not call remote.
	AppendQueries(queries []TermQuery, remote *Peer) []TermQuery
	// RecordConfirmations takes the answer of remote.
	RecordConfirmations(remote *Peer, confirmations *Confirmations)
	// HedgeConfirmations reports that an answer is late.
	HedgeConfirmations()
}

// confirmer asks one peer whether it has seen a term above this node's, for all shards with waiting
// reads in one message. A read joins only a round that has not
// been sent, because an earlier answer says nothing about the moment at which the read arrived.
type confirmer struct {
	mutex   sync.Mutex
	waiting []Read
	// hedgedCount is the length of the prefix of waiting that has asked the other voters.
	hedgedCount int
	// isUrgent means that a read in waiting came from RequestUrgentConfirmation.
	isUrgent bool
	// inFlight is in the order of sending.
	inFlight  []*confirmRound
	startTask eventloop.Task
}

func (c *confirmer) canStartRoundLocked() bool {
	return len(c.waiting) > 0 && (len(c.inFlight) == 0 || c.isUrgent && len(c.inFlight) < maxUrgentRoundCount)
}

type confirmRound struct {
	reads         []Read
	confirmations Confirmations
	pending       transport.Pending
	started       bool
	hedged        bool
	startedAt     time.Duration
}

// RequestConfirmation calls read.RecordConfirmations exactly once.
func (p *Peer) RequestConfirmation(read Read) { p.addRead(read, false) }

// RequestUrgentConfirmation is RequestConfirmation for a caller that does no other work meanwhile. It does not wait for the
// round in flight, which costs more messages.
func (p *Peer) RequestUrgentConfirmation(read Read) { p.addRead(read, true) }

func (p *Peer) addRead(read Read, isUrgent bool) {
	c := &p.confirmer
	c.mutex.Lock()
	c.waiting = append(c.waiting, read)
	c.isUrgent = c.isUrgent || isUrgent
	canStart, isBusy := c.canStartRoundLocked(), len(c.inFlight) > 0
	c.mutex.Unlock()
	if isBusy {
		p.hedgeLateConfirmations()
	}
	if canStart {
		p.scheduleConfirmRound()
	}
}

// scheduleConfirmRound starts a round at the end of an event loop's batch, or else now. A request leaves no
// earlier than that, so the other reads of the batch would wait a round trip for nothing.
func (p *Peer) scheduleConfirmRound() {
	if !p.set.config.Loops.Defer(&p.confirmer.startTask) {
		p.startConfirmRound()
	}
}

// hedgeLateConfirmations makes the reads that wait for a late peer ask the other voters too.
func (p *Peer) hedgeLateConfirmations() {
	c := &p.confirmer
	c.mutex.Lock()
	var hedged []Read
	if len(c.inFlight) > 0 && p.set.config.Scope.GetUptime()-c.inFlight[0].startedAt > lateConfirmationAge {
		for _, round := range c.inFlight {
			if !round.hedged {
				round.hedged = true
				hedged = append(hedged, round.reads...)
			}
		}
		hedged = append(hedged, c.waiting[c.hedgedCount:]...)
		c.hedgedCount = len(c.waiting)
	}
	c.mutex.Unlock()
	for _, read := range hedged {
		read.HedgeConfirmations()
	}
}

func (p *Peer) startConfirmRound() {
	c := &p.confirmer
	c.mutex.Lock()
	if !c.canStartRoundLocked() {
		c.mutex.Unlock()
		return
	}
	round := &confirmRound{reads: c.waiting, startedAt: p.set.config.Scope.GetUptime()}
	c.inFlight = append(c.inFlight, round)
	c.waiting, c.hedgedCount, c.isUrgent = nil, 0, false

	var queries []TermQuery
	for _, read := range round.reads {
		queries = read.AppendQueries(queries, p)
	}
	slices.SortFunc(queries, compareQueries)
	round.confirmations.queries = slices.Compact(queries)
	request := p.buildConfirmRequest(round.confirmations.queries)
	// Liveness is checked under the mutex, so abortConfirmations sees every round that was started
	// while the peer was live.
	if links := p.links.Load(); links != nil && p.IsLive() {
		pending, err := links.control.Start(wire.Method_METHOD_CONFIRM_TERMS, request, func(payload []byte, err error) {
			response := &wire.ConfirmTermsResponse{}
			if err != nil || response.UnmarshalVTUnsafe(payload) != nil || len(response.Confirmed) != len(round.confirmations.queries) {
				response = nil
			}
			p.finishConfirmRound(round, response)
		})
		round.pending, round.started = pending, err == nil
	}
	c.mutex.Unlock()
	if !round.started {
		p.finishConfirmRound(round, nil)
	}
}

// finishConfirmRound delivers the answers. response is nil if the round failed.
func (p *Peer) finishConfirmRound(round *confirmRound, response *wire.ConfirmTermsResponse) {
	c := &p.confirmer
	c.mutex.Lock()
	c.inFlight = slices.DeleteFunc(c.inFlight, func(other *confirmRound) bool { return other == round })
	canStart := c.canStartRoundLocked()
	c.mutex.Unlock()
	if canStart {
		p.scheduleConfirmRound()
	}
	p.set.config.ConfirmRounds.Inc()
	round.confirmations.confirmed, round.confirmations.TimeMs = response.GetConfirmed(), response.GetTimeMs()
	round.confirmations.CachePosition = response.GetCachePosition()
	round.confirmations.IsAnswered = response != nil
	for _, read := range round.reads {
		read.RecordConfirmations(p, &round.confirmations)
	}
}

// abortConfirmations fails the reads that wait for a peer that is no longer live.
func (p *Peer) abortConfirmations() {
	p.confirmer.mutex.Lock()
	var cancelled []*confirmRound
	for _, round := range p.confirmer.inFlight {
		if round.started && round.pending.Cancel() {
			cancelled = append(cancelled, round)
		}
	}
	p.confirmer.mutex.Unlock()
	for _, round := range cancelled {
		p.finishConfirmRound(round, nil)
	}
}

// ConfirmTerm asks the peer outside the rounds, and waits for its answer. A failed call confirms nothing.
func (p *Peer) ConfirmTerm(ctx context.Context, query TermQuery) bool {
	response, links := &wire.ConfirmTermsResponse{}, p.links.Load()
	return links != nil && links.control.Call(ctx, wire.Method_METHOD_CONFIRM_TERMS, p.buildConfirmRequest([]TermQuery{query}), response) == nil &&
		len(response.Confirmed) == 1 && response.Confirmed[0]
}

func (p *Peer) buildConfirmRequest(queries []TermQuery) *wire.ConfirmTermsRequest {
	count := len(queries)
	columns := make([]uint64, 3*count)
	request := &wire.ConfirmTermsRequest{
		Envelope: p.set.BuildEnvelope(p.ID), ShardIds: columns[:count], ReplicaIds: columns[count : 2*count], Terms: columns[2*count:],
	}
	for index, query := range queries {
		request.ShardIds[index], request.ReplicaIds[index], request.Terms[index] = query.ShardID, query.ReplicaID, query.Term
	}
	return request
}
