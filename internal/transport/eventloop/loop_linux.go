package eventloop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 32
	// maxBatchTime bounds the delay that later connections of a batch add to the output of the first.
	// A lower bound costs more writes at saturation (journal/data-path-profile.md).
	maxBatchTime = time.Millisecond
	// maxRunTime bounds how long a loop that always finds events keeps its processor from other goroutines.
	maxRunTime = time.Millisecond
)

// loop is a goroutine that handles batches.
type loop struct {
	poller *poller
	// appointed passes an idle loop the notifier on which it must wait.
	appointed chan epollInstance

	events     [maxEventCount]unix.EpollEvent
	eventCount int
	// ready has the connections that only this loop may read next. It is a part of readyBuffer.
	ready       []*Conn
	readyBuffer [maxEventCount]*Conn
	// readyAt estimates when the connections in ready became readable.
	readyAt time.Time
	tasks   []*Task
	// scheduledAt is when the loop last got its processor, which it keeps while it yields the CPU.
	scheduledAt time.Time
	// hasLeft is set once another goroutine has replaced this one.
	hasLeft bool

	// pollCallback is created once, so that polling allocates nothing.
	pollCallback func(instance uintptr)
}

func newLoop(p *poller) *loop {
	l := &loop{poller: p, appointed: make(chan epollInstance, 1)}
	l.pollCallback = func(instance uintptr) { l.eventCount = pollEvents(instance, l.events[:]) }
	return l
}

func (l *loop) run() {
	for !l.hasLeft && (len(l.ready) > 0 || l.findReadyConnections()) {
		l.handleBatch()
	}
}

// findReadyConnections blocks until ready is not empty. It returns false once the poller is closed.
func (l *loop) findReadyConnections() bool {
	if time.Since(l.scheduledAt) > maxRunTime {
		runtime.Gosched()
		l.scheduledAt = time.Now()
	}
	l.collectEvents(false)
	for yieldCount := 0; len(l.ready) == 0 && yieldCount < maxYieldCount && l.poller.yielder.tryYield(); yieldCount++ {
		l.collectEvents(false)
	}
	for len(l.ready) == 0 {
		if notifier, isOpen := l.poller.acquireNotifier(l); !isOpen || !l.awaitEvents(notifier) {
			return false
		}
	}
	return true
}

// awaitEvents is collectEvents after notifier has fired.
func (l *loop) awaitEvents(notifier epollInstance) bool {
	err := notifier.raw.Read(consumeNotification)
	l.scheduledAt = time.Now()
	return err == nil && l.collectEvents(true)
}

// consumeNotification reports whether the notifier has fired, which disarms it.
func consumeNotification(notifier uintptr) bool {
	var events [1]unix.EpollEvent
	return pollEvents(notifier, events[:]) > 0
}

// collectEvents replaces ready without waiting. It returns false once the poller is closed.
func (l *loop) collectEvents(isWaiter bool) bool {
	if l.poller.instance.raw.Control(l.pollCallback) != nil {
		return false
	}
	if l.ready = l.readyBuffer[:0]; l.eventCount > 0 || isWaiter {
		l.poller.takeEvents(l, l.events[:l.eventCount], isWaiter)
	}
	return true
}

func (l *loop) handleBatch() {
	group, startedAt := l.poller.group, time.Now()
	group.beginBatch()
	for isDue := false; !isDue; isDue = len(l.ready) == 0 || time.Since(startedAt) > maxBatchTime {
		conn := l.ready[0]
		l.ready[0], l.ready = nil, l.ready[1:]
		if conn.handleInput(l); l.hasLeft {
			return
		}
	}
	l.tasks = group.endBatch(l.tasks)
}

// detachGoroutine ends the batch, and passes its remaining connections to a new goroutine that replaces this one.
func (l *loop) detachGoroutine() {
	l.hasLeft = true
	l.tasks = l.poller.group.endBatch(l.tasks)
	replacement := newLoop(l.poller)
	replacement.ready, replacement.readyAt = append(replacement.readyBuffer[:0], l.ready...), l.readyAt
	go replacement.run()
}
