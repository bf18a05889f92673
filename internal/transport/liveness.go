package transport

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// A client checks a connection while it expects data on it. After one silent check it sends a ping, and
// after checksUntilDial it dials a replacement. Only a replacement that works tells a dropped flow from a peer that
// is slow, paused or cut off, so only then is the silent connection closed. Silence is counted in checks,
// so a client that is starved itself suspects nothing. An idle connection has no timer (journal/liveness.md).
const (
	// livenessInterval puts the dial at 2.125 s or later, so that a pause of 2 s and the round trip after it cause none.
	livenessInterval = 425 * time.Millisecond
	// checksUntilDial counts the silent checks, and checksUntilClose those since the replacement works.
	checksUntilDial  = 5
	checksUntilClose = 2
	// unansweredPingCheckCount is the silent check that first finds the ping unanswered.
	unansweredPingCheckCount = 2
	// dialTimeFactor extends the wait on a congested link, where a dial is slow too.
	dialTimeFactor = 4

	// A ping is a request that the transport answers itself. Any answer will do, so the error of a server
	// without pings is one too. No call has its ID.
	pingMethod        = wire.Method_METHOD_UNSPECIFIED
	pingCallID uint64 = 0
)

// ErrFlowDropped accompanies ErrConnectionLost or ErrNotSent when the server is known to be reachable.
var ErrFlowDropped = errors.New("silent while a new connection to the same address works")

// liveness is the state of a connection's checks. Channel.mutex guards all of it but readCount.
type liveness struct {
	// readCount counts the reads that returned data.
	readCount atomic.Uint64
	timer     *time.Timer
	isArmed   bool
	// promptCallCount is the number of pending calls other than long polls.
	promptCallCount int
	// sentAtReadCount and checkedAtReadCount are readCount at the last message and the last check.
	sentAtReadCount, checkedAtReadCount  uint64
	hasSentSinceCheck                    bool
	silentCheckCount, replacedCheckCount int
	// idleCheckCount is the number of checks that were skipped before the present silence, and checkedAt the time of the last
	// check or of the dial.
	idleCheckCount int
	checkedAt      time.Time
	// pingOffset is the position of the ping's end in the output, and writtenBytes that of the last check.
	pingOffset, writtenBytes int64
	dialTime                 time.Duration
	hasPinged                bool
}

func (l *liveness) isOverdue() bool { return l.silentCheckCount+l.idleCheckCount >= checksUntilDial }

// wouldBeOverdue reports whether one unanswered ping will make a connection overdue because of its idle time.
func (l *liveness) wouldBeOverdue() bool {
	return l.idleCheckCount+unansweredPingCheckCount >= checksUntilDial
}

func (l *liveness) resetSilence(readCount uint64) {
	l.checkedAtReadCount, l.silentCheckCount, l.replacedCheckCount, l.idleCheckCount = readCount, 0, 0, 0
}

// isLongPoll reports whether the server may withhold its answer for long.
func isLongPoll(method wire.Method) bool {
	return method == wire.Method_METHOD_WATCH_GATEWAYS || method == wire.Method_METHOD_WATCH_CLUSTER_STATE ||
		method == wire.Method_METHOD_WATCH_LEADERSHIP || method == wire.Method_METHOD_READ_CHANGES ||
		method == wire.Method_METHOD_WAIT_FOR_CHANGE
}

// IsSilent reports whether the connection in use has left a ping unanswered for so long that it is due for replacement.
func (c *Channel) IsSilent() bool { return c.hasSilentChecks(checksUntilDial) }

// HasUnansweredPing reports whether the connection in use has left a ping unanswered for one check.
func (c *Channel) HasUnansweredPing() bool { return c.hasSilentChecks(unansweredPingCheckCount) }

func (c *Channel) hasSilentChecks(checkCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		return false
	}
	l := &c.current.liveness
	return l.silentCheckCount >= checkCount && l.readCount.Load() == l.checkedAtReadCount
}

// CheckLiveness makes an idle connection prove that it works, as a message would.
func (c *Channel) CheckLiveness() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current != nil && !c.current.liveness.isArmed {
		// A related connection has already been silent for a check, so an overdue one need not wait for its own.
		if c.current.expectDataLocked(); c.current.liveness.silentCheckCount == 0 && c.current.liveness.wouldBeOverdue() {
			c.current.handleSilenceLocked()
		}
	}
}

