package resp

import (
	"bytes"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
)

const (
	// redisVersion is the release of Redis whose commands clients may expect of strings and hashes.
	redisVersion       = "7.2.0"
	maxClientNameBytes = 256
	defaultUser        = "default"
)

// runHello handles HELLO [version [AUTH user password] [SETNAME name]].
func (s *clientState) runHello(arguments [][]byte) {
	updated, protocolVersion := s.settings, s.protocolVersion
	if len(arguments) > 1 {
		version, isInteger := rediscmd.ParseInteger(arguments[1])
		if !isInteger {
			s.replyError("ERR Protocol version is not an integer or out of range")
			return
		}
		if version != 2 && version != 3 {
			s.replyError("NOPROTO unsupported protocol version")
			return
		}
		protocolVersion = int(version)
	}
	if failure := s.applyHelloOptions(arguments[min(len(arguments), 2):], &updated); failure != nil {
		s.reply(failure)
		return
	}
	if !s.isAuthenticated {
		s.replyError("NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> AUTH <user> <pass> " +
			"option can be used to authenticate the client and select the RESP protocol version at the same time")
		return
	}
	// Earlier commands are answered in the earlier protocol.
	s.flushPending()
	s.settings, s.protocolVersion = updated, protocolVersion
	s.reply(resp3.EncodeAggregate(rediscmd.TypeMap, "server", "redis", "version", redisVersion, "proto", protocolVersion, "id", int(s.id),
		"mode", "standalone", "role", "master", "modules", resp3.EncodeAggregate(rediscmd.TypeArray)))
}

// applyHelloOptions returns nil or an error reply.
func (s *clientState) applyHelloOptions(options [][]byte, updated *settings) (failure []byte) {
	for len(options) > 0 && failure == nil {
		switch {
		case rediscmd.IsKeyword(options[0], "auth") && len(options) >= 3:
			failure, options = s.authenticate(options[1], options[2]), options[3:]
		case rediscmd.IsKeyword(options[0], "setname") && len(options) >= 2:
			failure, options = setClientAttribute(&updated.name, options[1]), options[2:]
		default:
			failure = resp3.EncodeError("ERR Syntax error in HELLO option '%.64s'", options[0])
		}
	}
	return failure
}

// authenticate returns nil or an error reply. As in Redis, the default user of a server without a
// password takes any.
func (s *clientState) authenticate(user, password []byte) []byte {
	check := s.server.options.CheckPassword
	if isValid := check == nil || check(password); !isValid || string(user) != defaultUser {
		s.server.stats.failedAuthenticationCount.Add(1)
		return resp3.EncodeError("WRONGPASS invalid username-password pair or user is disabled.")
	}
	s.setAuthenticated(true)
	s.refusedStates &^= stateUser
	s.pipeline.shedder.password = bytes.Clone(password)
	return nil
}

func (s *clientState) runAuth(arguments [][]byte) {
	switch {
	case len(arguments) > 3:
		s.replyError(rediscmd.MessageSyntax)
	case len(arguments) == 3:
		s.replyOKUnless(s.authenticate(arguments[1], arguments[2]))
	case s.server.options.CheckPassword == nil:
		// The connection already is the user that the client asks for, so no command depends on this error.
		s.refusedStates &^= stateUser
		s.replyError("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
	default:
		s.replyOKUnless(s.authenticate([]byte(defaultUser), arguments[1]))
	}
}

func (s *sequencer) replyOKUnless(failure []byte) {
	if failure == nil {
		s.reply(okReply)
	} else {
		s.reply(failure)
	}
}

func (s *clientState) runQuit([][]byte) {
	s.reply(okReply)
	s.fail(errQuit)
}

func (s *clientState) runReset([][]byte) {
	s.flushPending()
	s.resetSettings()
	s.connectedAt = time.Now()
	s.reply(rediscmd.AppendStatus(nil, "RESET"))
}

func (s *clientState) runSelect(arguments [][]byte) {
	switch index, isInteger := rediscmd.ParseInteger(arguments[1]); {
	case !isInteger:
		s.replyError(rediscmd.MessageNotInteger)
	case index != 0:
		s.replyError("ERR DB index is out of range")
	default:
		s.confirmState(stateDatabase)
	}
}

func (s *clientState) runClient(arguments [][]byte) {
	matches := func(subcommand string, argumentCount int) bool {
		return len(arguments) == argumentCount && rediscmd.IsKeyword(arguments[1], subcommand)
	}
	switch {
	case matches("id", 2):
		s.reply(rediscmd.AppendInteger(nil, s.id))
	case matches("getname", 2) && s.settings.name == "":
		s.reply(rediscmd.AppendNull(nil))
	case matches("getname", 2):
		s.reply(rediscmd.AppendBulk(nil, s.settings.name))
	case matches("setname", 3):
		s.replyOKUnless(setClientAttribute(&s.settings.name, arguments[2]))
	case matches("setinfo", 4) && rediscmd.IsKeyword(arguments[2], "lib-name"):
		s.replyOKUnless(setClientAttribute(&s.settings.libraryName, arguments[3]))
		s.updateClientTimeout()
	case matches("setinfo", 4) && rediscmd.IsKeyword(arguments[2], "lib-ver"):
		s.replyOKUnless(setClientAttribute(&s.settings.libraryVersion, arguments[3]))
		s.updateClientTimeout()
	case matches("info", 2):
		s.reply(encodeVerbatim(fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 user=%s resp=%d lib-name=%s lib-ver=%s\n",
			s.id, s.connection.RemoteAddr(), s.connection.LocalAddr(), s.settings.name, defaultUser,
			s.protocolVersion, s.settings.libraryName, s.settings.libraryVersion)))
	case matches("tracking", 3) && rediscmd.IsKeyword(arguments[2], "off"):
		s.confirmState(stateTracking)
	case matches("reply", 3):
		s.reply(okReply)
	// kvgate evicts nothing and keeps no access times, so either setting of these holds.
	case matches("no-evict", 3), matches("no-touch", 3):
		s.reply(okReply)
	default:
		s.replyUnknownSubcommand(arguments)
	}
}

func (s *sequencer) replyUnknownSubcommand(arguments [][]byte) {
	s.replyError("ERR unknown subcommand or wrong number of arguments for '%.64s' of '%s'", arguments[1], arguments[0])
}

// setClientAttribute returns nil or an error reply.
func setClientAttribute(attribute *string, value []byte) []byte {
	if len(value) > maxClientNameBytes {
		return resp3.EncodeError("ERR the name is %d bytes, the limit is %d", len(value), maxClientNameBytes)
	}
	if bytes.ContainsFunc(value, func(character rune) bool { return character < '!' || character > '~' }) {
		return resp3.EncodeError("ERR Client names cannot contain spaces, newlines or special characters.")
	}
	*attribute = string(value)
	return nil
}
