package resp

import (
	"errors"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

var backlogRefusal = wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter,
	"the connection's unread replies and unexecuted commands are at their limits; read replies while sending, or send shorter pipelines")

// waitForClient blocks while the client has too many unread replies.
func (s *session) waitForClient() (parseErr error) {
	err := s.writer.waitForCapacity()
	if errors.Is(err, errClientNotReading) {
		return s.refuseInputUntilClientReads()
	}
	s.fail(err)
	return nil
}

// refuseInputUntilClientReads ends the deadlock with a client that reads nothing until it has sent a pipeline for
// which there is no memory. It counts the commands, and refuses them once the client takes replies.
func (s *session) refuseInputUntilClientReads() (parseErr error) {
	s.flushPending()
	s.sendOutput()
	s.pipeline.refusals.refuseAll(backlogRefusal)
	reply := encodeFailure(backlogRefusal)
	for unansweredCount := 0; s.err == nil; {
		switch hasCapacity := s.writer.hasCapacity(); {
		case hasCapacity && unansweredCount == 0:
			return parseErr
		case hasCapacity:
			s.server.stats.countFailure(backlogRefusal.Code, 1)
			s.reply(reply)
			unansweredCount--
		case parseErr != nil:
			time.Sleep(memoryPollInterval)
		default:
			if arguments, err := s.reader.parseCommand(); arguments != nil {
				s.discardCommand(arguments)
				unansweredCount++
			} else if parseErr = err; err == nil {
				if err := s.readWithin(memoryPollInterval); !isTimeout(err) {
					parseErr = err
				}
			}
		}
	}
	return parseErr
}
