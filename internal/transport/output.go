package transport

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// inlineWriteGap separates sparse writes from bursts. A frame on a connection that has been idle
	// this long is written by its sender, which saves a goroutine wake-up. Within a burst a writer
	// goroutine takes over, so that the rest of the burst shares one system call.
	inlineWriteGap = 20 * time.Microsecond
	// maxBatchWriteCount bounds the buffers that an event loop writes to one connection after a batch.
	maxBatchWriteCount = 4
	// A peer is disconnected if it reads less than one frameBuffer in stallTimeout, while more than
	// stallBacklogBytes wait for it.
	stallTimeout      = 10 * time.Second
	stallBacklogBytes = 1 << 20
)

// output is the write side of a connection.
//
// Small messages are marshaled directly into the tail of queue. Large ones wait in bulk, and each
// write round moves one fragment to the tail of queue, so a small frame waits for one fragment at
// most. The goroutine that sets writing is the only writer until it clears it; an idle connection
// has no writer goroutine.
type output struct {
	socket       *socket
	detectStalls bool
	createdAt    time.Time
	loops        *eventloop.Group
	flushTask    eventloop.Task
	// backlogBytes counts queue, bulk and the round being written. It changes under mutex.
	backlogBytes atomic.Int64
	// unreserved is that of the server, or nil. blockedBytes is this output's part of it: unreservedBytes while
	// isBlocked, and otherwise 0. It changes under mutex.
	unreserved   *unreservedBacklog
	blockedBytes atomic.Int64

	mutex          sync.Mutex
	backlogChanged sync.Cond
	queue          []*frameBuffer
	bulk           []bulkMessage
	// bulkOffset is how much of bulk[0] has moved to queue.
	bulkOffset      int
	bulkOneWayCount int
	writing         bool
	lastWriteAt     time.Duration
	stallTimer      *time.Timer
	progressed      bool
	// charge is backlogBytes plus bulkOffset, because a bulk message stays in memory until its last
	// fragment, less the messages that have a charge of their own.
	charge                    quota.Charge
	writtenBytes, markedBytes int64
	unreservedBytes           int64
	// isBlocked means that the writer waits for the peer.
	isBlocked bool
	// closeCause is non-nil once the connection is closed.
	closeCause error

	// round is the buffers being written, and copiedMessages the memory of the bulk messages that end in
	// them. Only the writer uses both.
	round          []*frameBuffer
	copiedMessages wire.Arena
}

// A bulkMessage has a charge if it has a tenant, since one connection can carry the responses of many.
type bulkMessage struct {
	message
	charge quota.Charge
}

// newOutput takes the pool and the peer of its backlog from the empty charge.
func newOutput(socket *socket, detectStalls bool, charge quota.Charge) *output {
	o := &output{socket: socket, detectStalls: detectStalls, createdAt: time.Now(), lastWriteAt: -inlineWriteGap, charge: charge}
	o.backlogChanged.L, o.flushTask.Run = &o.mutex, func() { o.startWriting(true) }
	return o
}

func (o *output) addBacklogLocked(deltaBytes int) {
	o.charge.Add(deltaBytes)
	o.backlogBytes.Add(int64(deltaBytes))
}

// enqueuePreface must precede every other use of the output. Nothing is written until resumeWriting.
func (o *output) enqueuePreface(p preface) {
	o.writing = true
	buffer := acquireBuffer(prefaceBytes)
	buffer.size = copy(buffer.bytes, p.encode())
	o.queue = append(o.queue, buffer)
	o.addBacklogLocked(prefaceBytes)
}

func (o *output) resumeWriting() {
	o.mutex.Lock()
	o.writing = false
	o.mutex.Unlock()
	o.flush()
}

// send is enqueue followed by flush.
func (o *output) send(m *message) error {
	err := o.enqueue(m)
	o.flush()
	return err
}

// enqueue copies m to the backlog without I/O. The caller must call flush afterwards.
func (o *output) enqueue(m *message) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.closeCause != nil {
		return o.closeCause
	}
	var err error
	if o.requiresBulkLocked(m) {
		err = o.appendBulkLocked(m)
	} else {
		err = o.appendFrameLocked(m, 0)
	}
	if err != nil {
		return err
	}
	chargedBytes := headerBytes + m.size
	if m.tenant != nil && m.size > maxFramePayloadBytes {
		chargedBytes = headerBytes
	} else if m.tenant != nil && (o.unreserved != nil || o.charge.Size() > largeBufferBytes) {
		// Small responses share buffers, so a backlog of them counts for the tenant that last added to it.
		// A port for clients has so many connections that short backlogs count too.
		o.charge.SetTenant(m.tenant)
	}
	o.charge.Add(chargedBytes)
	o.addUnreservedLocked(int64(min(max(headerBytes+m.size-m.reservedBytes, 0), maxUnreservedMessageBytes)))
	backlogBytes := o.backlogBytes.Add(int64(headerBytes + m.size))
	if o.detectStalls && backlogBytes > stallBacklogBytes && o.stallTimer == nil {
		o.progressed = false
		o.stallTimer = time.AfterFunc(stallTimeout, o.checkStall)
	}
	return nil
}

