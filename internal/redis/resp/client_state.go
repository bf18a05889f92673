package resp

import (
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
)

// A clientState interprets a connection's commands. It keeps what they set, and passes their calls and replies to its sequencer.
type clientState struct {
	sequencer
	// machine runs the commands that have no key.
	machine rediscmd.Machine
	// setInputLimits adapts the session's input to isAuthenticated.
	setInputLimits func()

	id              int64
	connectedAt     time.Time
	isAuthenticated bool
	settings        settings
	// refusedStates are those that the client has tried to set without success.
	refusedStates stateSet
	// transaction is nil outside MULTI.
	transaction *transaction
	watched     watchSet
}

// settings is what RESET returns to the default.
type settings struct {
	name, libraryName, libraryVersion string
	// resemblesGoRedis is set by a HELLO in lower case, which go-redis 9 sends even if it does not name itself.
	resemblesGoRedis bool
	// declaredTimeout has the meaning of Options.ClientTimeout.
	declaredTimeout    time.Duration
	crossPartitionMode CrossPartitionMode
	// ordersByPartition is pipeline.ordersByPartition for an action that does not set it, and outside actions.
	ordersByPartition bool
}

func (s *clientState) resetSettings() {
	s.protocolVersion, s.settings = 2, settings{crossPartitionMode: s.server.options.CrossPartitionMode}
	s.settings.declaredTimeout = s.server.options.ClientTimeout
	s.updateClientTimeout()
	s.setAuthenticated(s.server.options.CheckPassword == nil)
	s.endTransaction()
	s.watched.clearWatches()
	s.refusedStates, s.settings.ordersByPartition = 0, s.server.options.OrdersByPartition
	s.enterScope(actionScope{}, s.settings.ordersByPartition)
}

func (s *clientState) setAuthenticated(isAuthenticated bool) {
	s.isAuthenticated = isAuthenticated
	s.setInputLimits()
	if isAuthenticated {
		s.writer.hasAuthenticated.Store(true)
		connlimit.MarkAuthenticated(s.connection)
	}
}
