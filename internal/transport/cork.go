package transport

import "sync"

// maxCorkedMessageCount bounds the delay that a read with many messages adds to the first one.
const maxCorkedMessageCount = 16

// A Cork lets the connections of one process share write system calls, without a timer. While a reader
// handles the messages of one read, it holds the cork, and what anyone sends on those connections stays
// queued. Each release writes all of it, so a frame waits at most until the first holder is done.
//
// The zero value is ready for use, and a nil Cork defers nothing.
type Cork struct {
	mutex       sync.Mutex
	holderCount int
	deferred    []*output
}

// deferFlush reports whether a later release will flush target.
func (c *Cork) deferFlush(target *output) bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.holderCount > 0 && !target.isDeferred {
		target.isDeferred, c.deferred = true, append(c.deferred, target)
	}
	return c.holderCount > 0
}

// corkHolder is one reader's hold on a Cork. The reader must release it before it waits for anything.
type corkHolder struct {
	cork *Cork
	// messageCount is the number of messages under the current hold, or 0 if there is none.
	messageCount int
}

// hold precedes the handling of each message.
func (h *corkHolder) hold() {
	if h.cork == nil {
		return
	}
	if h.messageCount == maxCorkedMessageCount {
		h.release()
	}
	if h.messageCount++; h.messageCount == 1 {
		h.cork.mutex.Lock()
		defer h.cork.mutex.Unlock()
		h.cork.holderCount++
	}
}

func (h *corkHolder) release() {
	if h.messageCount == 0 {
		return
	}
	h.messageCount = 0
	c := h.cork
	c.mutex.Lock()
	c.holderCount--
	outputs := append(make([]*output, 0, 16), c.deferred...)
	for _, deferred := range outputs {
		deferred.isDeferred = false
	}
	clear(c.deferred)
	c.deferred = c.deferred[:0]
	c.mutex.Unlock()
	for _, deferred := range outputs {
		deferred.startWriting()
	}
}
