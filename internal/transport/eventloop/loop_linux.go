package eventloop

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 32
	// maxBatchTime bounds the delay that later connections of a batch add to the output of the first.
	maxBatchTime = 250 * time.Microsecond
	// maxRunTime bounds how long a loop that always finds events keeps its processor from other goroutines.
	maxRunTime = time.Millisecond
)

// loop is a goroutine that handles batches.
type loop struct {
	poller    *poller
	appointed chan struct{}

	events     [maxEventCount]unix.EpollEvent
	eventCount int
	// ready has the connections that only this loop may read next. It is a part of readyBuffer.
	ready       []*Conn
	readyBuffer [maxEventCount]*Conn
	// readyAt estimates when the connections in ready became readable.
	readyAt time.Time
	tasks   []*Task
	// runTime is the time in batches since the loop last waited or yielded.
	runTime time.Duration
	// hasLeft is set once another goroutine has replaced this one.
	hasLeft bool

	// The callbacks are created once, so that polling allocates nothing.
	pollCallback func(instance uintptr)
	waitCallback func(instance uintptr) bool
}

func newLoop(p *poller) *loop {
	l := &loop{poller: p, appointed: make(chan struct{}, 1)}
	l.pollCallback = l.pollEvents
	l.waitCallback = func(instance uintptr) bool {
		l.pollEvents(instance)
		return l.eventCount > 0
	}
	return l
}

func (l *loop) run() {
	for !l.hasLeft && (len(l.ready) > 0 || l.waitForEvents()) {
		l.handleBatch()
	}
}

func (l *loop) pollEvents(instance uintptr) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, instance, uintptr(unsafe.Pointer(&l.events[0])), maxEventCount, 0, 0, 0)
	if l.eventCount = int(count); errno != 0 {
		l.eventCount = 0
	}
}

// waitForEvents fills ready. It returns false once the poller is closed.
func (l *loop) waitForEvents() bool {
	if l.runTime > maxRunTime {
		l.runTime = 0
		runtime.Gosched()
	}
	for l.ready = l.readyBuffer[:0]; len(l.ready) == 0; {
		if l.poller.raw.Control(l.pollCallback) != nil {
			return false
		}
		if l.eventCount == 0 {
			if l.runTime = 0; !l.poller.becomeWaiter(l) || l.poller.raw.Read(l.waitCallback) != nil {
				return false
			}
		}
		l.poller.takeEvents(l, l.events[:l.eventCount])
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
	l.runTime += time.Since(startedAt)
}

// leave ends the batch, and passes its remaining connections to a new goroutine that replaces this one.
func (l *loop) leave() {
	l.hasLeft = true
	l.tasks = l.poller.group.endBatch(l.tasks)
	replacement := newLoop(l.poller)
	replacement.ready, replacement.readyAt = append(replacement.readyBuffer[:0], l.ready...), l.readyAt
	go replacement.run()
}
