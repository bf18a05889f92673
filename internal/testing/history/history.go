package history

import (
	"encoding/json"
	"slices"
	"time"
)

// History is a recorded run. Times are relative to its start.
type History struct {
	Seed uint64 `json:"seed"`
	// ClockSlack and AccurateClocks are those of Options.
	ClockSlack     time.Duration `json:"clock_slack"`
	AccurateClocks bool          `json:"accurate_clocks"`
	// ClockFaults are the exceptions to AccurateClocks.
	ClockFaults []Period `json:"clock_faults,omitempty"`
	// IsSettled is true if Recorder.Settle succeeded.
	IsSettled  bool         `json:"is_settled"`
	Notes      []Note       `json:"notes"`
	Operations []*Operation `json:"-"`
}

// Period is a span of a history's time.
type Period struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

// Note is an event outside the workload, such as a fault.
type Note struct {
	Time time.Duration `json:"time"`
	Text string        `json:"text"`
}

// Operation is one call of the SDK, or one element of a batch. It is immutable once recorded.
type Operation struct {
	Client int           `json:"client"`
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
	// Request is shared by the retries of a write.
	Request *Request `json:"request"`
	Result  Result   `json:"result"`
}

// Kind is the type of a request.
type Kind string

// The kinds of request.
const (
	KindGet         Kind = "get"
	KindScan        Kind = "scan"
	KindPut         Kind = "put"
	KindDelete      Kind = "delete"
	KindIncrement   Kind = "increment"
	KindDeleteRange Kind = "delete_range"
	KindAtomic      Kind = "atomic"
	KindLookup      Kind = "lookup"
	KindResolve     Kind = "resolve"
	// KindConflict is a put with the request ID of a different write that has a final outcome.
	KindConflict Kind = "conflict"
)

func (k Kind) isRead() bool { return k == KindGet || k == KindScan }

func (k Kind) isQuery() bool { return k == KindLookup || k == KindResolve }

func (k Kind) isWrite() bool { return !k.isRead() && !k.isQuery() && k != KindConflict }

// Request is the input of an operation.
type Request struct {
	Kind      Kind   `json:"kind"`
	Partition string `json:"partition,omitempty"`
	RequestID string `json:"request_id,omitempty"`
	// Key is the sort key, or the prefix of a scan or a range delete.
	Key string `json:"key,omitempty"`
	// Value is in the form of compactValue, like every value in a history.
	Value     string        `json:"value,omitempty"`
	Delta     int64         `json:"delta,omitempty"`
	TTL       time.Duration `json:"ttl,omitempty"`
	IfVersion uint64        `json:"if_version,omitempty"`
	// Writes are the elements of an atomic batch.
	Writes []*Request `json:"writes,omitempty"`
	// After is the last sort key of a scan's previous page, and cursor is that page's cursor.
	After     string `json:"after,omitempty"`
	cursor    string
	Limit     int  `json:"limit,omitempty"`
	Reverse   bool `json:"reverse,omitempty"`
	IfAbsent  bool `json:"if_absent,omitempty"`
	IfPresent bool `json:"if_present,omitempty"`
	// ByIDAlone marks a lookup that is sent without its partition.
	ByIDAlone bool `json:"by_id_alone,omitempty"`
	// IsReadBack marks a read of Recorder.Settle.
	IsReadBack bool `json:"is_read_back,omitempty"`
}

// Code is CodeOK or the SDK's error code.
type Code string

// The codes that the workload can legitimately receive.
const (
	CodeOK               Code = "ok"
	CodeNotFound         Code = "not_found"
	CodeConditionFailed  Code = "condition_failed"
	CodeNotAnInteger     Code = "not_an_integer"
	CodeFenced           Code = "request_fenced"
	CodeConflict         Code = "request_id_conflict"
	CodeOverloaded       Code = "overloaded"
	CodeUnavailable      Code = "unavailable"
	CodeOutcomeUnknown   Code = "outcome_unknown"
	CodeDeadlineExceeded Code = "deadline_exceeded"
	CodeCanceled         Code = "canceled"
)

func (c Code) isRefusal() bool { return c == CodeOverloaded || c == CodeUnavailable }

// isTransient reports whether another attempt can give a different answer.
func (c Code) isTransient() bool {
	return c.isRefusal() || c == CodeOutcomeUnknown || c == CodeDeadlineExceeded || c == CodeCanceled
}

// isExecuted reports whether the code of a write comes from its request record.
func (c Code) isExecuted() bool {
	return c == CodeOK || c == CodeConditionFailed || c == CodeNotAnInteger
}

// Result is the output of an operation.
type Result struct {
	Code Code `json:"code"`
	// Message is the text of an error other than a failed condition or an absent key.
	Message string `json:"message,omitempty"`
	Value   string `json:"value,omitempty"`
	Version uint64 `json:"version,omitempty"`
	Items   []Item `json:"items,omitempty"`
	// Cursor is empty on the last page of a scan.
	Cursor string `json:"cursor,omitempty"`
	// Results are those of the elements of a successful atomic batch.
	Results []Result `json:"results,omitempty"`
	Outcome *Outcome `json:"outcome,omitempty"`
}

// Item is one row of a scan.
type Item struct {
	Key     string `json:"key"`
	Value   string `json:"value"`
	Version uint64 `json:"version"`
}

// Outcome is the answer to a lookup or a resolve.
type Outcome struct {
	Applied bool    `json:"applied"`
	Final   bool    `json:"final"`
	Result  *Result `json:"result,omitempty"`
}

// isSameResult compares two results of anything but a scan, a lookup or a resolve.
func isSameResult(left, right Result) bool {
	return left.Code == right.Code && left.Value == right.Value && left.Version == right.Version &&
		slices.EqualFunc(left.Results, right.Results, isSameResult)
}

// isCheckable reports whether some result could make the operation a violation. Every attempt of a
// write is checkable, because its outcome is settled later.
func (o *Operation) isCheckable() bool {
	return o.Request.Kind.isWrite() || !o.Result.Code.isTransient()
}

// String returns the operation as its line in a history file.
func (o *Operation) String() string { return formatJSON(o) }

func formatJSON(value any) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic("history: " + err.Error())
	}
	return string(encoded)
}
