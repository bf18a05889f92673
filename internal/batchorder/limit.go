package batchorder

import (
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxStagesPerSecond leaves 10 ms for a commit and a read.
const maxStagesPerSecond = 200

// CheckStageCount returns CODE_TOO_LARGE if s has more stages than timeout allows, and otherwise nil. Such a batch
// would reach its deadline partly applied. timeout is rounded up to whole seconds, and counts as at least
// wire.DefaultTimeout, so a short one refuses no further batch.
func (s *Schedule) CheckStageCount(timeout time.Duration) *wire.Result {
	timeoutSeconds := int32((max(timeout, wire.DefaultTimeout) + time.Second - 1) / time.Second)
	if s.stageCount <= timeoutSeconds*maxStagesPerSecond {
		return nil
	}
	return wire.NewFailure(wire.CodeTooLarge,
		"batch alternates reads and writes of a key in %d round trips, the limit is %d; split it, or give it a timeout of at least %ds",
		s.stageCount, timeoutSeconds*maxStagesPerSecond, (s.stageCount+maxStagesPerSecond-1)/maxStagesPerSecond)
}
