package resp

import (
	"bytes"
	"errors"
	"slices"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
)

// A stateSet names parts of a connection's state. Clients pipeline the commands that set state, or
// ignore their errors, so after a refusal the commands that depend on that state must fail too.
type stateSet uint16

const (
	stateUser stateSet = 1 << iota
	stateDatabase
	stateTracking
	stateOrdering
	stateAction
	stateClientTimeout
	stateMulti
	// stateOther is set by a command whose effect is not known, and only RESET restores it.
	stateOther
	stateCrossPartition
	stateWatch

	// keyCommandStates are those on which every command with a key depends.
	keyCommandStates = stateUser | stateDatabase | stateTracking | stateOrdering | stateAction | stateClientTimeout | stateMulti | stateOther
)

// refusedStateMessages has the error reply of a command that depends on each state.
var refusedStateMessages = map[stateSet]string{
	stateUser:           "NOAUTH an earlier AUTH of this connection was refused; authenticate as the user 'default'",
	stateDatabase:       "ERR an earlier SELECT of this connection was refused, because kvgate has only database 0; send SELECT 0",
	stateTracking:       "ERR an earlier CLIENT TRACKING of this connection was refused, so a cached reply would never be invalidated; send CLIENT TRACKING OFF",
	stateOrdering:       "ERR an earlier KVGATE.ORDERING of this connection was refused; send it with CONNECTION or PARTITION",
	stateAction:         "ERR an earlier KVGATE.ACTION of this connection was refused, so this command would run outside its action; send a valid one",
	stateClientTimeout:  "ERR an earlier KVGATE.CLIENTTIMEOUT of this connection was refused; send it with a number of milliseconds",
	stateMulti:          "ERR an earlier MULTI of this connection was refused, so this command would run outside its transaction; send DISCARD",
	stateOther:          "ERR an earlier RESET or unknown KVGATE command of this connection was refused; send RESET",
	stateCrossPartition: "ERR an earlier KVGATE.CROSSPARTITION of this connection was refused; send it with ATOMIC, SPLIT or SPLIT-TRANSACTIONS",
}

var errRepliesExpectedOff = errors.New("the client expects commands without replies")

// findRequestedState returns the state that a command tries to change. dispatch marks it as refused,
// and the command's handler removes the mark when it succeeds, so no path to an error can omit it.
func findRequestedState(arguments [][]byte) stateSet {
	switch name := arguments[0]; string(name) {
	case "auth":
		return stateUser
	case "hello":
		// A refusal of the version alone is the protocol's negotiation, after which clients use RESP2.
		if slices.ContainsFunc(arguments[1:], func(argument []byte) bool { return rediscmd.IsKeyword(argument, "auth") }) {
			return stateUser
		}
	case "select":
		if len(arguments) != 2 || string(arguments[1]) != "0" {
			return stateDatabase
		}
	case "client":
		if hasSubcommand(arguments, "tracking") {
			return stateTracking
		}
	case "multi":
		return stateMulti
	case "watch":
		return stateWatch
	case "reset":
		return stateOther
	case "kvgate.action":
		return stateAction
	case "kvgate.clienttimeout":
		return stateClientTimeout
	case "kvgate.ordering":
		return stateOrdering
	case "kvgate.crosspartition":
		return stateCrossPartition
	default:
		if _, isKnown := sessionCommands[string(name)]; !isKnown && bytes.HasPrefix(name, []byte("kvgate.")) {
			return stateOther
		}
	}
	return 0
}

func hasSubcommand(arguments [][]byte, subcommand string) bool {
	return len(arguments) > 1 && rediscmd.IsKeyword(arguments[1], subcommand)
}

// suppressesReplies reports whether the command is a CLIENT REPLY other than ON. Its client would take
// any later reply for that of another command, so the connection cannot continue.
func suppressesReplies(arguments [][]byte) bool {
	return string(arguments[0]) == "client" && hasSubcommand(arguments, "reply") &&
		(len(arguments) != 3 || !rediscmd.IsKeyword(arguments[2], "on"))
}

// checkStates rejects the current command and returns false if one of dependencies was refused.
func (s *clientState) checkStates(dependencies stateSet) bool {
	refused := s.refusedStates & dependencies
	if refused != 0 {
		s.reject(refusedStateMessages[refused&-refused])
	}
	return refused == 0
}

// confirmState answers a command that has set state.
func (s *clientState) confirmState(state stateSet) {
	s.refusedStates &^= state
	s.reply(okReply)
}
