package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// paceRestore tells the sender of an applied restore step, in retry_after_ms, how long to pause. A refusal would
// waste the transfer of the step, and a wait on the node would hold its memory. A standby must keep up with its source, so it gets none.
func (e *execution) paceRestore(now time.Time, response *wire.Response) {
	if len(response.Results) != 1 || response.Results[0].Code != wire.CodeOK || e.request.Operations[0].DecodeStandbyStep() != nil {
		return
	}
	if pause := e.node.snapshots.ChargeRestore(now, len(e.call.Payload)); pause > 0 {
		response.Results[0].Detail = &wire.ResultDetail{RetryAfterMs: uint32(pause.Milliseconds())}
	}
}
