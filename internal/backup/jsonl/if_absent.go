package jsonl

import (
	"fmt"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// skipsElement reports whether current continues a list that this import has not created, and marks it if so.
func (i *importer) skipsElement(current *line, lists *listStates) bool {
	if current.listKey == nil {
		return false
	}
	digest := current.getListDigest()
	isCreated, isKnown := lists.isCreated[digest]
	switch {
	case !isKnown && current.element.index == 0:
		// A conflict revokes this before the next batch.
		lists.isCreated[digest] = true
		return false
	case !isKnown:
		lists.isCreated[digest] = false
		i.reportIncomplete(current, "this import has not written the element with list_index=0")
	case isCreated:
		return false
	}
	current.outcome = outcomeExisting
	return true
}

// requireAbsence makes the write that starts with first apply only where it replaces nothing.
func requireAbsence(write *wire.Operation, first *line) *wire.Operation {
	switch {
	case first.listKey == nil:
		write.EnsureOptions().IfAbsent = true
		return write
	case first.element.index == 0:
		return rediscmd.AddConditions(write, rediscmd.NewIntegerCondition(0, []byte("exists"), first.listKey))
	}
	return rediscmd.AddConditions(write, rediscmd.NewIntegerCondition(int64(first.element.index), []byte("llen"), first.listKey))
}

// recordConflict marks the lines of a write of requireAbsence that has not applied.
func (i *importer) recordConflict(lines []*line, lists *listStates) {
	for _, current := range lines {
		current.outcome = outcomeExisting
	}
	first := lines[0]
	if first.listKey == nil {
		return
	}
	lists.isCreated[first.getListDigest()] = false
	if first.element.index > 0 {
		i.reportIncomplete(first, fmt.Sprintf("its length is no longer list_index=%d", first.element.index))
	}
}

func (i *importer) reportIncomplete(current *line, cause string) {
	i.reportMutex.Lock()
	defer i.reportMutex.Unlock()
	i.result.IncompleteCount++
	if i.ReportIncomplete != nil {
		i.ReportIncomplete(fmt.Sprintf("line %d: list_key=%.200q in namespace=%q is not continued, because %s",
			current.number, current.listKey, current.namespace, cause))
	}
}
