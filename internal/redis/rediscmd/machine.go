package rediscmd

import (
	"fmt"
	"math"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// MaxWorkBytes bounds what one command or transaction returns or rewrites.
	MaxWorkBytes = 8 << 20
	// RowWorkBytes is what each row that is visited adds to that.
	RowWorkBytes = 64
	// pauseWorkBytes is the work after which a sequence leaves its remaining commands to the sender.
	pauseWorkBytes = 1 << 20
	// maxRecordedReadBytes ends a sequence with writes before a read that would take its replies past
	// this size, because they are kept in the request record for a day.
	maxRecordedReadBytes = 4 << 10
	// maxRetainedBytes and maxRetainedArguments bound the memory that a Machine keeps between programs.
	maxRetainedBytes     = 64 << 10
	maxRetainedArguments = 1024
)

// A Row is a live row.
type Row struct {
	// Value is valid until the next call of a method of Rows.
	Value []byte
	// ExpiresAtMs is in Unix milliseconds, or 0 for no expiry.
	ExpiresAtMs uint64
	// IsHashExpiry means that a Redis command has set ExpiresAtMs for the row's whole hash. Other
	// interfaces set it for the one row.
	IsHashExpiry bool
}

// Rows is one partition at one moment. No method retains a sort key. After a failure an implementation
// may return anything, and then discards the program's outcome.
type Rows interface {
	Get(sortKey []byte) (row Row, found bool)
	// Scan visits the rows whose sort key has prefix, in order from start on, until visit returns false. start is
	// not below prefix. visit must not use Rows.
	Scan(prefix, start []byte, visit func(sortKey []byte, row Row) bool)
	// Put retains row.Value.
	Put(sortKey []byte, row Row)
	Delete(sortKey []byte)
	// DeletePrefix deletes the string and the fields of the key with the sort key prefix, and the header of its hash.
	DeletePrefix(prefix []byte)
	// SetHashExpiry gives every field of the key with prefix the expiry time of the hash, or none for 0. It writes only the
	// hash's header, and requires wire.RuleHashHeader.
	SetHashExpiry(prefix []byte, expiresAtMs uint64)
	// HasHashHeader reports whether the key with prefix has a live header. Only a write may call it.
	HasHashHeader(prefix []byte) bool
	// GetEntryVersion returns the entry version whose rules apply.
	GetEntryVersion() uint32
	GetListRows() ListRows
}

// ListRows holds the lists of a partition, apart from its other rows. Its methods are like those of Rows.
type ListRows interface {
	Get(sortKey []byte) (row Row, found bool)
	// GetElement is Get for a row that a live header contains.
	GetElement(sortKey []byte) (value []byte, found bool)
	Put(sortKey []byte, row Row)
	Delete(sortKey []byte)
	DeletePrefix(prefix []byte)
}

// replicatedRows is the Rows of a storage node.
type replicatedRows interface {
	// GetWorkMeter returns the meter that each access is charged to. An exceeded meter is a failure of Rows.
	GetWorkMeter() *wire.WorkMeter
	// GetReplicatedTimeMs returns the time by which rows expire.
	GetReplicatedTimeMs() uint64
	// TakeUnexpiringKeys returns the keys of which a row was stored without an expiry time since the last call, and the time at
	// which the namespace's default TTL ends. It returns no keys if there is no default TTL.
	TakeUnexpiringKeys() (keys []*UnexpiringKey, expiresAtMs uint64)
}

// findWorkMeter returns the meter of rows, or else one without a limit.
func findWorkMeter(rows Rows) *wire.WorkMeter {
	if replicated, isReplicated := rows.(replicatedRows); isReplicated {
		return replicated.GetWorkMeter()
	}
	return &wire.WorkMeter{LimitBytes: math.MaxInt}
}

// An Outcome is the result of a program.
type Outcome struct {
	// Replies has one reply for each command that ran, or one in all for a transaction. A sequence may
	// stop early, and the sender then sends the rest again. It is valid until the Machine is used again.
	Replies []byte
	// WorkBytes measures the program's cost. It depends on live rows only.
	WorkBytes int
	// Failure is set if the program is invalid or a transaction is past a limit. Only a transaction
	// can have written by then, and the caller must undo its writes.
	Failure *wire.Result
	// CommandCount is the number of commands that a sequence completed before it exceeded the meter of its rows. The
	// caller must then undo all its writes, and can repeat those of the completed commands with RunPrefix.
	CommandCount int
}

