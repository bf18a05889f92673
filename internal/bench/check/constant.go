package check

import "github.com/kiwave/kvgate/internal/bench/target"

func (c *Checker) beginConstantCall(call *target.Call, ticket *Ticket) {
	if call.Kind == target.Put {
		c.constantCodec.encodeValue(call.Value, header{writeID: writeID{key: ticket.Index, sequence: 1}})
	}
}

func (c *Checker) finishConstantCall(call *target.Call, ticket *Ticket) (violation *Violation) {
	switch {
	case call.Kind != target.Get:
	case call.Result.Status == target.NotFound:
		violation = newViolation(RuleLost, "not found, expected the preloaded value")
	case call.Result.Status == target.OK:
		_, violation = c.constantCodec.decodeValue(call.Result.Value, ticket.Index)
	}
	return violation
}
