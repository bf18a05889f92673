package resp

import (
	"errors"
	"net"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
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

// A session is one connection. Only its own goroutine uses it.
type session struct {
	server     *Server
	connection net.Conn
	input      input
	reader     reader
	writer     writer
	pipeline   pipeline
	// requestAccount and responseAccount are the connection's shares of the server's pools.
	requestAccount, responseAccount quota.Account
	// machine runs the commands that have no key.
	machine rediscmd.Machine

	// workspace and its sessionBuffers are nil while the session waits for input.
	workspace *workspace
	*sessionBuffers
	// latestSegment is nil until the connection has named an action.
	latestSegment *segment
	sequences     sequenceTable
	continuation  continuation
	timing        inputTiming
	// emitReply is bound once, since a method value per batch would allocate.
	emitReply func(*call) error
	// err ends the session once the current command is handled.
	err error

	id              int64
	connectedAt     time.Time
	isAuthenticated bool
	// isProtected exempts the connection from eviction at the limit of connections.
	isProtected bool
	settings    settings
	// refusedStates are those that the client has tried to set without success.
	refusedStates stateSet
	// transaction is nil outside MULTI.
	transaction *transaction
	watched     watchSet
}

// settings is what RESET returns to the default.
type settings struct {
	protocolVersion                   int
	name, libraryName, libraryVersion string
	// resemblesGoRedis is set by a HELLO in lower case, which go-redis 9 sends even if it does not name itself.
	resemblesGoRedis bool
	// declaredTimeout has the meaning of Options.ClientTimeout.
	declaredTimeout    time.Duration
	crossPartitionMode CrossPartitionMode
	// ordersByPartition is pipeline.ordersByPartition for an action that does not set it, and outside actions.
	ordersByPartition bool
}

func newSession(server *Server, connection net.Conn) *session {
	options := &server.options
	s := &session{server: server, connection: connection, id: server.stats.connectionCount.Add(1), connectedAt: time.Now()}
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

func (s *session) newRequestCharge() quota.Charge {
	return quota.Charge{Pool: s.server.options.RequestPool, Peer: &s.requestAccount}
}

func (s *session) newResponseCharge() quota.Charge {
	return quota.Charge{Pool: s.server.options.ResponsePool, Peer: &s.responseAccount}
}

func (s *session) resetSettings() {
	s.settings = settings{protocolVersion: 2, crossPartitionMode: s.server.options.CrossPartitionMode}
	s.settings.declaredTimeout = s.server.options.ClientTimeout
	s.updateClientTimeout()
	s.setAuthenticated(s.server.options.CheckPassword == nil)
	s.endTransaction()
	s.watched.clearWatches()
	s.refusedStates, s.settings.ordersByPartition = 0, s.server.options.OrdersByPartition
	s.enterScope(actionScope{}, s.settings.ordersByPartition)
}

func (s *session) setAuthenticated(isAuthenticated bool) {
	s.isAuthenticated, s.reader.limits = isAuthenticated, unauthenticatedLimits
	s.input.allowsReadAhead.Store(isAuthenticated)
	if isAuthenticated {
		s.reader.limits = authenticatedLimits
		s.writer.hasAuthenticated.Store(true)
		connlimit.MarkAuthenticated(s.connection)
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

// reply answers the current command with RESP3 bytes that do not change afterwards.
func (s *session) reply(encoded []byte) {
	if len(s.pending) == 0 {
		s.fail(s.appendOutput(encoded))
		return
	}
	s.pending = append(s.pending, call{reply: encoded})
	if len(encoded) > maxPendingReplyBytes {
		s.flushPending()
	}
}

func (s *session) replyError(format string, arguments ...any) {
	s.reply(resp3.EncodeError(format, arguments...))
}

func (s *session) fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// flushPending executes the pending calls, after every segment, and appends their replies to the output.
func (s *session) flushPending() {
	if err := s.latestSegment.waitUntilDone(); err != nil {
		s.fail(err)
	} else if len(s.pending) > 0 {
		s.fail(s.pipeline.execute(s.pending, !s.pipeline.ordersByPartition, s.emitReply))
	}
	s.resetPending()
}

func (s *session) appendOutput(reply []byte) error {
	return s.getReplyStream().appendReply(reply)
}

func (s *session) sendOutput() {
	if len(s.output) > 0 {
		s.fail(s.getReplyStream().flush())
	}
}

// trySendOutput is pipeline.sendReplies.
func (s *session) trySendOutput() bool {
	isSent, err := s.getReplyStream().tryFlush()
	s.fail(err)
	return isSent
}
