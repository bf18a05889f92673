package resp

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// serialExecutor serves one round at a time, in about serviceTime.
type serialExecutor struct {
	queueExecutor
	serviceTime time.Duration
}

func (e *serialExecutor) ExecuteIndependent(operations []*wire.Operation, _ time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
	e.mutex.Lock()
	delay := max(time.Until(e.idleAt), 0) + time.Duration(rand.ExpFloat64()*float64(e.serviceTime))
	e.idleAt = time.Now().Add(delay)
	e.mutex.Unlock()
	time.Sleep(delay)
	for range operations {
		results = append(results, &wire.Result{Value: []byte("+OK\r\n")})
	}
	return results
}

// connectionPool opens a connection whenever none is idle.
type connectionPool struct {
	connect      func() *testClient
	reusesLatest bool
	mutex        sync.Mutex
	idle         []*testClient
}

func (p *connectionPool) acquire() (connection *testClient) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch count := len(p.idle); {
	case count == 0:
		connection = p.connect()
	case p.reusesLatest:
		connection, p.idle = p.idle[count-1], p.idle[:count-1]
	default:
		connection, p.idle = p.idle[0], p.idle[1:]
	}
	return connection
}

func (p *connectionPool) release(connection *testClient) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, connection)
}

// runAction returns how many of an action's stepCount pipelines were served. It takes a connection for each.
func (p *connectionPool) runAction(stepCount, roundCount int) (servedCount int) {
	for ; servedCount < stepCount; servedCount++ {
		connection := p.acquire()
		isServed := connection.isPipelineServed(roundCount)
		if p.release(connection); !isServed {
			break
		}
		time.Sleep(rand.N(3 * time.Millisecond))
	}
	return servedCount
}

// The executor finishes 1,500 pipelines per second, so the application's work between two steps spans several replies.
func TestAdmittedActionsOfPoolFinishInOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("12,000 actions are slow with the race detector")
	}
	const capacity, stepCount, roundCount, burstSeconds = 500, 3, 4, 4
	for name, reusesLatest := range map[string]bool{"rotating pool": false, "LIFO pool": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				server := NewServer(&serialExecutor{serviceTime: time.Second / (capacity * stepCount * roundCount)}, Options{})
				defer server.Close()
				pool := &connectionPool{connect: func() *testClient { return connectThroughPipe(t, server) }, reusesLatest: reusesLatest}
				var actions sync.WaitGroup
				offerActions := func(load float64, duration time.Duration) (finishedCount, brokenCount *atomic.Int32) {
					finishedCount, brokenCount = &atomic.Int32{}, &atomic.Int32{}
					for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
						time.Sleep(time.Duration(rand.ExpFloat64() / load * float64(time.Second/capacity)))
						actions.Go(func() {
							startedAt := time.Now()
							if servedCount := pool.runAction(stepCount, roundCount); servedCount == stepCount && time.Since(startedAt) < DefaultTimeout {
								finishedCount.Add(1)
							} else if servedCount > 0 {
								brokenCount.Add(1)
							}
						})
					}
					return finishedCount, brokenCount
				}
				offerActions(0.6, 2*time.Second)
				finishedCount, brokenCount := offerActions(5, burstSeconds*time.Second)
				actions.Wait()
				if finished, broken := finishedCount.Load(), brokenCount.Load(); finished < capacity*burstSeconds*0.9 || broken > finished/20 {
					t.Errorf("finished_count=%d and broken_count=%d, expected at least 1,800 and at most a twentieth of that", finished, broken)
				}
			})
		})
	}
}

func TestReleaseAtMostDoublesReplyWaitAndEndsWithShedding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var schedule replySchedule
		measureDelay := func(replyWait time.Duration) time.Duration {
			startedAt := time.Now()
			return schedule.waitForRelease(replyWait).Sub(startedAt)
		}
		for replyWait := time.Microsecond; replyWait < time.Minute; replyWait *= 3 {
			schedule.recordFraction(time.Now(), 0.2)
			if delay := measureDelay(replyWait); delay > min(replyWait, maxReleaseInterval) {
				t.Errorf("reply_wait=%s was delayed by %s", replyWait, delay)
			}
		}
		time.Sleep(admission.ReportLifetime)
		if delay := measureDelay(time.Second); delay != 0 {
			t.Errorf("delay=%s after the overload, expected 0", delay)
		}
	})
}

// Otherwise clients that always return at once could not be shed in favor of another tenant.
func TestLastingLevelOverridesProtectionOfLaterSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var schedule replySchedule
		var protectedRank float64
		for range 100 {
			schedule.recordFraction(time.Now(), 0.001)
			schedule.waitForRelease(time.Second)
			protectedRank = schedule.recordFraction(time.Now(), 0.001)
		}
		if protectedRank > 0.01 {
			t.Errorf("protected_rank=%g after 6 s at admitted_fraction=0.001, expected at most 0.01", protectedRank)
		}
	})
}