// A Machine runs programs and reuses its memory. The zero value is ready. It is not safe for
// concurrent use.
type Machine struct {
	rows  Rows
	meter *wire.WorkMeter
	clock
	// isReadOnly is set for a program without writes.
	isReadOnly bool
	// isDraft is set by a Draft, which may reject what an earlier entry version allows: it commits no command that fails.
	isDraft    bool
	draftLagMs int64

	invocations []invocation
	arguments   [][]byte

	// sortKey starts with the prefixBytes of the selected key.
	key, sortKey []byte
	prefixBytes  int
	// checkedHashKey is the latest key that has passed checkHashType since the start of the last write.
	checkedHashKey []byte

	// edited is the string that the latest write has built, if that was an APPEND or a SETRANGE.
	edited editedString

	replies []byte
	// replyStart is where the current command's reply starts in replies.
	replyStart int
	// workBytes may grow to workLimitBytes.
	workBytes, workLimitBytes int
	// limitError is the reply of the last command that exceeded a limit which Redis does not have.
	limitError string
}

// Run executes the program in operation. Relative expiry times start at nowMs.
func (m *Machine) Run(operation *wire.Operation, rows Rows, nowMs uint64) Outcome {
	return m.RunPrefix(operation, rows, nowMs, math.MaxInt)
}

// RunPrefix is Run, except that a sequence stops after at most maxCommandCount commands.
func (m *Machine) RunPrefix(operation *wire.Operation, rows Rows, nowMs uint64, maxCommandCount int) Outcome {
	m.reset(rows, nowMs)
	m.isReadOnly = !operation.IsWrite()
	defer m.releaseReferences()
	// A read is not replicated, so it may use every command.
	entryVersion := uint32(wire.MaxEntryVersion)
	if operation.IsWrite() {
		entryVersion = max(rows.GetEntryVersion(), wire.EntryVersion1)
	}
	if err := m.decodeProgram(operation, entryVersion); err != nil {
		return Outcome{Failure: wire.NewFailure(wire.CodeInvalidArgument, "invalid Redis program: %v", err)}
	}
	if isConditional(operation, entryVersion) {
		return m.runConditional()
	}
	if operation.HasRedisFlag(wire.RedisTransaction) {
		return m.runTransaction()
	}
	prefetchEnd := 0
	for index, next := range m.invocations[:min(len(m.invocations), maxCommandCount)] {
		if index == prefetchEnd {
			prefetchEnd += m.prefetchCommands(m.invocations[index:])
		}
		m.workLimitBytes = m.workBytes + MaxWorkBytes
		m.runCommand(next)
		if next.command.IsWrite() {
			m.applyDefaultTTL()
		}
		if m.meter.IsExceeded() {
			// A later command gets the whole limit when it is sent again.
			if index > 0 {
				m.replies = m.replies[:m.replyStart]
			}
			return Outcome{Replies: m.replies, WorkBytes: m.workBytes, CommandCount: index}
		}
		if operation.IsWrite() && !next.command.IsWrite() && len(m.replies) > maxRecordedReadBytes {
			m.replies = m.replies[:m.replyStart]
			break
		}
		if m.workBytes >= pauseWorkBytes && !m.continuesEdit(m.invocations[index+1:]) {
			break
		}
	}
	return Outcome{Replies: m.replies, WorkBytes: m.workBytes}
}

func (m *Machine) runTransaction() Outcome {
	m.replies = AppendHeader(m.replies, TypeArray, len(m.invocations))
	if failure := m.runAtomically(m.invocations); failure != nil {
		return Outcome{WorkBytes: m.workBytes, Failure: failure}
	}
	if m.applyDefaultTTL(); m.meter.IsExceeded() {
		return m.newWorkLimitOutcome()
	}
	return Outcome{Replies: m.replies, WorkBytes: m.workBytes}
}

func (m *Machine) newWorkLimitOutcome() Outcome {
	return Outcome{WorkBytes: m.workBytes, Failure: wire.NewFailure(wire.CodeTooLarge,
		"the transaction was not applied, because the rows to load and write exceed the work limit of %d bytes", wire.MaxOperationWorkBytes)}
}

