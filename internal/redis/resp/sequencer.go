package resp

import (
	"net"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/resp3"
)

// A sequencer executes a connection's calls and writes their replies in command order. It knows no command.
type sequencer struct {
	server     *Server
	connection net.Conn
	writer     writer
	pipeline   pipeline
	// requestAccount and responseAccount are the connection's shares of the server's pools.
	requestAccount, responseAccount quota.Account
	// protocolVersion is that of the replies.
	protocolVersion int

	// workspace and its sessionBuffers are nil while the session waits for input.
	workspace *workspace
	*sessionBuffers
	// latestSegment is nil until the connection has named an action.
	latestSegment *segment
	sequences     sequenceTable
	continuation  continuation
	// emitReply is bound once, since a method value per batch would allocate.
	emitReply func(*call) error
	// err ends the session once the current command is handled.
	err error
}

func (s *sequencer) newRequestCharge() quota.Charge {
	return quota.Charge{Pool: s.server.options.RequestPool, Peer: &s.requestAccount}
}

func (s *sequencer) newResponseCharge() quota.Charge {
	return quota.Charge{Pool: s.server.options.ResponsePool, Peer: &s.responseAccount}
}

// reply answers the current command with RESP3 bytes that do not change afterwards.
func (s *sequencer) reply(encoded []byte) {
	if len(s.pending) == 0 {
		s.fail(s.appendOutput(encoded))
		return
	}
	s.pending = append(s.pending, call{reply: encoded})
	if len(encoded) > maxPendingReplyBytes {
		s.flushPending()
	}
}

func (s *sequencer) replyError(format string, arguments ...any) {
	s.reply(resp3.EncodeError(format, arguments...))
}

func (s *sequencer) fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// flushPending executes the pending calls, after every segment, and appends their replies to the output.
func (s *sequencer) flushPending() {
	if err := s.latestSegment.waitUntilDone(); err != nil {
		s.fail(err)
	} else if len(s.pending) > 0 {
		s.fail(s.pipeline.execute(s.pending, !s.pipeline.ordersByPartition, s.emitReply))
	}
	s.resetPending()
}

func (s *sequencer) appendOutput(reply []byte) error {
	return s.getReplyStream().appendReply(reply)
}

func (s *sequencer) sendOutput() {
	if len(s.output) > 0 {
		s.fail(s.getReplyStream().flush())
	}
}

// trySendOutput is pipeline.sendReplies.
func (s *sequencer) trySendOutput() bool {
	isSent, err := s.getReplyStream().tryFlush()
	s.fail(err)
	return isSent
}
