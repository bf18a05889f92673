package storage

import (
	"slices"

	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

// writeSet returns the results of one shard's writes to their execution.
type writeSet struct {
	replica.Write
	execution *execution
	member    *replica.Replica
	// indexes gives the position in the execution of each operation in Request.
	indexes []int

	// These are the memory of Request and of a few indexes.
	request     wire.Request
	indexMemory [8]int
}

func (w *writeSet) finish(results []*wire.Result) {
	if !slices.ContainsFunc(results, isRepeatedRefusal) {
		w.returnResults(results)
		return
	}
	w.execution.isDelayUnrelated.Store(true)
	go func() {
		w.execution.node.scope.Run(func() { w.execution.node.repeatAfterIntents(w.member, &w.Write, results) })
		w.returnResults(results)
	}()
}

func (w *writeSet) returnResults(results []*wire.Result) {
	for position, index := range w.indexes {
		w.execution.results[index] = results[position]
	}
	for longest := &w.execution.invalidationWait; w.InvalidationWait > 0; {
		if known := longest.Load(); longest.CompareAndSwap(known, max(known, int64(w.InvalidationWait))) {
			break
		}
	}
	w.execution.finishPart()
}

// writeRouter groups operations into one writeSet per replica.
type writeRouter map[*replica.Replica]*writeSet

func (w *writeRouter) add(e *execution, member *replica.Replica, index int) {
	if *w == nil {
		*w, e.usesLog = make(writeRouter), true
	}
	writes := (*w)[member]
	if writes == nil {
		writes = &writeSet{execution: e, member: member}
		writes.indexes = writes.indexMemory[:0]
		(*w)[member] = writes
	}
	writes.indexes = append(writes.indexes, index)
}

// submit queues each writeSet on its replica, or refuses it.
func (w writeRouter) submit() {
	for member, writes := range w {
		e := writes.execution
		writes.request = wire.Request{
			NamespaceId: e.request.NamespaceId, ShardKey: e.request.ShardKey, DefaultTtlMs: e.request.DefaultTtlMs,
			MaxResponseBytes: uint32(max(e.request.ResponseBudget()/len(w), 1)), Operations: writes.copyOperations(),
		}
		writes.Write = replica.Write{Request: &writes.request, Deadline: e.deadline, Finish: writes.finish}
		e.unfinished.Add(1)
		e.node.submitWrite(member, &writes.Write)
	}
}

// copyOperations returns the set's operations, in memory that outlasts the request's arena.
func (w *writeSet) copyOperations() []*wire.Operation {
	operations := make([]*wire.Operation, len(w.indexes))
	for position, index := range w.indexes {
		operations[position] = w.execution.request.Operations[index]
	}
	if w.execution.call.Arena != nil {
		wire.DetachOperations(operations)
	}
	return operations
}
