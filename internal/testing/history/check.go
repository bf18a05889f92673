package history

import (
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxPartitionViolations limits the report, since one defect usually has many consequences.
const maxPartitionViolations = 10

// Promise names a guarantee.
type Promise string

// The promises that Check verifies.
const (
	// PromiseLinearizability covers reads, scan pages, conditions, atomicity and versions.
	PromiseLinearizability Promise = "linearizability"
	// PromiseDurability is that an executed write and its request record are never lost.
	PromiseDurability Promise = "durability"
	// PromiseAtMostOnce is that a repeated request ID returns the original result.
	PromiseAtMostOnce Promise = "at_most_once"
	// PromiseRefusal is that a refused write is never applied.
	PromiseRefusal Promise = "refused_never_applied"
	// PromiseLookup is that lookup and resolve agree with the history, and that a fence holds.
	PromiseLookup Promise = "lookup"
	// PromiseTTL is that a key expires, not early, and for good.
	PromiseTTL Promise = "ttl"
	// PromiseBatchOrder is that the operations of a batch on one key take effect in batch order.
	PromiseBatchOrder Promise = "batch_order"
	// PromiseValidResponse is that a valid request gets only a response that is documented for it.
	PromiseValidResponse Promise = "valid_response"
	// PromiseChangeFeed means that an export and its changes equal the history. The simulation checks it, not Check.
	PromiseChangeFeed Promise = "change_feed"
	// PromiseStandby means that a standby equals the acknowledged history, and a promotion applies no request ID twice.
	PromiseStandby Promise = "standby"
	// PromiseCachedRead is linearizability as the simulation's audit of the gateways' caches checks it.
	PromiseCachedRead Promise = "cached_read"
	// PromiseUndecided marks a check that could not be completed.
	PromiseUndecided Promise = "undecided"
)

// Violation is one broken promise.
type Violation struct {
	Promise     Promise `json:"promise"`
	Description string  `json:"description"`
}

// String returns the promise and the description.
func (v Violation) String() string { return string(v.Promise) + ": " + v.Description }

// Report is the result of Check. The history is correct if Violations is empty.
type Report struct {
	CheckedOperations int64       `json:"checked_operations"`
	Violations        []Violation `json:"violations"`
}

// Check verifies every promise on recorded. It is deterministic and reads no clock.
func Check(recorded *History) Report {
	partitions := groupByPartition(recorded.Operations)
	checks := make([]partitionCheck, len(partitions))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, operations := range partitions {
		checks[index] = partitionCheck{history: recorded, operations: operations}
		group.Go(func() error {
			checks[index].run()
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.

	var report Report
	for _, check := range checks {
		report.CheckedOperations += check.checkedCount
		report.Violations = append(report.Violations, check.violations...)
	}
	if !recorded.IsSettled {
		report.Violations = append(report.Violations, Violation{PromiseUndecided, "the history is not settled"})
	} else if len(partitions) == 0 {
		report.Violations = append(report.Violations, Violation{PromiseUndecided, "the history is empty"})
	}
	return report
}

// groupByPartition keeps the order of operations, and orders the groups by their first operation.
func groupByPartition(operations []*Operation) [][]*Operation {
	return groupOperations(operations, func(request *Request) string { return request.Partition })
}

// groupOperations omits the operations whose key is empty.
func groupOperations(operations []*Operation, getKey func(*Request) string) [][]*Operation {
	var groups [][]*Operation
	indexes := map[string]int{}
	for _, operation := range operations {
		key := getKey(operation.Request)
		if key == "" {
			continue
		}
		index, found := indexes[key]
		if !found {
			index, indexes[key] = len(groups), len(groups)
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], operation)
	}
	return groups
}

// partitionCheck is the check of one partition, which is the scope of keys and of request IDs.
type partitionCheck struct {
	history    *History
	operations []*Operation

	checkedCount int64
	violations   []Violation
}

func (c *partitionCheck) addViolation(promise Promise, format string, arguments ...any) {
	if len(c.violations) < maxPartitionViolations {
		prefix := fmt.Sprintf("partition=%q: ", c.operations[0].Request.Partition)
		c.violations = append(c.violations, Violation{promise, prefix + fmt.Sprintf(format, arguments...)})
	}
}

func (c *partitionCheck) run() {
	var steps []*step
	for _, operation := range c.operations {
		if !isValidResponse(operation) {
			c.addViolation(PromiseValidResponse, "unexpected response in %s", operation)
		} else if operation.Request.Kind.isRead() && operation.isCheckable() {
			steps = append(steps, &step{Operation: *operation})
		}
	}
	writes, isDecided := groupByRequestID(c.operations), true
	for _, write := range writes {
		if executed := c.checkWrite(write); executed != nil {
			steps = append(steps, executed)
		}
		if write.firstFinal == nil && write.findFirstAccepted() != nil {
			isDecided = false
			c.addViolation(PromiseUndecided, "the outcome of %s is not settled", write.findFirstAccepted())
		}
	}
	c.checkUnappliedValues(writes)
	c.checkBatchOrder()
	if !isDecided || !c.checkLinearizability(steps) {
		return
	}
	for _, operation := range c.operations {
		if operation.isCheckable() {
			c.checkedCount++
		}
	}
}

// checkBatchOrder verifies that no operation has a lower version than an earlier write of its batch
// to the same key. The operations of a batch share their start, and are recorded in batch order.
func (c *partitionCheck) checkBatchOrder() {
	type batchKey struct {
		client int
		start  time.Duration
		key    string
	}
	lastWrites := map[batchKey]*Operation{}
	for _, operation := range c.operations {
		if operation.Result.Version == 0 {
			continue
		}
		key := batchKey{operation.Client, operation.Start, operation.Request.Key}
		if earlier := lastWrites[key]; earlier != nil && operation.Result.Version < earlier.Result.Version {
			c.addViolation(PromiseBatchOrder, "%s took effect before %s", operation, earlier)
		}
		if operation.Request.Kind.isWrite() {
			lastWrites[key] = operation
		}
	}
}

func isValidResponse(operation *Operation) bool {
	kind, code, outcome := operation.Request.Kind, operation.Result.Code, operation.Result.Outcome
	switch {
	case code == CodeDeadlineExceeded || code == CodeCanceled:
		return kind.isRead() || kind == KindLookup
	case code.isTransient():
		return true
	case kind.isRead():
		return code == CodeOK || (code == CodeNotFound && kind == KindGet)
	case kind.isQuery():
		return code == CodeOK && outcome != nil &&
			outcome.Applied == (outcome.Result != nil && outcome.Result.Code == CodeOK) &&
			(outcome.Final || (kind == KindLookup && outcome.Result == nil))
	default:
		return code.isExecuted() || code == CodeFenced || (code == CodeConflict && kind == KindConflict)
	}
}
