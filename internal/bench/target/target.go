// Package target defines the interface between a workload and the store under test.
//
// A target reports what the store answered and never judges it. It must not retain or read the
// calls of a stage, or their values, after ExecuteStage returns: the caller reuses them.
package target

import (
	"context"
	"time"
)

// Target is a set of client instances of one store. It is safe for concurrent use.
type Target interface {
	// NewExecutor returns an executor for the exclusive use of one goroutine.
	NewExecutor() Executor
	// FrameCount returns the number of request frames sent so far.
	FrameCount() uint64
	Close() error
}

// Fleet is a Target that balances over gateways and measures the load that it puts on each.
type Fleet interface {
	Target
	// AddGatewayLoads adds the totals since the start to loads, by the address of each gateway's
	// binary protocol.
	AddGatewayLoads(loads map[string]GatewayLoad)
}

// GatewayLoad is what clients have sent to one gateway.
type GatewayLoad struct {
	FrameCount uint64
	// OutstandingCallSeconds is the integral over time of the unanswered calls.
	OutstandingCallSeconds float64
	// WriteCount counts write calls, once per attempt. It is 0 if the client does not count them.
	WriteCount uint64
}

// Add returns the sum of l and other.
func (l GatewayLoad) Add(other GatewayLoad) GatewayLoad {
	return GatewayLoad{l.FrameCount + other.FrameCount, l.OutstandingCallSeconds + other.OutstandingCallSeconds, l.WriteCount + other.WriteCount}
}

// Executor runs the stages of one action at a time.
type Executor interface {
	// BeginAction selects a client instance by clientKey, and returns the context of the
	// action's stages.
	BeginAction(ctx context.Context, clientKey int) context.Context
	// ExecuteStage runs calls concurrently and sets the Result of each one. Results stay valid
	// until the next ExecuteStage.
	ExecuteStage(ctx context.Context, calls []Call)
}

// ActionJoiner is an Executor whose store identifies actions.
type ActionJoiner interface {
	// JoinAction selects a client instance by clientKey for further stages of the action of ctx,
	// which any executor of the same target may have begun.
	JoinAction(ctx context.Context, clientKey int)
}

// JoinAction makes executor continue the action of ctx on the client with clientKey.
func JoinAction(ctx context.Context, executor Executor, clientKey int) {
	if joiner, ok := executor.(ActionJoiner); ok {
		joiner.JoinAction(ctx, clientKey)
	} else {
		executor.BeginAction(ctx, clientKey)
	}
}

// Kind is the operation of a call.
type Kind uint8

// The operations.
const (
	Get Kind = iota
	Put
	Delete
	Increment
	// Scan reads the Limit items of Partition with the highest sort keys, in descending order.
	Scan
)

func (k Kind) String() string {
	return [...]string{"get", "put", "delete", "increment", "scan"}[k]
}

// IsWrite reports whether the operation changes data.
func (k Kind) IsWrite() bool { return k != Get && k != Scan }

// Call is one logical operation and its result.
type Call struct {
	Kind      Kind
	Partition string
	Sort      string
	Value     []byte        // Put.
	TTL       time.Duration // Put; 0 means no expiry.
	IfVersion uint64        // Put; 0 means no condition.
	Delta     int64         // Increment.
	Limit     int           // Scan.
	// RequestID, if a target sets it, identifies a write across the target's own retries.
	RequestID string
	Result    Result
}

// Status classifies a result by what the caller may conclude.
type Status uint8

// The statuses.
const (
	// Unknown means that there is no answer. A write may apply at any later time.
	Unknown Status = iota
	// Refused means that the call was not applied and never will be.
	Refused
	OK
	NotFound
	ConditionFailed
)

func (s Status) String() string {
	return [...]string{"unknown", "refused", "ok", "not_found", "condition_failed"}[s]
}

// IsAnswer reports whether the store served the call.
func (s Status) IsAnswer() bool { return s >= OK }

// Result is the store's answer to a call.
type Result struct {
	Status Status
	// HasMore is true if further items may follow a scan's page.
	HasMore bool
	// HasRetryHint is true if a refusal says when to try again. Only the SDK's target reports it.
	HasRetryHint bool
	// Value is the value of a get, or the new value of an increment as ASCII decimal.
	Value []byte
	// Version is the key's version after a get, put or increment; 0 if the store has no versions.
	Version uint64
	Items   []Item
	// Err is the cause of Unknown or Refused.
	Err error
}

// Item is one element of a scan's page.
type Item struct {
	Sort  string
	Value []byte
}