// runAtomically returns nil, or the failure after which the writes of invocations must be undone.
func (m *Machine) runAtomically(invocations []invocation) *wire.Result {
	m.workLimitBytes = m.workBytes + MaxWorkBytes
	prefetchEnd := 0
	for index, next := range invocations {
		if index == prefetchEnd {
			prefetchEnd += m.prefetchCommands(invocations[index:])
		}
		if m.runCommand(next); m.limitError != "" {
			return wire.NewFailure(wire.CodeTooLarge,
				"the transaction was not applied, because '%s' failed: %s", next.command.Name, m.limitError)
		}
	}
	return nil
}

func (m *Machine) reset(rows Rows, nowMs uint64) {
	m.rows, m.meter, m.replies, m.workBytes, m.limitError = rows, findWorkMeter(rows), m.replies[:0], 0, ""
	m.clock = clock{nowMs: int64(nowMs), lagMs: m.draftLagMs}
	if replicated, isReplicated := rows.(replicatedRows); isReplicated && wire.RuleReplicatedRedisTime.IsActive(rows.GetEntryVersion()) {
		m.lagMs = m.nowMs - int64(replicated.GetReplicatedTimeMs())
	}
}

func (m *Machine) releaseReferences() {
	clear(m.arguments)
	clear(m.invocations)
	m.rows, m.meter, m.edited, m.key, m.checkedHashKey = nil, nil, editedString{}, nil, nil
	if cap(m.replies) > maxRetainedBytes || cap(m.arguments) > maxRetainedArguments {
		*m = Machine{clock: m.clock}
	}
}

func (m *Machine) runCommand(next invocation) {
	m.replyStart = len(m.replies)
	if next.command.KeyStep != NoKeys {
		m.selectKey(next.arguments[1])
	}
	if next.command.IsWrite() {
		if m.checkedHashKey = nil; !m.edited.isContinuedBy(next) {
			m.edited = editedString{}
		}
	}
	startWorkBytes, startSpentBytes := m.workBytes, m.meter.SpentBytes
	next.command.run(m, next.arguments)
	// A command can format or build a value that reaches neither its reply nor the rows.
	unchargedBytes := m.workBytes - startWorkBytes - (m.meter.SpentBytes - startSpentBytes)
	if !m.meter.ChargeBytes(max(len(m.replies)-m.replyStart, unchargedBytes)) {
		m.replyWorkLimitError()
	}
}

func (m *Machine) replyWorkLimitError() {
	m.replyLimitError("ERR the rows to load and write exceed the work limit of %d bytes; use fewer arguments or commands",
		wire.MaxOperationWorkBytes)
}

// chargeRow counts a row of which sizeBytes are returned or rewritten. If that exceeds the limit, it
// replies with an error and returns false. A command charges before it writes.
func (m *Machine) chargeRow(sizeBytes int) bool {
	if m.workBytes += RowWorkBytes + sizeBytes; m.workBytes <= m.workLimitBytes {
		return true
	}
	m.replyLimitError("ERR the data to return or rewrite exceeds the limit of %d bytes, at %d bytes per row plus its size; "+
		"read a large hash with HSCAN", MaxWorkBytes, RowWorkBytes)
	return false
}

func (m *Machine) replyLimitError(format string, arguments ...any) {
	m.limitError = fmt.Sprintf(format, arguments...)
	m.replyError(m.limitError)
}

// replyError replaces whatever the current command has replied so far.
func (m *Machine) replyError(message string) {
	m.replies = AppendError(m.replies[:m.replyStart], message)
}

func (m *Machine) replyStatus(status string) { m.replies = AppendStatus(m.replies, status) }
func (m *Machine) replyInteger(value int64)  { m.replies = AppendInteger(m.replies, value) }
func (m *Machine) replyBulk(value []byte)    { m.replies = AppendBulk(m.replies, value) }
func (m *Machine) replyNull()                { m.replies = AppendNull(m.replies) }

func (m *Machine) replyBoolean(value bool) {
	if value {
		m.replyInteger(1)
	} else {
		m.replyInteger(0)
	}
}

// replyValue replies with a stored value, or null unless found. It returns false after an error.
func (m *Machine) replyValue(value []byte, found bool) bool {
	switch {
	case !m.chargeRow(len(value)):
		return false
	case found:
		m.replyBulk(value)
	default:
		m.replyNull()
	}
	return true
}

func runPing(m *Machine, arguments [][]byte) {
	switch len(arguments) {
	case 1:
		m.replyStatus("PONG")
	case 2:
		runEcho(m, arguments)
	default:
		m.replyError(DescribeWrongArity("ping"))
	}
}

func runEcho(m *Machine, arguments [][]byte) {
	m.replyValue(arguments[1], true)
}
