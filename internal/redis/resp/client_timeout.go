package resp

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// NoClientTimeout is the Options.ClientTimeout of clients that wait for any time.
const NoClientTimeout time.Duration = -1

// Round trips start within startPercent of a client's timeout and end within endPercent. The difference keeps the last
// write from an unknown outcome, and the remainder is for refusing the rest of the pipeline.
const (
	startPercent = 60
	endPercent   = 80
)

var clientDeadlineRefusal = wire.NewRefusal(wire.CodeUnavailable, quota.RetryAfter, "the command would outlast the client's timeout")

// A clientTimeout is the time after which a client sends its whole pipeline again, including the writes that have
// applied. The zero value is none.
type clientTimeout struct {
	duration time.Duration
	// isPerRead is set if each received reply restarts the client's timer.
	isPerRead bool
}

// findLibraryTimeout returns the default of a library that resends. See journal/bugs/long-pipeline-outlasts-client-timeout.md.
func findLibraryTimeout(name, version string) clientTimeout {
	isGoRedis := strings.HasPrefix(name, "go-redis")
	switch {
	case isGoRedis && isVersionAtLeast(version, 9, 22):
		return clientTimeout{duration: 5 * time.Second}
	case isGoRedis:
		return clientTimeout{duration: 3 * time.Second}
	case strings.HasPrefix(name, "redis-py") && isVersionAtLeast(version, 8, 0):
		return clientTimeout{duration: 5 * time.Second, isPerRead: true}
	default:
		return clientTimeout{}
	}
}

// isVersionAtLeast is false if version does not start with two numbers.
func isVersionAtLeast(version string, minMajor, minMinor int) bool {
	var major, minor int
	_, err := fmt.Sscanf(version, "%d.%d", &major, &minor)
	return err == nil && (major > minMajor || major == minMajor && minor >= minMinor)
}

// findClientTimeout prefers the connection's own setting, then the server's, and then the library's default.
func (s *settings) findClientTimeout() clientTimeout {
	switch {
	case s.declaredTimeout != 0:
		return clientTimeout{duration: max(s.declaredTimeout, 0)}
	case s.libraryName == "" && s.resemblesGoRedis:
		return findLibraryTimeout("go-redis", "")
	default:
		return findLibraryTimeout(s.libraryName, s.libraryVersion)
	}
}

// mayBeShared is false if the client has declared how long it waits, or its library gives each caller a connection.
func (s *settings) mayBeShared() bool {
	return s.declaredTimeout == 0 && !strings.HasPrefix(s.libraryName, "redis-py") && !strings.HasPrefix(s.libraryName, "go-redis")
}

// computeClientDeadlines returns when the last round trip may start and must end. p.clientTimeout must not be zero.
func (p *pipeline) computeClientDeadlines() (startBy, endBy time.Time) {
	startedAt, timeout := p.arrivedAt, p.clientTimeout.duration
	if p.clientTimeout.isPerRead {
		startedAt = p.silentSince
	}
	return startedAt.Add(timeout / 100 * startPercent), startedAt.Add(timeout / 100 * endPercent)
}

// applyClientTimeout sets the deadline of the next round trip, or returns a refusal if none may start.
func (p *pipeline) applyClientTimeout() *wire.Result {
	p.shedder.deadline = time.Time{}
	// An action's TIMEOUT is the client's own statement of how long it waits.
	if p.clientTimeout.duration == 0 || !p.shedder.scope.deadline.IsZero() {
		return nil
	}
	startBy, endBy := p.computeClientDeadlines()
	if time.Now().After(startBy) {
		return wire.NewRefusal(wire.CodeUnavailable, quota.RetryAfter, fmt.Sprintf("the pipeline would outlast client_timeout=%s, "+
			"after which the client sends all of it again; send the refused commands again, or set KVGATE.CLIENTTIMEOUT", p.clientTimeout.duration))
	}
	p.shedder.deadline = endBy
	return nil
}

// runClientTimeout handles KVGATE.CLIENTTIMEOUT milliseconds, where 0 is none.
func (s *clientState) runClientTimeout(arguments [][]byte) {
	timeoutMs, isInteger := rediscmd.ParseInteger(arguments[1])
	if !isInteger || timeoutMs < 0 || timeoutMs > math.MaxInt32 {
		s.reject(fmt.Sprintf("ERR timeout=%.64q, expected 0 to %d milliseconds", arguments[1], math.MaxInt32))
		return
	}
	s.flushPending()
	s.settings.declaredTimeout = time.Duration(timeoutMs) * time.Millisecond
	if timeoutMs == 0 {
		s.settings.declaredTimeout = NoClientTimeout
	}
	s.updateClientTimeout()
	s.confirmState(stateClientTimeout)
}

// updateClientTimeout follows each change of the settings that findClientTimeout reads.
func (s *clientState) updateClientTimeout() {
	s.pipeline.clientTimeout = s.settings.findClientTimeout()
}
