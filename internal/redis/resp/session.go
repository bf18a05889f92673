package resp

import (
	"errors"
	"net"
	"time"
)

const (
	// maxPendingCalls is the number of parsed commands at which a session executes them.
	maxPendingCalls = 1024
	// maxPendingReplyBytes is the size past which a reply does not wait among the pending calls.
	maxPendingReplyBytes = 1 << 10
	// maxOutputBytes is the size at which a session sends its replies although more will follow.
	maxOutputBytes = 64 << 10
	// maxRetainedBytes bounds each buffer that a session keeps between commands.
	maxRetainedBytes = 128 << 10
)

var (
	errQuit            = errors.New("the client sent QUIT")
	errPasswordRemoved = errors.New("the client's password has been removed")
	// errHTTPRequest stops a web page from running commands through the body of a request to this port.
	errHTTPRequest = errors.New("the client speaks HTTP")
)

// A session is one connection. It reads the commands and passes them to its clientState. Only its own goroutine uses it.
type session struct {
	clientState
	input  input
	reader reader
	timing inputTiming
	// isProtected exempts the connection from eviction at the limit of connections.
	isProtected bool
}

func newSession(server *Server, connection net.Conn) *session {
	options := &server.options
	s := &session{}
	s.server, s.connection, s.id, s.connectedAt = server, connection, server.stats.connectionCount.Add(1), time.Now()
	s.setInputLimits = s.updateInputLimits
	s.input.server, s.input.connection, s.input.writer, s.input.charge = server, connection, &s.writer, s.newRequestCharge()
	s.reader.source, s.reader.charge, s.writer.input = &s.input, s.newRequestCharge(), &s.input
	s.writer.connection, s.writer.stallTimeout, s.writer.charge = connection, options.StallTimeout, s.newResponseCharge()
	s.writer.abortConnection = s.abortConnection
	s.writer.drained.L = &s.writer.mutex
	s.writer.immediate, _ = connection.(immediateWriter)
	s.writer.socket, _ = unwrapTLS(connection).(activityRecorder)
	s.pipeline = pipeline{server: server, shedder: newShedder(server, connection), sendReplies: s.trySendOutput, writer: &s.writer, heldCharge: s.newResponseCharge()}
	s.pipeline.checkBacklog = s.checkBacklog
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String()) // Addresses without a port count as one host.
	s.pipeline.resends = server.resends.NewTracker(s.connectedAt, host, findSocket(connection))
	s.pipeline.refusals = newRefusalView(&s.continuation.latestInputNumber)
	s.pipeline.unresolved = &unresolvedSet{memory: &unresolvedMemory{serverBytes: &server.unresolvedBytes}}
	s.emitReply = func(finished *call) error { return s.appendOutput(finished.reply) }
	s.resetSettings()
	return s
}

func (s *session) updateInputLimits() {
	s.reader.limits = unauthenticatedLimits
	s.input.allowsReadAhead.Store(s.isAuthenticated)
	if s.isAuthenticated {
		s.reader.limits = authenticatedLimits
	}
}

// serve returns the reason for which the session ends.
func (s *session) serve() error {
	for {
		wasLong := s.reader.isLong()
		if err := s.readInput(); err != nil {
			return err
		}
		s.startInput(wasLong)
		// Clients reconnect after a closed connection, but not after NOAUTH.
		if s.isAuthenticated && s.pipeline.shedder.isPasswordRemoved() {
			return errPasswordRemoved
		}
		if err := s.answerInput(); err != nil {
			return err
		}
	}
}

// answerInput executes every complete command in the reader and sends the replies.
func (s *session) answerInput() error {
	s.acquireWorkspace()
	defer s.releaseWorkspace()
	parseErr := s.handleInput()
	shape := s.reader.describeInput()
	s.timing.recordCommands(shape, len(s.pending))
	s.protectIfAuthenticated()
	s.submitPending()
	s.finishInput(shape)
	s.submitOutput()
	return errors.Join(s.err, parseErr)
}

func (s *session) protectIfAuthenticated() {
	if !s.isProtected && s.isAuthenticated {
		s.isProtected = s.server.limiter.Protect(s.connection, 0)
	}
}

// handleInput handles every complete command in the reader.
func (s *session) handleInput() error {
	commandCount := int64(0)
	defer func() { s.server.stats.commandCount.Add(commandCount) }()
	for ; s.err == nil; commandCount++ {
		arguments, err := s.reader.parseCommand()
		if arguments == nil {
			return err
		}
		switch s.protectIfAuthenticated(); {
		case err != nil && !s.pipeline.resends.IsRefusing():
			s.rejectSkipped(arguments, err)
		case !s.refuseIfResent(arguments):
			s.dispatch(arguments)
		}
		if len(s.pending) >= maxPendingCalls {
			s.flushPending()
		}
		s.pipeline.heldCharge.Release()
		if err := s.waitForClient(); err != nil {
			return err
		}
	}
	return nil
}
