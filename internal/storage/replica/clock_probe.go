package replica

import (
	"cmp"
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// A clockProbe holds an operation that starts a TTL until another voter has read its clock. A pause of the leader's machine can stop
// its wall clock and its estimates of the others alike, so only a reading from after the operation's arrival shows that its TTL
// does not start in the past. The probe shares the rounds in which reads confirm the leadership.
type clockProbe struct {
	replica *Replica
	current *Leadership
	finish  func(timeMs uint64, refusal *wire.Result)

	mutex        sync.Mutex
	asked        VoterMask
	awaitedCount int
	// outlierMs is a reading that is too far ahead to be trusted alone, or 0.
	outlierMs uint64
	isDone    bool
}

// submitPrefetchedWrite is EnqueueWrite, after a clockProbe if write needs one.
func (r *Replica) submitPrefetchedWrite(write *Write) {
	switch current := r.leadership.Load(); {
	case current != nil && write.needsClockProbe():
		r.startClockProbe(current, write)
	case current != nil && slices.ContainsFunc(write.Request.Operations, (*wire.Operation).FetchesScriptClock):
		r.ProbeClock(current, func(timeMs uint64, _ *wire.Result) {
			// A script may set no TTL, so only its commit can be refused.
			_, ttlStartMs := current.GetTimesMs(r.config.Peers.ReadClock())
			write.ttlStartMs = max(ttlStartMs, timeMs)
			r.EnqueueWrite(write)
		})
	default:
		r.EnqueueWrite(write)
	}
}

// ProbeClock calls finish once, with a later reading of another voter's clock, or with 0 and a refusal. A voter of an earlier
// release reads 0. finish must not block.
func (r *Replica) ProbeClock(current *Leadership, finish func(timeMs uint64, refusal *wire.Result)) {
	(&clockProbe{replica: r, current: current, finish: finish}).askVoters(false)
}

func (w *Write) needsClockProbe() bool {
	return w.timeMs == 0 && w.Request.SetsTTL()
}

// startClockProbe fails write, or enqueues it later, on a peer's response. The write keeps the times of its arrival, so that
// the wait lengthens no TTL.
func (r *Replica) startClockProbe(current *Leadership, write *Write) {
	now := r.config.Peers.ReadClock()
	if refusal := findTimeRefusal(current, now); refusal != nil {
		write.Fail(refusal)
	} else if write.timeMs, write.ttlStartMs = current.GetTimesMs(now); write.timeMs == 0 {
		write.Fail(r.BuildNotLeader())
	} else {
		r.ProbeClock(current, func(timeMs uint64, refusal *wire.Result) {
			if refusal != nil {
				write.Fail(refusal)
				return
			}
			write.ttlStartMs = max(write.ttlStartMs, timeMs)
			r.EnqueueWrite(write)
		})
	}
}

// askVoters asks the first prompt voter, or all live ones. It ends with a refusal if no answer is outstanding.
func (p *clockProbe) askVoters(asksAll bool) {
	var added []*peer.Peer
	p.mutex.Lock()
	for index, voter := range p.current.Voters {
		if state := voter.Peer.GetState(); !p.isDone && state.IsLive && p.asked&(1<<index) == 0 && (asksAll || p.asked == 0 && !state.Assessment.IsAvoided) {
			added, p.asked = append(added, voter.Peer), p.asked|1<<index
		}
	}
	p.awaitedCount += len(added)
	isExhausted, hasOutlier := !p.isDone && p.awaitedCount == 0, p.outlierMs != 0
	p.isDone = p.isDone || isExhausted && asksAll
	p.mutex.Unlock()
	for _, remote := range added {
		remote.RequestUrgentConfirmation(p)
	}
	switch {
	case !isExhausted:
	case !asksAll:
		p.askVoters(true)
	case hasOutlier:
		p.finish(0, newAmbiguousTimeRefusal())
	default:
		p.finish(0, p.replica.BuildNotLeader())
	}
}

// AppendQueries implements peer.Read.
func (*clockProbe) AppendQueries(queries []peer.TermQuery, _ *peer.Peer) []peer.TermQuery {
	return queries
}

// HedgeConfirmations implements peer.Read.
func (p *clockProbe) HedgeConfirmations() { p.askVoters(true) }

// RecordConfirmations implements peer.Read. A reading far ahead comes from a wrong clock or follows a long pause, so the lower
// of two counts then.
func (p *clockProbe) RecordConfirmations(_ *peer.Peer, confirmations *peer.Confirmations) {
	now := p.replica.config.Peers.ReadClock()
	maxTrustedMs := max(uint64(max(now.WallMs, 0)), p.current.GetTimeMs(now)) + uint64(peer.MaxClockDifference.Milliseconds())
	p.mutex.Lock()
	p.awaitedCount--
	isAccepted := !p.isDone && confirmations.IsAnswered && (confirmations.TimeMs <= maxTrustedMs || p.outlierMs != 0)
	p.isDone, p.outlierMs = p.isDone || isAccepted, cmp.Or(p.outlierMs, confirmations.TimeMs)
	timeMs := min(p.outlierMs, confirmations.TimeMs)
	p.mutex.Unlock()
	if !isAccepted {
		p.askVoters(true)
		return
	}
	p.finish(timeMs, nil)
}
