package batchorder

import "github.com/kiwave/kvgate/internal/wire"

// A ReadOrder keeps the gets and scans of one key in order when an attempt serves only some of them. A read
// that executes again sees a later state, so the later reads of its keys must not keep this attempt's results.
//
// The caller visits one attempt's operations in order. Until the first Postpone, that allocates nothing.
type ReadOrder struct {
	Operations []*wire.Operation
	// A mark in keys is 1 + an index in causes.
	keys   keyIndex
	causes []*wire.Result
}

// Postpone records that this attempt has not served the operation at index, because of cause.
func (o *ReadOrder) Postpone(index int, cause *wire.Result) {
	if !o.isRowRead(index) {
		return
	}
	if o.causes == nil {
		o.keys.build(o.Operations, o.isRowRead)
	}
	o.causes = append(o.causes, cause)
	o.keys.addMarks(index, marks{read: int32(len(o.causes))})
}

// FindCause returns the cause of the latest postponed read that shares a key with the operation at index, or nil.
// If there is one, the caller must postpone that operation too.
func (o *ReadOrder) FindCause(index int) *wire.Result {
	if o.causes == nil || !o.isRowRead(index) {
		return nil
	}
	if mark := o.keys.findMarks(index).read; mark > 0 {
		return o.causes[mark-1]
	}
	return nil
}

func (o *ReadOrder) isRowRead(index int) bool {
	return index < len(o.Operations) && (o.Operations[index].Type == wire.OpGet || o.Operations[index].Type == wire.OpScan)
}
