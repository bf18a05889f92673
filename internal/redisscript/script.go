package redisscript

import (
	"bytes"
	"context"
	"crypto/sha1" //nolint:gosec // The Redis protocol names scripts by SHA-1.
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"

	"github.com/kiwave/kvgate/internal/rediscmd"
)

const (
	// MaxSourceBytes bounds the text of a script.
	MaxSourceBytes = 64 << 10
	// MaxAllocatedBytes bounds the sum of a run's allocations, garbage included.
	MaxAllocatedBytes = 32 << 20

	maxCallDepth  = 1000
	maxStackSlots = 1 << 15
	// reservationBytes is the step in which a run reserves memory. Its first step is free.
	reservationBytes = 32 << 10
	// These are the approximate sizes in gopher-lua, which preallocates a table's array and map when it first needs them.
	tableBytes, entryBytes, firstEntryBytes, closureBytes = 256, 128, 2048, 1024
	prototypeBytes, codeBytesPerSourceByte                = 16 << 10, 32

	chunkName = "user_script"
)

// ErrMemoryRefused means that Invocation.Reserve has returned false.
var ErrMemoryRefused = errors.New("the memory for scripts is in use")

var errStackOverflow = errors.New("its stack has overflowed")

var errMemoryLimit = fmt.Errorf("it has allocated more than the limit of %d bytes", MaxAllocatedBytes)

func init() {
	// A store at a lower index allocates every slot before it. MaxAllocatedBytes keeps a sequence from reaching this one.
	lua.MaxArrayIndex = MaxAllocatedBytes / entryBytes
	// The table `arg` of a variadic function would be allocated without a charge.
	lua.CompatVarArg = false
}

// A Script is a compiled script. It is safe for concurrent use.
type Script struct {
	// SHA1 is the digest of the source in lower-case hexadecimal.
	SHA1 string
	// SizeBytes estimates the memory of the script.
	SizeBytes int
	prototype *lua.FunctionProto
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
	chunk, err := parse.Parse(bytes.NewReader(source), chunkName)
	if err != nil {
		return nil, err
	}
	chunk, functionCount, err := instrumentChunk(chunk)
	if err != nil {
		return nil, err
	}
	prototype, err := lua.Compile(chunk, chunkName)
	if err != nil {
		return nil, err
	}
	return &Script{SHA1: ComputeSHA1(source), SizeBytes: codeBytesPerSourceByte*len(source) + functionCount*prototypeBytes, prototype: prototype}, nil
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
}

// An execution is one run. It is the context of its Lua state, which checks for cancellation before each instruction.
type execution struct {
	context.Context
	Invocation
	// timer cancels the run at deadline.
	timer                         *time.Timer
	deadline                      time.Time
	cancel                        context.CancelCauseFunc
	state                         *lua.LState
	allocatedBytes, reservedBytes int
	// hasMap has the tables whose map has been charged for.
	hasMap map[*lua.LTable]bool
}

// Run returns the RESP3 reply, which is an error reply if the script has raised an error. If Run itself returns
// an error, the script was interrupted and the caller must discard its writes.
func (s *Script) Run(invocation Invocation) (reply []byte, err error) {
	e := &execution{Invocation: invocation, reservedBytes: reservationBytes, hasMap: map[*lua.LTable]bool{}}
	e.Context, e.cancel = context.WithCancelCause(context.Background())
	defer e.cancel(nil)
	e.deadline = time.Now().Add(e.TimeLimit)
	e.timer = time.AfterFunc(invocation.TimeLimit, func() { e.cancel(e.newTimeLimitError()) })
	defer e.timer.Stop()
	e.state = lua.NewState(lua.Options{
		SkipOpenLibs: true, CallStackSize: maxCallDepth, MinimizeStackMemory: true, RegistrySize: 128, RegistryGrowStep: 1024, RegistryMaxSize: maxStackSlots,
	})
	defer e.state.Close()
	e.state.SetContext(e)
	e.installGlobals()
	e.state.Push(e.state.NewFunction(func(state *lua.LState) int {
		state.Push(state.NewFunctionFromProto(s.prototype))
		for _, hook := range hooks {
			state.Push(hook.function)
		}
		state.Call(len(hooks), 1)
		reply = e.appendReply(nil, state.Get(-1), 0)
		return 0
	}))
	raised := e.callProtected(0)
	if err := context.Cause(e); err != nil {
		return nil, err
	}
	if raised != nil {
		return rediscmd.AppendError(nil, fmt.Sprintf("%.4096s script: %s", describeError(raised), s.SHA1)), nil
	}
	return reply, nil
}

func (e *execution) newTimeLimitError() error {
	return fmt.Errorf("it has exceeded the time limit of %s", e.TimeLimit)
}

// callProtected calls the function below argumentCount values on the stack. It returns nil or the value that was raised.
func (e *execution) callProtected(argumentCount int) (raised lua.LValue) {
	// PCall itself panics if the stack overflows in a tail call. The state is unusable after that.
	defer func() {
		if recover() != nil {
			e.cancel(errStackOverflow)
			raised = lua.LNil
		}
	}()
	err := e.state.PCall(argumentCount, lua.MultRet, nil)
	if failure, isRaised := errors.AsType[*lua.ApiError](err); isRaised {
		return failure.Object
	}
	return nil
}

func describeError(raised lua.LValue) string {
	if message, isError := getStringField(raised, "err"); isError {
		return message
	}
	if message, isText := convertToString(raised); isText {
		return "ERR " + message
	}
	return "ERR unknown error"
}

// abort ends the run with cause, and does not return.
func (e *execution) abort(cause error) {
	e.cancel(cause)
	e.checkCancellation()
}

func (e *execution) checkCancellation() {
	if e.Err() != nil {
		e.state.RaiseError("the script was interrupted")
	}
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
func (e *execution) newSequence(count int, getElement func(index int) lua.LValue) *lua.LTable {
	e.chargeAllocation(tableBytes + count*entryBytes)
	table := e.state.CreateTable(count, 0)
	for index := range count {
		table.RawSetInt(index+1, getElement(index))
	}
	return table
}

func (e *execution) newString(content []byte) lua.LValue {
	e.chargeAllocation(len(content))
	return lua.LString(content)
}

// pushResults returns the result count of a builtin.
func (e *execution) pushResults(values ...lua.LValue) int {
	for _, value := range values {
		e.state.Push(value)
	}
	return len(values)
}

// A builtin takes its arguments from the stack, pushes its results and returns their count.
type builtin func(*execution) int

func newFunction(run builtin) *lua.LFunction {
	return &lua.LFunction{IsG: true, GFunction: func(state *lua.LState) int { return run(state.Context().(*execution)) }}
}
