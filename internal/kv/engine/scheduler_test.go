package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// A waitingCompactor always has another compaction.
type waitingCompactor struct {
	allowedCount int
	grants       []pebble.CompactionGrantHandle
}

func (c *waitingCompactor) GetAllowedWithoutPermission() int { return c.allowedCount }

func (c *waitingCompactor) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	return true, pebble.WaitingCompaction{}
}

func (c *waitingCompactor) Schedule(grant pebble.CompactionGrantHandle) bool {
	c.grants = append(c.grants, grant)
	return true
}

// Pebble does not document the scheduler without a ticker. This test fails if its behavior changes.
func TestSchedulerGrantsCompactionsOnEvents(t *testing.T) {
	compactor, scheduler := &waitingCompactor{}, newCompactionScheduler(&health{})
	scheduler.Register(1, compactor)
	defer scheduler.Unregister()
	for _, allowedCount := range []int{0, 1, 3, 3} {
		compactor.allowedCount = allowedCount
		if scheduler.grantWaitingCompactions(); len(compactor.grants) != allowedCount {
			t.Fatalf("grant_count=%d, expected %d", len(compactor.grants), allowedCount)
		}
	}
	if compactor.grants[0].Done(); len(compactor.grants) != 4 {
		t.Errorf("grant_count=%d after one compaction ended, expected 4", len(compactor.grants))
	}
}
