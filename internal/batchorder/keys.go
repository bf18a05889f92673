package batchorder

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

const initialSpanCapacity = 32

// A span is one key, or every key with a prefix, that an operation touches.
type span struct {
	partitionKey, sortKey []byte
	isPrefix              bool
	// node is the index of the span's keyNode.
	node int32
}

// appendSpans appends what operation touches. A lookup, a resolve or a Redis program counts as touching
// its whole partition.
func appendSpans(spans []span, partitionKey []byte, operation *wire.Operation) []span {
	if operation.HasSingleKey() {
		return append(spans, span{partitionKey: partitionKey, sortKey: operation.SortKey})
	}
	switch operation.Type {
	case wire.OpScan, wire.OpDeleteRange, wire.OpAppend:
		return append(spans, span{partitionKey: partitionKey, sortKey: operation.SortKey, isPrefix: true})
	case wire.OpAtomicBatch:
		for _, nested := range operation.GetOptions().GetOperations() {
			spans = appendSpans(spans, partitionKey, nested)
		}
		return spans
	default:
		return append(spans, span{partitionKey: partitionKey, isPrefix: true})
	}
}

// compareSpans puts each prefix directly before the spans that it contains.
func compareSpans(left, right *span) int {
	order := cmp.Or(bytes.Compare(left.partitionKey, right.partitionKey), bytes.Compare(left.sortKey, right.sortKey))
	switch {
	case order != 0 || left.isPrefix == right.isPrefix:
		return order
	case left.isPrefix:
		return -1
	default:
		return 1
	}
}

func (s *span) contains(other *span) bool {
	return s.isPrefix && bytes.Equal(s.partitionKey, other.partitionKey) && bytes.HasPrefix(other.sortKey, s.sortKey)
}

// marks has one positive number for reads and one for writes, or 0 for none.
type marks struct{ read, write int32 }

func (m *marks) mergeMarks(other marks) {
	m.read, m.write = max(m.read, other.read), max(m.write, other.write)
}

// A keyNode is a distinct span. Its parent is the longest prefix that contains it, or -1.
type keyNode struct {
	span   *span
	parent int32
	// own has the highest marks of this span, and subtree also those of the spans within it.
	own, subtree marks
}

// A keyIndex marks the keys of a batch's operations, and finds the highest marks that overlap an
// operation. Both take time in proportion to the number of nested prefixes.
type keyIndex struct {
	spans []span
	// The spans of operation i are spans[offsets[i]:offsets[i+1]].
	offsets []int32
	nodes   []keyNode
}

// build indexes the operations for which isIncluded holds. The others overlap nothing.
func (k *keyIndex) build(operations []*wire.Operation, isIncluded func(index int) bool) {
	k.offsets, k.spans = make([]int32, 1, len(operations)+1), make([]span, 0, min(len(operations), initialSpanCapacity))
	for index, operation := range operations {
		if isIncluded(index) {
			k.spans = appendSpans(k.spans, operation.PartitionKey, operation)
		}
		k.offsets = append(k.offsets, int32(len(k.spans)))
	}
	k.nodes = make([]keyNode, 0, len(k.spans))
	sorted := make([]*span, len(k.spans))
	for index := range k.spans {
		sorted[index] = &k.spans[index]
	}
	slices.SortFunc(sorted, compareSpans)
	for _, current := range sorted {
		parent := int32(len(k.nodes) - 1)
		if parent < 0 || compareSpans(k.nodes[parent].span, current) != 0 {
			for parent >= 0 && !k.nodes[parent].span.contains(current) {
				parent = k.nodes[parent].parent
			}
			k.nodes = append(k.nodes, keyNode{span: current, parent: parent})
		}
		current.node = int32(len(k.nodes) - 1)
	}
}

func (k *keyIndex) findMarks(operationIndex int) (found marks) {
	for _, touched := range k.spans[k.offsets[operationIndex]:k.offsets[operationIndex+1]] {
		found.mergeMarks(k.nodes[touched.node].subtree)
		for node := k.nodes[touched.node].parent; node >= 0; node = k.nodes[node].parent {
			found.mergeMarks(k.nodes[node].own)
		}
	}
	return found
}

func (k *keyIndex) addMarks(operationIndex int, added marks) {
	for _, touched := range k.spans[k.offsets[operationIndex]:k.offsets[operationIndex+1]] {
		k.nodes[touched.node].own.mergeMarks(added)
		for node := touched.node; node >= 0; node = k.nodes[node].parent {
			k.nodes[node].subtree.mergeMarks(added)
		}
	}
}

func (k *keyIndex) clearMarks() {
	for index := range k.nodes {
		k.nodes[index].own, k.nodes[index].subtree = marks{}, marks{}
	}
}
