package kv

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// TestQueuePassesNoDeadRows compares two queues, so it would miss steps that grow with the commands of one transaction.
func TestQueueStepsPerCommandAreConstant(t *testing.T) {
	countSteps := func(roundCount int) uint64 {
		f := newListFixture(t)
		commands := slices.Repeat([]string{"rpush q v", "rpop q", "llen q", "lpush q v", "del q"}, roundCount)
		requireCode(t, f.apply(newProgram(wire.RedisTransaction, commands...))[0], wire.CodeOK)
		return f.store.CountScanSteps()
	}
	if shortCount, longCount := countSteps(100), countSteps(1000); longCount > 11*shortCount {
		t.Errorf("10 times the commands took step_count=%d, expected at most 11 times %d", longCount, shortCount)
	}
}