func (o *output) requiresBulkLocked(m *message) bool {
	return m.size > maxFramePayloadBytes ||
		m.kind == kindOneWay && o.bulkOneWayCount > 0 ||
		m.kind == kindFinish && len(o.bulk) > 0
}

func (o *output) appendBulkLocked(m *message) error {
	if err := m.encode(); err != nil {
		return err
	}
	queued := bulkMessage{message: *m}
	if m.tenant != nil {
		queued.charge = quota.Charge{Pool: o.charge.Pool, Tenant: m.tenant, Peer: o.charge.Peer}
		queued.charge.Add(m.size)
	}
	o.bulk = append(o.bulk, queued)
	if m.kind == kindOneWay {
		o.bulkOneWayCount++
	}
	return nil
}

func (o *output) appendFrameLocked(m *message, flags uint8) error {
	frameBytes := headerBytes + m.size
	if len(o.queue) == 0 || o.queue[len(o.queue)-1].size+frameBytes > largeBufferBytes {
		o.queue = append(o.queue, acquireBuffer(frameBytes))
	}
	tail := growBuffer(o.queue[len(o.queue)-1], frameBytes)
	o.queue[len(o.queue)-1] = tail
	frame := tail.bytes[tail.size : tail.size+frameBytes]
	appendHeader(frame[:0], m.header, flags, m.size)
	if err := m.marshalTo(frame[headerBytes:]); err != nil {
		return err
	}
	tail.size += frameBytes
	return nil
}

// flush starts writing the backlog, now or at the end of an event loop's batch. It never waits for the peer.
func (o *output) flush() {
	if !o.loops.Defer(&o.flushTask) {
		o.startWriting(false)
	}
}

// startWriting does nothing while a writer is active. isBatchEnd means that no burst of frames follows.
func (o *output) startWriting(isBatchEnd bool) {
	o.mutex.Lock()
	if o.writing || o.closeCause != nil || len(o.queue)+len(o.bulk) == 0 {
		o.mutex.Unlock()
		return
	}
	o.writing = true
	inlineCount := 0
	switch {
	case !o.socket.supportsTryWrite():
	case isBatchEnd:
		inlineCount = maxBatchWriteCount
	case len(o.queue) == 1 && time.Since(o.createdAt)-o.lastWriteAt >= inlineWriteGap:
		inlineCount = 1
	}
	for ; o.writing && inlineCount > 0 && len(o.bulk) == 0; inlineCount-- {
		buffer := o.queue[0]
		o.queue = slices.Delete(o.queue, 0, 1)
		o.mutex.Unlock()
		if written, isComplete := o.socket.tryWrite(buffer.bytes[:buffer.size]); !isComplete {
			go func() {
				o.finishWrite(buffer, o.writeBlocking(buffer.bytes[written:buffer.size]))
				o.runWriter()
			}()
			return
		}
		o.mutex.Lock()
		o.completeBufferLocked(buffer)
		o.continueWritingLocked()
	}
	needsWriter := o.writing
	o.mutex.Unlock()
	if needsWriter {
		go o.runWriter()
	}
}

func (o *output) runWriter() {
	// A new goroutine runs next on its creator's processor, ahead of the other senders of the burst.
	// Yielding once lets them add their frames to the first round.
	runtime.Gosched()
	for o.beginRound() {
		for index, buffer := range o.round {
			o.finishWrite(buffer, o.writeAll(buffer.bytes[:buffer.size]))
			o.round[index] = nil
		}
		o.copiedMessages.Release()
	}
}

// writeAll is writeBlocking, but tries the raw system call first. An ordinary one wakes the runtime's monitor
// thread, which then polls every 20 µs.
func (o *output) writeAll(data []byte) error {
	if !o.socket.supportsTryWrite() {
		return o.writeBlocking(data)
	}
	consumedBytes, isComplete := o.socket.tryWrite(data)
	if isComplete {
		return nil
	}
	return o.writeBlocking(data[consumedBytes:])
}

// writeBlocking writes what the socket has not taken at once. finishWrite must follow.
func (o *output) writeBlocking(data []byte) error {
	o.mutex.Lock()
	o.isBlocked = true
	o.addUnreservedLocked(0)
	o.mutex.Unlock()
	return o.socket.write(data)
}

// beginRound moves everything that is waiting to round, or ends the writer's turn.
func (o *output) beginRound() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.continueWritingLocked() {
		return false
	}
	for movedBytes := 0; len(o.bulk) > 0 && movedBytes < maxFramePayloadBytes; {
		movedBytes += o.moveBulkFrameLocked()
	}
	o.round, o.queue = o.queue, o.round[:0]
	return true
}

func (o *output) continueWritingLocked() bool {
	o.writing = o.closeCause == nil && len(o.queue)+len(o.bulk) > 0
	if !o.writing {
		o.lastWriteAt = time.Since(o.createdAt)
	}
	return o.writing
}

