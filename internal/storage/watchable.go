package storage

import (
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
)

// watchable is an immutable value whose replacement can be awaited. The zero value holds a zero T.
type watchable[T any] struct {
	current atomic.Pointer[watchedValue[T]]
}

type watchedValue[T any] struct {
	value    T
	replaced chan struct{}
}

func (w *watchable[T]) load() (value T) {
	if current := w.current.Load(); current != nil {
		return current.value
	}
	return value
}

func (w *watchable[T]) store(value T) {
	if previous := w.current.Swap(&watchedValue[T]{value, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// waitUntil returns the first value for which isNew holds, or the current one and false when the
// wait ends. A value must have been stored before.
func (w *watchable[T]) waitUntil(call *transport.Call, stopped <-chan struct{}, maxWaitMs uint32, isNew func(T) bool) (T, bool) {
	timeout := time.After(getMaxWait(maxWaitMs))
	for {
		current := w.current.Load()
		if isNew(current.value) {
			return current.value, true
		}
		select {
		case <-current.replaced:
			continue
		case <-timeout:
		case <-call.Draining():
		case <-stopped:
		}
		return current.value, false
	}
}
