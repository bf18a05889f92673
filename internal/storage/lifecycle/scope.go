// Package lifecycle ties the goroutines of a storage node's components to one lifetime and one monotonic clock.
//
// Invariants:
//   - A scope stops once, and keeps the first cause.
//   - No goroutine of a scope starts after Close has returned.
package lifecycle

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"
)

// TickInterval is the granularity of replica timers and of the failure detector.
const TickInterval = 25 * time.Millisecond

// ErrClosed is the cause of a scope that stopped without a failure, and the error of work that any stop interrupts.
var ErrClosed = errors.New("node is closed")

// Scope is the lifetime of one node. It is safe for concurrent use.
type Scope struct {
	logger    *slog.Logger
	startedAt time.Time

	context    context.Context
	cancel     context.CancelCauseFunc
	spawnMutex sync.RWMutex
	goroutines sync.WaitGroup
}

// NewScope returns a running scope that logs its failure to logger.
func NewScope(logger *slog.Logger) *Scope {
	s := &Scope{logger: logger, startedAt: time.Now()}
	s.context, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// Context ends when the scope stops.
func (s *Scope) Context() context.Context { return s.context }

// Done is closed when the scope stops.
func (s *Scope) Done() <-chan struct{} { return s.context.Done() }

// IsStopped reports whether Fail or Close has been called.
func (s *Scope) IsStopped() bool { return s.context.Err() != nil }

// GetFailure returns the error with which Fail stopped the scope, or nil.
func (s *Scope) GetFailure() error {
	if cause := context.Cause(s.context); !errors.Is(cause, ErrClosed) {
		return cause
	}
	return nil
}

// GetUptime reads the node's monotonic clock.
func (s *Scope) GetUptime() time.Duration { return time.Since(s.startedAt) }

// Spawn runs function on a goroutine that Wait waits for. It returns false if the scope has stopped.
func (s *Scope) Spawn(function func()) bool {
	if !s.addGoroutine() {
		return false
	}
	go func() {
		defer s.goroutines.Done()
		function()
	}()
	return true
}

// Run is Spawn on the calling goroutine.
func (s *Scope) Run(function func()) {
	if s.addGoroutine() {
		defer s.goroutines.Done()
		function()
	}
}

func (s *Scope) addGoroutine() (isAdded bool) {
	s.spawnMutex.RLock()
	defer s.spawnMutex.RUnlock()
	if s.IsStopped() {
		return false
	}
	s.goroutines.Add(1)
	return true
}

// Sleep returns false if the scope stops first.
func (s *Scope) Sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-s.Done():
		return false
	}
}

// Fail stops the scope: after a failed write or fsync, the node's memory and its disk may disagree.
func (s *Scope) Fail(err error) {
	if !s.IsStopped() {
		s.logger.Error("storage node stops", "error", err)
	}
	s.cancel(err)
}

// Close stops the scope without waiting for its goroutines.
func (s *Scope) Close() {
	s.spawnMutex.Lock()
	defer s.spawnMutex.Unlock()
	s.cancel(ErrClosed)
}

// Wait returns when every goroutine has ended. It must follow Close.
func (s *Scope) Wait() { s.goroutines.Wait() }
