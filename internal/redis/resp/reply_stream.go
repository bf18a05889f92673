package resp

import (
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
)

// A replyStream buffers the replies of a session or a segment, and writes them after those of previous.
type replyStream struct {
	writer          *writer
	output          *[]byte
	protocolVersion int
	previous        *segment
}

func (s *sequencer) getReplyStream() replyStream {
	return replyStream{&s.writer, &s.output, s.protocolVersion, s.latestSegment}
}

// appendReply takes RESP3.
func (r replyStream) appendReply(reply []byte) error {
	if r.protocolVersion == 3 {
		reply = convertNullArrays(reply)
	}
	isUnchanged := r.protocolVersion == 3 || reply[0] == rediscmd.TypeBulk
	if isUnchanged && len(reply) >= maxOutputBytes {
		if err := r.flush(); err != nil {
			return err
		}
		return r.writer.write(reply)
	}
	if !isUnchanged {
		*r.output = appendAsRESP2(*r.output, reply)
	} else {
		*r.output = append(*r.output, reply...)
	}
	if size := len(*r.output); size < maxOutputBytes && (size < maxUnauthenticatedBytes || r.writer.hasAuthenticated.Load()) {
		return nil
	}
	return r.flush()
}

// tryFlush is flush, unless there is no output or it must wait for the replies of previous.
func (r replyStream) tryFlush() (isFlushed bool, err error) {
	if len(*r.output) == 0 || !r.previous.isDone() {
		return false, nil
	}
	return true, r.flush()
}

func (r replyStream) flush() error {
	err := r.previous.waitUntilDone()
	if err == nil {
		err = r.writer.write(*r.output)
	}
	if *r.output = (*r.output)[:0]; cap(*r.output) > maxRetainedBytes {
		*r.output = nil
	}
	return err
}
