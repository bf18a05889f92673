// Package readpolicy has values of gateway.ReadConfig that make the rare ways to serve a read the usual ones. They cost more than
// the defaults (journal/quorum-reads.md), and every result must stay linearizable with them.
package readpolicy

import (
	"time"

	"github.com/kiwave/kvgate/internal/gateway/readplan"
)

// AddNoReads is a gateway.ReadPath that leaves every read to the leader, as the fallback and the requests with writes do.
func AddNoReads[C readplan.Cluster](plan readplan.Plan[C], _ []*readplan.Attempt) readplan.Plan[C] {
	return plan
}

// AddFollowerReads is a gateway.ReadPath that asks both followers for the data, as the hedge of a late leader does.
func AddFollowerReads[C readplan.Cluster](plan readplan.Plan[C], attempts []*readplan.Attempt) readplan.Plan[C] {
	for _, attempt := range attempts {
		plan.AddEveryReplica(attempt, false)
	}
	return plan
}

// EagerHotPartitions is a gateway.HotPartitionPolicy that keeps and uses a snapshot of any partition that is read.
type EagerHotPartitions struct{}

// ShouldSample samples every request.
func (EagerHotPartitions) ShouldSample() bool { return true }

// IsHot accepts any number of samples.
func (EagerHotPartitions) IsHot(int) bool { return true }

// ShouldValidate uses a snapshot even if that adds frames.
func (EagerHotPartitions) ShouldValidate(bool) bool { return true }

// GetLoadBackoff does not grow with the failures.
func (EagerHotPartitions) GetLoadBackoff(int) time.Duration { return 2 * time.Millisecond }

// NoHotPartitions is a gateway.HotPartitionPolicy that keeps no snapshot.
type NoHotPartitions struct{ EagerHotPartitions }

// ShouldSample samples no request.
func (NoHotPartitions) ShouldSample() bool { return false }