// moveBulkFrameLocked moves the next frame of bulk[0] to queue and returns the frame's size.
func (o *output) moveBulkFrameLocked() int {
	if o.bulkOffset == 0 && o.bulk[0].tenant != nil {
		o.promoteLightestTenantLocked()
	}
	source := &o.bulk[0]
	end := min(o.bulkOffset+maxFramePayloadBytes, source.size)
	frame := message{header: source.header, size: end - o.bulkOffset, encoded: source.encoded[o.bulkOffset:end]}
	var flags uint8
	if source.size > maxFramePayloadBytes {
		flags = flagFragment
		if end == source.size {
			flags |= flagLastFragment
		}
	}
	_ = o.appendFrameLocked(&frame, flags) // Copying an encoded message cannot fail.
	if o.bulkOffset > 0 {
		o.addBacklogLocked(headerBytes) // enqueue counted only the first header.
	}
	o.charge.Add(frame.size)
	if o.bulkOffset = end; end == source.size {
		o.charge.Add(source.charge.Size() - source.size)
		source.charge.Release()
		o.copiedMessages.Adopt(source.arena)
		if source.kind == kindOneWay {
			o.bulkOneWayCount--
		}
		o.bulk[0], o.bulk, o.bulkOffset = bulkMessage{}, o.bulk[1:], 0
	}
	return headerBytes + frame.size
}

// promoteLightestTenantLocked moves the oldest response of the tenant that holds the least to the front of
// bulk, so that it does not wait for another tenant's backlog.
func (o *output) promoteLightestTenantLocked() {
	lightest := 0
	for index := range o.bulk {
		if tenant, lightestTenant := o.bulk[index].tenant, o.bulk[lightest].tenant; tenant != lightestTenant && tenant.Used() < lightestTenant.Used() {
			lightest = index
		}
	}
	promoted := o.bulk[lightest]
	copy(o.bulk[1:], o.bulk[:lightest])
	o.bulk[0] = promoted
}

func (o *output) finishWrite(buffer *frameBuffer, err error) {
	if err != nil {
		o.close(err)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.completeBufferLocked(buffer)
}

func (o *output) completeBufferLocked(buffer *frameBuffer) {
	o.addBacklogLocked(-buffer.size)
	o.isBlocked = false
	o.addUnreservedLocked(-int64(buffer.size))
	o.writtenBytes += int64(buffer.size)
	o.progressed = true
	o.backlogChanged.Signal()
	releaseBuffer(buffer)
}

func (o *output) checkStall() {
	o.mutex.Lock()
	stalled := false
	switch {
	case o.closeCause != nil || o.backlogBytes.Load() <= stallBacklogBytes:
		o.stallTimer = nil
	case o.progressed:
		o.progressed = false
		o.stallTimer.Reset(stallTimeout)
	default:
		stalled = true
	}
	o.mutex.Unlock()
	if stalled {
		o.close(errWriteStalled)
	}
}

// waitForBacklog blocks a server connection's reader while a backlog that no handler has reserved makes
// the connection heavy.
func (o *output) waitForBacklog() (hasWaited bool, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isHeavyLocked() {
		return false, o.closeCause
	}
	// Leaving the loop flushes this output too.
	o.mutex.Unlock()
	o.socket.prepareToBlock()
	o.mutex.Lock()
	for o.isHeavyLocked() {
		o.backlogChanged.Wait()
	}
	return true, o.closeCause
}

func (o *output) isHeavyLocked() bool {
	return o.closeCause == nil && o.charge.Size() > quota.MaxSmallBytes && o.charge.Pool.IsHeavy(o.charge.Tenant, o.charge.Peer)
}

// isBacklogFull reports whether the backlog that no handler has reserved is the size of the whole pool.
func (o *output) isBacklogFull() bool {
	if o.backlogBytes.Load() <= quota.MaxSmallBytes {
		return false
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.closeCause == nil && int64(o.charge.Size()) >= o.charge.Pool.Limit()
}

// close closes the socket, which ends the connection's reader, and returns the first cause given.
func (o *output) close(cause error) error {
	o.mutex.Lock()
	if o.closeCause != nil {
		defer o.mutex.Unlock()
		return o.closeCause
	}
	o.closeCause = cause
	o.addUnreservedLocked(-o.unreservedBytes)
	if o.stallTimer != nil {
		o.stallTimer.Stop()
	}
	o.backlogChanged.Signal()
	o.mutex.Unlock()
	_ = o.socket.conn.Close()
	return cause
}

// discardBacklog frees the backlog of a closed output. A client passes unsentCallIDs, to collect the
// calls whose last byte was never passed to the socket.
func (o *output) discardBacklog(unsentCallIDs map[uint64]bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if unsentCallIDs != nil {
		for _, buffer := range o.queue {
			for frames := buffer.bytes[:buffer.size]; len(frames) > 0; {
				frame, _, payloadBytes := parseHeader(frames)
				unsentCallIDs[frame.callID] = true
				frames = frames[headerBytes+payloadBytes:]
			}
		}
		for _, m := range o.bulk {
			unsentCallIDs[m.callID] = true
		}
	}
	for index := range o.bulk {
		o.bulk[index].charge.Release()
	}
	o.queue, o.bulk = nil, nil
	o.charge.Release()
	o.charge.Pool = nil // A write in progress must not change the charge again.
}
