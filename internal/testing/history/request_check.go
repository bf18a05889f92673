package history

import "slices"

// writeHistory is the operations with one request ID: the attempts of a write, lookups and resolves.
type writeHistory struct {
	operations []*Operation
	// request is the write, or nil if no attempt is recorded.
	request *Request
	// firstFinal is the earliest operation to return a final outcome, or nil.
	firstFinal *Operation
}

func groupByRequestID(operations []*Operation) []writeHistory {
	groups := groupOperations(operations, func(request *Request) string { return request.RequestID })
	writes := make([]writeHistory, len(groups))
	for index, group := range groups {
		write := &writes[index]
		write.operations = group
		for _, operation := range group {
			if operation.Request.Kind.isWrite() {
				write.request = operation.Request
			}
			if _, isFinal := operation.getOutcome(); isFinal && (write.firstFinal == nil || operation.End < write.firstFinal.End) {
				write.firstFinal = operation
			}
		}
	}
	return writes
}

// getOutcome returns what the operation revealed about its request ID. A final outcome without a
// result is a fence.
func (o *Operation) getOutcome() (result *Result, isFinal bool) {
	switch {
	case o.Result.Outcome != nil:
		return o.Result.Outcome.Result, o.Result.Outcome.Final
	case !o.Request.Kind.isWrite():
		return nil, false
	case o.Result.Code.isExecuted():
		return &o.Result, true
	default:
		return nil, o.Result.Code == CodeFenced
	}
}

// isPendingLookup reports whether the operation found neither a result nor a fence.
func (o *Operation) isPendingLookup() bool {
	return o.Result.Outcome != nil && !o.Result.Outcome.Final
}

// getResult returns the result of the write, or nil if it is fenced or not final.
func (w writeHistory) getResult() *Result {
	if w.firstFinal == nil {
		return nil
	}
	result, _ := w.firstFinal.getOutcome()
	return result
}

// findFirstAccepted returns the earliest attempt that may have executed the write, or nil.
func (w writeHistory) findFirstAccepted() *Operation {
	var first *Operation
	for _, operation := range w.operations {
		if operation.Request.Kind.isWrite() && !operation.Result.Code.isRefusal() && (first == nil || operation.Start < first.Start) {
			first = operation
		}
	}
	return first
}

// checkWrite verifies the answers about one request ID. If the write was executed, it returns one
// step for all its attempts, over the narrowest interval that the answers allow.
func (c *partitionCheck) checkWrite(write writeHistory) *step {
	final := write.firstFinal
	if final == nil {
		return nil
	}
	for _, operation := range write.operations {
		c.checkAgreement(final, operation)
	}
	result := write.getResult()
	if result == nil {
		if !slices.ContainsFunc(write.operations, func(operation *Operation) bool {
			return operation.Request.Kind == KindResolve && operation.Start < final.End
		}) {
			c.addViolation(PromiseLookup, "%s reports a fence that no resolve has requested", final)
		}
		return nil
	}
	accepted := write.findFirstAccepted()
	if accepted == nil || accepted.Start > final.End {
		c.reportUnrequestedResult(write)
		return nil
	}
	executed := &step{
		Operation: Operation{Client: accepted.Client, Start: accepted.Start, End: final.End, Request: write.request, Result: *result},
		sentAt:    accepted.Start,
	}
	for _, operation := range write.operations {
		if operation.isPendingLookup() && operation.Start < final.End {
			executed.Start = max(executed.Start, operation.Start)
		}
	}
	return executed
}

// checkAgreement verifies that operation is consistent with the first final outcome.
func (c *partitionCheck) checkAgreement(final, operation *Operation) {
	expected, _ := final.getOutcome()
	observed, isFinal := operation.getOutcome()
	isRecordMissing := (isFinal && observed == nil) || (operation.isPendingLookup() && operation.Start > final.End)
	switch {
	case operation.Request.Kind == KindConflict:
		if operation.Result.Code.isExecuted() {
			c.addViolation(PromiseAtMostOnce, "%s was executed with the request ID of %s", operation, final)
		}
	case expected == nil:
		if observed != nil || (isRecordMissing && !isFinal) {
			c.addViolation(PromiseLookup, "%s contradicts the fence in %s", operation, final)
		}
	case isRecordMissing:
		c.addViolation(PromiseDurability, "%s does not find the result of %s", operation, final)
	case observed == nil || isSameResult(*observed, *expected):
	case operation.Request.Kind.isWrite():
		c.addViolation(PromiseAtMostOnce, "%s does not repeat the result of %s", operation, final)
	default:
		c.addViolation(PromiseLookup, "%s does not report the result of %s", operation, final)
	}
}

// reportUnrequestedResult reports a result that no accepted attempt can have produced.
func (c *partitionCheck) reportUnrequestedResult(write writeHistory) {
	for _, operation := range write.operations {
		if operation.Request.Kind.isWrite() && operation.Start < write.firstFinal.End {
			c.addViolation(PromiseRefusal, "%s was refused, but %s found it executed", operation, write.firstFinal)
			return
		}
	}
	c.addViolation(PromiseLookup, "%s reports a result before the write was sent", write.firstFinal)
}

// checkUnappliedValues reports reads of a value whose write was refused or fenced. The model rejects
// those reads too, but cannot name the promise.
func (c *partitionCheck) checkUnappliedValues(writes []writeHistory) {
	unapplied := map[string]writeHistory{}
	for _, write := range writes {
		isFenced := write.firstFinal != nil && write.getResult() == nil
		if write.request == nil || (!isFenced && write.findFirstAccepted() != nil) {
			continue
		}
		for _, element := range write.request.listElements() {
			if element.Kind == KindPut {
				unapplied[element.Value] = write
			}
		}
	}
	checkValue := func(read *Operation, value string) {
		if write, found := unapplied[value]; found && write.findFirstAccepted() == nil {
			c.addViolation(PromiseRefusal, "%s observes the refused write %s", read, formatJSON(write.request))
		} else if found {
			c.addViolation(PromiseLookup, "%s observes the fenced write %s", read, formatJSON(write.request))
		}
	}
	for _, operation := range c.operations {
		if operation.Request.Kind == KindGet {
			checkValue(operation, operation.Result.Value)
		}
		for _, item := range operation.Result.Items {
			checkValue(operation, item.Value)
		}
	}
}

// listElements returns the elements of an atomic batch, or else the request itself.
func (r *Request) listElements() []*Request {
	if r.Kind == KindAtomic {
		return r.Writes
	}
	return []*Request{r}
}
