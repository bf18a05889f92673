package replica

import (
	"cmp"
	"sync"

	"github.com/kiwave/kvgate/internal/storage/peer"
)

// A clockProbe holds a write that sets a TTL until another voter has read its clock. A pause of the leader's machine can stop
// its wall clock and its estimates of the others alike, so only a reading from after the write's arrival shows that its TTL
// does not start in the past. The probe shares the rounds in which reads confirm the leadership.
type clockProbe struct {
	replica *Replica
	current *Leadership
	write   *Write

	mutex        sync.Mutex
	asked        VoterMask
	awaitedCount int
	// outlierMs is a reading that is too far ahead to be trusted alone, or 0.
	outlierMs uint64
	isDone    bool
}

// SubmitWrite is EnqueueWrite, after a clockProbe if write needs one.
func (r *Replica) SubmitWrite(write *Write) {
	if current := r.leadership.Load(); current != nil && write.needsClockProbe() {
		r.startClockProbe(current, write)
	} else {
		r.EnqueueWrite(write)
	}
}

func (w *Write) needsClockProbe() bool {
	return w.timeMs == 0 && setsTTL(w.Request.Operations)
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
		(&clockProbe{replica: r, current: current, write: write}).askVoters(false)
	}
}

// askVoters asks the first prompt voter, or all live ones. It fails the write if no answer is outstanding.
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
		remote.RequestConfirmation(p)
	}
	switch {
	case !isExhausted:
	case !asksAll:
		p.askVoters(true)
	case hasOutlier:
		p.write.Fail(newAmbiguousTimeRefusal())
	default:
		p.write.Fail(p.replica.BuildNotLeader())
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
	p.write.ttlStartMs = max(p.write.ttlStartMs, timeMs)
	p.replica.EnqueueWrite(p.write)
}
