package engine

import "github.com/cockroachdb/pebble/v2"

// A compactionScheduler is Pebble's default scheduler with two differences. It starts nothing after
// a failure, when a compaction that only moves a file would be retried in a busy loop. And it is
// driven by events instead of a 100 ms ticker, so an idle store never wakes up.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	health *health
}

func newCompactionScheduler(health *health) *compactionScheduler {
	// This is the only exported constructor. grantWaitingCompactions replaces the ticker that it omits.
	return &compactionScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), health}
}

// Register implements pebble.CompactionScheduler.
func (s *compactionScheduler) Register(goroutinesPerCompaction int, db pebble.DBForCompaction) {
	s.ConcurrencyLimitScheduler.Register(goroutinesPerCompaction, guardedCompactor{db, s.health})
}

// grantWaitingCompactions applies a raised concurrency limit: releasing a grant grants all free ones.
func (s *compactionScheduler) grantWaitingCompactions() {
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}

// A guardedCompactor allows no compaction once the store has failed.
type guardedCompactor struct {
	pebble.DBForCompaction
	health *health
}

// GetAllowedWithoutPermission implements pebble.DBForCompaction.
func (c guardedCompactor) GetAllowedWithoutPermission() int {
	if c.health.getFailure() != nil {
		return 0
	}
	return c.DBForCompaction.GetAllowedWithoutPermission()
}
