package replica

import "time"

// An entry costs its three replicas about 170 µs of CPU time besides its writes. Proposing one while another is in flight saves
// those writes a part of a round trip, which is worth a bounded share of a CPU. Above that rate, writes share fewer entries
// (journal/storage-cost.md).
const (
	overlapInterval = 2500 * time.Microsecond
	// maxOverlapBurst is the number of proposals that an unused budget allows at once.
	maxOverlapBurst = 16
	// minUnbudgetedBytes is the size from which the writes cost far more than their entry.
	minUnbudgetedBytes = 64 << 10
)

// overlapBudget is a token bucket for the proposals of a shard that overlap an earlier one. The zero value is full.
type overlapBudget struct {
	// fullAt is the uptime at which the bucket is full again.
	fullAt time.Duration
}

// admitProposal reports whether queued may be proposed beside an entry in flight. Otherwise the next pass asks again, and that
// entry's commit causes one.
func (b *overlapBudget) admitProposal(now time.Duration, queued []*Write) bool {
	if fullAt := max(b.fullAt, now) + overlapInterval; fullAt <= now+maxOverlapBurst*overlapInterval {
		b.fullAt = fullAt
		return true
	}
	sizeBytes := 0
	for _, write := range queued {
		if sizeBytes += write.sizeBytes; sizeBytes >= minUnbudgetedBytes {
			return true
		}
	}
	return false
}
