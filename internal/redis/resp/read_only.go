package resp

import "github.com/kiwave/kvgate/internal/wire"

// failLeadingWrites handles a program that a standby has refused as a whole. It leaves the calls from the first read on to the next
// round, which sends that read without the writes.
func (p *pipeline) failLeadingWrites(calls []call, sent *group, operation *wire.Operation, failure *wire.Result) {
	writes := group{first: sent.first}
	index := sent.first
	for ; writes.count < sent.count && (sent.count == 1 || calls[index].isWrite()); index = calls[index].next {
		writes.count++
	}
	if writes.count < sent.count {
		calls[index].needsReadProgram = true
	}
	p.failCalls(calls, &writes, operation, failure)
}
