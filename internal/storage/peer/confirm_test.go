package peer

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
)

// termRead waits for the confirmation of one term.
type termRead struct {
	query    TermQuery
	answers  chan bool
	isHedged atomic.Bool
}

func (r *termRead) AppendQueries(queries []TermQuery, _ *Peer) []TermQuery {
	return append(queries, r.query)
}

func (r *termRead) RecordConfirmations(_ *Peer, confirmations *Confirmations) {
	r.answers <- confirmations.IsConfirmed(r.query)
}

func (r *termRead) HedgeConfirmations() { r.isHedged.Store(true) }

func (f *fixture) startRead(term uint64) *termRead {
	read := &termRead{query: TermQuery{ShardID: 1, ReplicaID: 1, Term: term}, answers: make(chan bool, 2)}
	f.remote.RequestConfirmation(read)
	return read
}

func TestReadJoinsNoRoundThatWasSentBeforeIt(t *testing.T) {
	runWithPeer(t, func(t *testing.T, f *fixture) {
		early := f.startRead(1)
		time.Sleep(oneWayDelay * 3 / 2)
		f.remoteTerm.Store(2)
		current, stale := f.startRead(2), f.startRead(1)
		answers := []bool{<-early.answers, <-current.answers, <-stale.answers}
		if expected := []bool{true, true, false}; !slices.Equal(answers, expected) {
			t.Errorf("answers=%v, expected %v", answers, expected)
		}
	})
}

func TestReadFromSilentPeerIsHedgedAndThenFailsOnce(t *testing.T) {
	runWithPeer(t, func(t *testing.T, f *fixture) {
		f.network.Pause("remote")
		read := f.startRead(1)
		if f.runTicks(lifecycle.TickInterval); !read.isHedged.Load() || len(read.answers) != 0 {
			t.Errorf("after one tick: is_hedged=%t and answer_count=%d, expected true and 0", read.isHedged.Load(), len(read.answers))
		}
		f.runTicks(time.Second)
		f.network.Resume("remote")
		f.runTicks(time.Second)
		if answerCount := len(read.answers); answerCount != 1 || <-read.answers {
			t.Errorf("answer_count=%d, expected one answer without a confirmation", answerCount)
		}
	})
}

func (f *fixture) startUrgentRead() *termRead {
	read := &termRead{query: TermQuery{ShardID: 1, ReplicaID: 1, Term: 1}, answers: make(chan bool, 2)}
	f.remote.RequestUrgentConfirmation(read)
	return read
}

func TestUrgentReadDoesNotWaitForTheRoundInFlight(t *testing.T) {
	runWithPeer(t, func(t *testing.T, f *fixture) {
		f.startRead(1)
		time.Sleep(oneWayDelay / 2)
		startedAt := time.Now()
		if isConfirmed := <-f.startUrgentRead().answers; !isConfirmed || time.Since(startedAt) > 2*oneWayDelay {
			t.Errorf("is_confirmed=%t after %s, expected true after one round trip of %s", isConfirmed, time.Since(startedAt), 2*oneWayDelay)
		}
	})
}

func TestUrgentReadsFromSilentPeerAreHedgedAndThenFailOnce(t *testing.T) {
	runWithPeer(t, func(t *testing.T, f *fixture) {
		f.network.Pause("remote")
		var reads []*termRead
		for range maxUrgentRoundCount + 2 {
			reads = append(reads, f.startUrgentRead())
		}
		f.runTicks(time.Second)
		for index, read := range reads {
			if answerCount := len(read.answers); !read.isHedged.Load() || answerCount != 1 || <-read.answers {
				t.Errorf("read %d: is_hedged=%t and answer_count=%d, expected a hedge and one failure", index, read.isHedged.Load(), answerCount)
			}
		}
	})
}
