// Package check verifies every answer of a store while the load runs, in constant time per call
// and constant memory per key.
//
// Begin snapshots what is known about a key before a call is sent. Finish compares the answer with
// that snapshot and records what the answer proves. Every rule follows from linearizability, so a
// correct store raises no violation under any mix of concurrent writers, refusals and unknown
// outcomes. The converse does not hold: this is not a search for a linearization of the history.
//
// Every write to a checked key must pass through one Checker, unless the key is Shared, and all
// puts of a key must have the same TTL.
package check

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/bench/target"
)

const maxSampleCount = 20

// Class selects the rules that apply to a key.
type Class uint8

// The classes.
const (
	// Register keys take gets, puts and deletes.
	Register Class = iota
	// Counter keys take gets and increments.
	Counter
	// Log is a partition that takes puts of new sort keys, and scans.
	Log
	// Absent keys take gets and are never written.
	Absent
	// Shared keys take gets and puts through several checkers with one Seed, and are present before the first get.
	// Each checker compares only its own answers; CompareSharedCalls compares those of all.
	Shared
)

// Condition selects the IfVersion of a put to a register.
type Condition uint8

// The conditions.
const (
	Unconditional Condition = iota
	// IfLatest expects the highest known version.
	IfLatest
	// IfOutdated expects a version that cannot be current, so the put must fail.
	IfOutdated
)

// Ticket identifies the key of a call and carries the snapshot from Begin to Finish. The caller
// sets the exported fields.
type Ticket struct {
	Class     Class
	Condition Condition
	// Index is the key's index within its class.
	Index uint32
	// TTL is the TTL of the key's puts, or 0.
	TTL time.Duration

	startedAt    time.Duration
	version      uint64
	confirmed    uint64
	sequence     uint32
	floor        uint32
	refreshedAt  milliseconds
	isRemoved    bool
	wasContended bool
}

// Config sizes a Checker.
type Config struct {
	RegisterCount, CounterCount, LogCount int
	MaxValueBytes                         int
	SharedCount                           int
	// MaxSharedReadCount bounds SharedCalls.Reads.
	MaxSharedReadCount int
	// ExpiryTolerance is how far from its TTL a key may expire, in either direction.
	ExpiryTolerance time.Duration
	Seed            uint64
	// Owner distinguishes the values of checkers that have one Seed.
	Owner uint32
}

// Violation is a wrong answer.
type Violation struct {
	Rule      Rule   `json:"rule"`
	Operation string `json:"operation"`
	Partition string `json:"partition_key"`
	Sort      string `json:"sort_key"`
	Detail    string `json:"detail"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: %s %s %s: %s", v.Rule, v.Operation, v.Partition, v.Sort, v.Detail)
}

// Rule names a kind of violation.
type Rule string

// The rules.
const (
	RuleCorrupt        Rule = "corrupt"
	RuleWrongKey       Rule = "wrong_key"
	RuleStale          Rule = "stale"
	RuleLost           Rule = "lost"
	RuleExtraWrite     Rule = "extra_write"
	RuleRefusedApplied Rule = "refused_applied"
	RuleCondition      Rule = "condition"
	RuleExpiry         Rule = "expiry"
)

func newViolation(rule Rule, format string, arguments ...any) *Violation {
	return &Violation{Rule: rule, Detail: fmt.Sprintf(format, arguments...)}
}

// Checker holds what is known about every key. It is safe for concurrent use.
type Checker struct {
	codec           codec
	sharedCodec     codec
	owner           uint32
	expiryTolerance time.Duration
	registers       []register
	counters        []counter
	logs            []log
	sharedKeys      []sharedKey
	sharedLog       sharedLog

	// mutex guards the fields below. It may be acquired while a key's mutex is held.
	mutex          sync.Mutex
	unknownWrites  map[writeID]struct{}
	violationCount int64
	countsByRule   map[Rule]int64
	samples        []Violation
}

// New returns a checker for keys that are all absent.
func New(config Config) *Checker {
	sharedCodec := newCodec(config.Seed, config.MaxValueBytes)
	return &Checker{
		codec:           codec{seed: config.Seed + uint64(config.Owner), corpus: sharedCodec.corpus},
		sharedCodec:     sharedCodec,
		owner:           config.Owner,
		sharedKeys:      make([]sharedKey, config.SharedCount),
		sharedLog:       sharedLog{reads: map[sharedReadID]SharedRead{}, maxReadCount: config.MaxSharedReadCount},
		expiryTolerance: config.ExpiryTolerance,
		registers:       make([]register, config.RegisterCount),
		counters:        make([]counter, config.CounterCount),
		logs:            make([]log, config.LogCount),
		countsByRule:    map[Rule]int64{},
		unknownWrites:   map[writeID]struct{}{},
	}
}

// Begin must precede the sending of call. It completes a write: it fills call.Value, which must
// hold at least MinValueBytes, and sets the TTL, condition, delta, or sort key of a log entry.
// now is the time since a fixed origin.
func (c *Checker) Begin(call *target.Call, ticket *Ticket, now time.Duration) {
	ticket.startedAt = now
	switch ticket.Class {
	case Register:
		c.beginRegisterCall(call, ticket)
	case Counter:
		c.beginCounterCall(call, ticket)
	case Log:
		c.beginLogCall(call, ticket)
	case Shared:
		c.beginSharedCall(call, ticket)
	}
}

// Finish must follow every Begin, once call has its result, whatever the status.
func (c *Checker) Finish(call *target.Call, ticket *Ticket, now time.Duration) {
	var violation *Violation
	switch ticket.Class {
	case Register:
		violation = c.finishRegisterCall(call, ticket, now)
	case Counter:
		violation = c.finishCounterCall(call, ticket)
	case Log:
		violation = c.finishLogCall(call, ticket)
	case Shared:
		violation = c.finishSharedCall(call, ticket, now)
	case Absent:
		if call.Result.Status == target.OK {
			violation = newViolation(RuleWrongKey, "found %d bytes under a key that was never written", len(call.Result.Value))
		}
	}
	if !isStatusPossible(call) {
		violation = newViolation(RuleCorrupt, "status=%s is impossible for this call", call.Result.Status)
	}
	if violation != nil {
		c.recordViolation(call, *violation)
	}
}

func isStatusPossible(call *target.Call) bool {
	switch call.Result.Status {
	case target.NotFound:
		return call.Kind == target.Get
	case target.ConditionFailed:
		return call.IfVersion != 0
	default:
		return true
	}
}

// Violations returns the number of wrong answers, and the first few of them.
func (c *Checker) Violations() (count int64, samples []Violation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.violationCount, slices.Clone(c.samples)
}

// CountViolations returns the number of wrong answers that broke rule.
func (c *Checker) CountViolations(rule Rule) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.countsByRule[rule]
}

func (c *Checker) recordViolation(call *target.Call, violation Violation) {
	violation.Operation, violation.Partition, violation.Sort = call.Kind.String(), call.Partition, call.Sort
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.violationCount++
	c.countsByRule[violation.Rule]++
	if len(c.samples) < maxSampleCount {
		c.samples = append(c.samples, violation)
	}
}

// writeWindow is a set of the 64 latest writes of a key. Bit 0 is the latest write issued.
type writeWindow uint64

func (w *writeWindow) addWrite(latest, sequence uint32) { *w |= 1 << (latest - sequence) }

func (w writeWindow) hasWrite(latest, sequence uint32) bool { return w>>(latest-sequence)&1 == 1 }
