package scriptrun

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Virtual time keeps all jobs within maxBatchDuration.
func TestSidecarRepeatsNoScriptOfPurgedSharedCommit(t *testing.T) {
	synctest.Test(t, checkPurgedSharedCommit)
}

func checkPurgedSharedCommit(t *testing.T) {
	f := newFixture(t, &Scheduler{Cache: NewCache(1 << 20), CountConflict: func() {}})
	// The first response is lost, and a purge precedes the retry.
	executeWithPurge := func(operation *wire.Operation, _ time.Duration) *wire.Result {
		if operation.IsWrite() {
			operation.RequestId = wire.NewRequestID(time.Now(), wire.HashKey(operation.PartitionKey))
			f.executeOperation(operation, 0)
			f.executeOperation(&wire.Operation{
				Type: wire.OpDeleteRange, PartitionKey: operation.PartitionKey, Options: &wire.OperationOptions{Purge: true},
			}, 0)
		}
		return f.executeOperation(operation, 0)
	}
	var jobs []*Job
	var codes []string
	for range 3 {
		jobs = append(jobs, &Job{
			Request: buildRequest(f.scheduler.Cache, incrementSource+"return count"), Deadline: time.Now().Add(time.Minute),
			Execute: executeWithPurge, Finish: func(result *wire.Result, _ []byte, _ int) { codes = append(codes, result.Code.Name()) },
		})
	}
	f.scheduler.runBatch([]byte("k"), jobs, Limits{LuaTime: MaxLuaTime})
	f.expectResults(codes, "result_expired", "outcome_unknown", "outcome_unknown")
}
