package scriptrun

import (
	"bytes"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/kiwave/kvgate/internal/monotonic"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// After maxDeclineCount consecutive declines, or a cluster's rejection of the call, a script stays in the sidecar for localInterval.
	maxDeclineCount = 3
	localInterval   = time.Second
)

// A Placement decides whether a sidecar sends a script to its shard's leader, where the scripts of all sidecars share one
// queue. The decision affects only speed. It is safe for concurrent use.
type Placement struct {
	// isCandidate is not set for a script that only reads, which conflicts with nothing and needs no log entry in the sidecar.
	isCandidate  bool
	declineCount atomic.Int32
	// hasSucceeded is set if the latest leader to answer has run the script.
	hasSucceeded atomic.Bool
	// localUntil is from monotonic.ConvertToNanos.
	localUntil atomic.Int64
}

// namesWriteCommand reports whether a word of source is the name of a write command.
func namesWriteCommand(source []byte) bool {
	for word := range bytes.FieldsFuncSeq(bytes.ToLower(source), func(character rune) bool { return !unicode.IsLetter(character) }) {
		if command := rediscmd.FindCommand(word); command != nil && command.IsWrite() {
			return true
		}
	}
	return false
}

// EncodeCall returns the program that runs the request on a leader, or nil if the sidecar must run it.
func (r *Request) EncodeCall(now time.Time) []byte {
	if !r.isCandidate() || r.Scripts[0].Placement.isLocal(now) {
		return nil
	}
	return r.EncodeProgram(wire.RedisWrites)
}

// IsPreparable reports whether the request may have an intent. A leader cannot decline it then, so it must have been cheap the last time.
func (r *Request) IsPreparable() bool {
	return r.isCandidate() && r.Scripts[0].Placement.hasSucceeded.Load()
}

// EncodeProgram is EncodeCall for a request for which IsPreparable has been true.
func (r *Request) EncodeProgram(flags wire.RedisFlags) []byte {
	program := rediscmd.AppendProgramHeader(nil, flags)
	return append(rediscmd.AppendCommand(program, [][]byte{[]byte(wire.RedisScriptEnvelope), r.Scripts[0].Source}), r.Commands...)
}

func (r *Request) isCandidate() bool {
	return !r.IsTransaction && r.Scripts[0].Placement.isCandidate && isLeaderCommand(r.Commands)
}

func (p *Placement) isLocal(now time.Time) bool {
	return p.declineCount.Load() >= maxDeclineCount && monotonic.ConvertToNanos(now) < p.localUntil.Load()
}

// RecordResult takes the result of a program from EncodeCall, and reports whether the sidecar must now run the script.
// A storage node that cannot run scripts yet rejects the program as invalid.
func (p *Placement) RecordResult(now time.Time, result *wire.Result) (isDeclined bool) {
	switch result.Code {
	case wire.CodeOK:
		p.declineCount.Store(0)
		p.hasSucceeded.Store(true)
		return false
	case wire.CodeInvalidArgument:
		p.declineCount.Store(maxDeclineCount)
	case wire.CodeConditionFailed:
		p.declineCount.Store(min(p.declineCount.Load()+1, maxDeclineCount))
	default:
		return false
	}
	p.hasSucceeded.Store(false)
	p.localUntil.Store(monotonic.ConvertToNanos(now.Add(localInterval)))
	return true
}