// expectDataLocked starts the checks after a message, unless they are running.
func (c *clientConnection) expectDataLocked() {
	l := &c.liveness
	l.sentAtReadCount, l.hasSentSinceCheck = l.readCount.Load(), true
	if l.isArmed {
		return
	}
	if l.isArmed = true; l.checkedAtReadCount != l.sentAtReadCount {
		l.resetSilence(l.sentAtReadCount)
	}
	if c.channel.options.CountsIdleTime {
		l.idleCheckCount = int(min(time.Since(l.checkedAt)/livenessInterval, checksUntilDial))
	}
	if l.timer == nil {
		l.timer = time.AfterFunc(livenessInterval, c.checkLiveness)
	} else {
		l.timer.Reset(livenessInterval)
	}
}

func (c *clientConnection) checkLiveness() {
	c.channel.mutex.Lock()
	defer c.channel.mutex.Unlock()
	l := &c.liveness
	// After its finish is acknowledged, a client has no way to ask for data.
	if _, isOpen := c.channel.connections[c]; !isOpen || c.finishAcknowledged {
		return
	}
	readCount, isCurrent := l.readCount.Load(), c.channel.current == c
	if readCount != l.checkedAtReadCount {
		l.resetSilence(readCount)
		l.isArmed = !isCurrent || l.promptCallCount > 0 || l.sentAtReadCount == readCount
	} else {
		c.handleSilenceLocked()
		// Nobody needs further dials to a silent peer until the next message.
		l.isArmed = !isCurrent || l.promptCallCount > 0 || l.hasSentSinceCheck || l.silentCheckCount < checksUntilDial
	}
	if l.hasSentSinceCheck, l.checkedAt = false, time.Now(); l.isArmed {
		l.timer.Reset(livenessInterval)
	}
}

func (c *clientConnection) handleSilenceLocked() {
	l, current := &c.liveness, c.channel.current
	previousBytes := l.writtenBytes
	writtenBytes, endOffset := c.output.getOffsets()
	switch l.writtenBytes = writtenBytes; {
	case l.silentCheckCount == 0:
		l.silentCheckCount, l.pingOffset = 1, endOffset
		// On a draining connection, the finish stands for the ping.
		if current == c {
			c.enqueuePingLocked()
			go c.output.flush()
		}
		if onSilence := c.channel.options.OnSilence; onSilence != nil && l.promptCallCount > 0 && l.wouldBeOverdue() {
			go onSilence()
		}
	case writtenBytes < l.pingOffset && writtenBytes > previousBytes:
		// The peer is taking the backlog that precedes the ping.
	case current == c:
		l.silentCheckCount++
		if onSilence := c.channel.options.OnSilence; onSilence != nil && l.silentCheckCount <= checksUntilDial {
			go onSilence()
		}
		if l.isOverdue() {
			_ = c.channel.startDialLocked() // During a backoff, the next check tries again.
		}
	case !l.isOverdue():
		l.silentCheckCount++
	case current != nil:
		if l.replacedCheckCount++; l.replacedCheckCount >= checksUntilClose+int(dialTimeFactor*current.liveness.dialTime/livenessInterval) {
			c.closeInBackground(ErrFlowDropped)
		}
	case l.promptCallCount > 0 || c.holdsBarrier:
		_ = c.channel.startDialLocked()
	}
}

func (c *clientConnection) enqueuePingLocked() {
	c.liveness.hasPinged = true
	// A connection that cannot take it is closed.
	_ = c.output.enqueue(&message{header: header{kind: kindRequest, method: pingMethod, callID: pingCallID}})
}

// readProgress is a server's side of the checks. Only the connection's reader uses it.
type readProgress struct {
	// isReported is true once a ping or a one-way message has shown that the client accepts the answer to a ping.
	isReported bool
	checkedAt  time.Time
	// endOffset is that of the output at checkedAt.
	endOffset int64
}

// reportReadProgress answers in advance while the server reads and has nothing to write. On a slow link the client's ping
// waits behind data in socket buffers and queues, whose progress the client cannot see, and a new connection overtakes it.
func (c *serverConnection) reportReadProgress() error {
	progress := &c.readProgress
	if !progress.isReported || c.receivedAt.Sub(progress.checkedAt) < livenessInterval {
		return nil
	}
	var err error
	if _, endOffset := c.output.getOffsets(); endOffset == progress.endOffset {
		err = c.output.send(&message{header: header{kind: kindResponse, callID: pingCallID}})
	}
	progress.checkedAt = c.receivedAt
	_, progress.endOffset = c.output.getOffsets()
	return err
}

// getOffsets returns the bytes written so far, and what they will be after the present backlog.
func (o *output) getOffsets() (writtenBytes, endOffset int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.writtenBytes, o.writtenBytes + o.backlogBytes.Load()
}
