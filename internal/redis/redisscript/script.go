package redisscript

import (
	"bytes"
	"context"
	"crypto/sha1" //nolint:gosec // The Redis protocol names scripts by SHA-1.
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
)

const (
	// MaxSourceBytes bounds the text of a script.
	MaxSourceBytes = 64 << 10
	// MaxAllocatedBytes bounds the sum of a run's allocations, garbage included.
	MaxAllocatedBytes = 32 << 20

	// reservationBytes is the step in which a run reserves memory. Its first step is free.
	reservationBytes = 32 << 10
	// These are approximate sizes, with the spare capacity of tables and the boxes of numbers and strings. An empty entry has the value nil.
	tableBytes, entryBytes, emptyEntryBytes, closureBytes, upvalueBytes = 256, 128, 64, 128, 48
	// scriptBytes covers a Script and its entry in a cache.
	scriptBytes = 1 << 10

	chunkName = "user_script"
)

// ErrMemoryRefused means that Invocation.Reserve has returned false.
var ErrMemoryRefused = errors.New("the memory for scripts is in use")

var errMemoryLimit = fmt.Errorf("it has allocated more than the limit of %d bytes", MaxAllocatedBytes)

// A Script is a compiled script. It is safe for concurrent use.
type Script struct {
	// SHA1 is the digest of the source in lower-case hexadecimal.
	SHA1 string
	// SizeBytes estimates the memory of the script.
	SizeBytes int
	prototype *prototype
}

// ComputeSHA1 returns the name of the script with source.
func ComputeSHA1(source []byte) string {
	digest := sha1.Sum(source) //nolint:gosec // See the import.
	return hex.EncodeToString(digest[:])
}

// Compile returns the script with source, or a syntax or limit error.
func Compile(source []byte) (*Script, error) {
	if len(source) > MaxSourceBytes {
		return nil, fmt.Errorf("the script is %d bytes, expected at most %d", len(source), MaxSourceBytes)
	}
	if bytes.HasPrefix(source, []byte("#!")) {
		return nil, errors.New("kvgate does not support a shebang line")
	}
	adapted, err := adaptSource(source)
	if err != nil {
		return nil, err
	}
	chunk, err := parse.Parse(bytes.NewReader(adapted), chunkName)
	if err != nil {
		return nil, err
	}
	compiled, codeBytes, err := compileChunk(chunk)
	if err != nil {
		return nil, err
	}
	return &Script{SHA1: ComputeSHA1(source), SizeBytes: scriptBytes + len(source) + codeBytes, prototype: compiled}, nil
}

// A Token is a scalar of a RESP3 reply, or the header of an aggregate whose ChildCount values follow.
type Token struct {
	Type       byte
	Content    []byte
	ChildCount int
}

// An Invocation is the input of one run.
type Invocation struct {
	Keys, Arguments [][]byte
	// Call runs a command and returns a function that yields the tokens of its reply. An error ends the run.
	Call func(arguments [][]byte) (readToken func() Token, err error)
	// Reserve reports whether the run may allocate sizeBytes more.
	Reserve func(sizeBytes int) bool
	// TimeLimit excludes the time in Call.
	TimeLimit time.Duration
	// RandomSeed determines the results of math.random.
	RandomSeed uint64
}

// An execution is one run.
type execution struct {
	Invocation
	context context.Context
	cancel  context.CancelCauseFunc
	// timer cancels the run at deadline.
	timer                                        *time.Timer
	deadline                                     time.Time
	allocatedBytes, reservedBytes, maxStackBytes int

	globals, stringMetatable *table
	// stringTable and visibleStringMetatable are nil until the script uses `string` and getmetatable('').
	stringTable, visibleStringMetatable *table
	random                              *rand.Rand
	// stack has the arguments of calls and the values of unfinished expressions. arguments are those of the current builtin.
	stack, arguments []lua.LValue
	calls            []callRecord
	// position is that of the current operation.
	position position
	// raised is nil, except while a Lua error unwinds.
	raised lua.LValue
}

// Run returns the RESP3 reply, which is an error reply if the script has raised an error. If Run itself returns
// an error, the script was interrupted and the caller must discard its writes.
func (s *Script) Run(invocation Invocation) (reply []byte, err error) {
	e := &execution{Invocation: invocation, reservedBytes: reservationBytes, globals: &table{metatable: globalMetatable}, stringMetatable: stringMetatable}
	e.context, e.cancel = context.WithCancelCause(context.Background())
	defer e.cancel(nil)
	e.deadline = time.Now().Add(e.TimeLimit)
	e.timer = time.AfterFunc(invocation.TimeLimit, func() { e.cancel(e.newTimeLimitError()) })
	defer e.timer.Stop()
	defer func() {
		// A defect of the evaluator fails one script, instead of the sidecar.
		if cause := recover(); cause != nil {
			e.cancel(fmt.Errorf("the Lua evaluator has failed: %v", cause))
			reply, err = nil, context.Cause(e.context)
		}
	}()
	e.pushValue(&function{prototype: s.prototype})
	raised := e.callProtected(0)
	if e.checkCancellation(); raised != nil {
		return rediscmd.AppendError(nil, fmt.Sprintf("%.4096s script: %s", describeError(raised), s.SHA1)), nil
	}
	return e.appendReply(nil, e.peekValue(0), 0), nil
}

func (e *execution) newTimeLimitError() error {
	return fmt.Errorf("it has exceeded the time limit of %s", e.TimeLimit)
}

// chargeAllocation must precede an allocation that can be much larger than the values it is made from, and may follow any other.
func (e *execution) chargeAllocation(sizeBytes int) {
	e.checkCancellation()
	if sizeBytes > MaxAllocatedBytes-e.allocatedBytes {
		e.abort(errMemoryLimit)
	}
	if e.allocatedBytes += sizeBytes; e.allocatedBytes > e.reservedBytes {
		stepBytes := max(e.allocatedBytes-e.reservedBytes, reservationBytes)
		if !e.Reserve(stepBytes) {
			e.abort(ErrMemoryRefused)
		}
		e.reservedBytes += stepBytes
	}
}

func (e *execution) writeString(builder *strings.Builder, text string) {
	e.chargeAllocation(len(text))
	builder.WriteString(text)
}

// newSequence returns a table with count elements.
func (e *execution) newSequence(count int, getElement func(index int) lua.LValue) *table {
	e.chargeAllocation(tableBytes + count*entryBytes)
	created := &table{array: make([]lua.LValue, count)}
	for index := range count {
		created.array[index] = getElement(index)
	}
	return created
}

func (e *execution) newString(content []byte) lua.LValue {
	e.chargeAllocation(len(content))
	return lua.LString(content)
}
