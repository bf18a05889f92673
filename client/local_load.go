package client

import (
	"context"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/schedulerdelay"
)

// localLoad sheds named actions while the process's own goroutines queue for a CPU. The cluster cannot
// see that queue, and without shedding every action would miss its deadline in it.
type localLoad struct {
	scheduler interface {
		RecordCalls(callCount int) time.Duration
		EstimateDelay(now time.Time) time.Duration
	}
	controller *admission.Controller
}

func (l *localLoad) isOverloaded(now time.Time) bool {
	return now.Sub(l.controller.LastSheddingAt()) < overloadLifetime
}

// sharedLoad keeps a localLoad running while any client uses it.
type sharedLoad struct {
	mutex       sync.Mutex
	clientCount int
	load        localLoad
	stopMonitor context.CancelFunc
	monitor     sync.WaitGroup
}

// processLoad serves all clients of the process, because they share its run queues. A controller per client would
// accept the delay that the others cause, and they would raise each other's targets (journal/client-overload.md).
var processLoad sharedLoad

// selectSharedLoad isolates a client in a testing/synctest bubble, which cannot share a goroutine or a clock with
// the rest of the process. Only there does time.Now lack the monotonic reading that Round strips.
func selectSharedLoad() *sharedLoad {
	if now := time.Now(); now == now.Round(0) { //nolint:staticcheck // Equal ignores the monotonic reading.
		return &sharedLoad{}
	}
	return &processLoad
}

// acquireLoad returns the load and an idempotent function that ends the caller's use of it.
func (s *sharedLoad) acquireLoad() (load localLoad, releaseLoad func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clientCount++; s.clientCount == 1 {
		scheduler := schedulerdelay.NewMonitor()
		ctx, cancel := context.WithCancel(context.Background())
		s.load, s.stopMonitor = localLoad{scheduler, admission.New(admission.Config{IsClient: true})}, cancel
		s.monitor.Go(func() { scheduler.Run(ctx) })
	}
	return s.load, sync.OnceFunc(s.releaseLoad)
}

func (s *sharedLoad) releaseLoad() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clientCount--; s.clientCount == 0 {
		s.stopMonitor()
		s.monitor.Wait()
	}
}
