package balancer

import "time"

const (
	retryRatio = 0.10
	hedgeRatio = 0.05
	// budgetLifetime is the time constant with which unused credit expires, so that a long healthy
	// period cannot finance a retry storm.
	budgetLifetime = 5 * time.Second
	// The floor lets a nearly idle client retry: floorFrames at once, then one per floorInterval.
	floorFrames   = 10
	floorInterval = 2 * time.Second
)

// Budget limits re-sent calls to a ratio of all calls, plus a small floor of whole frames.
type Budget struct {
	ratio       float64
	creditCalls float64
	// usedFloor is the part of floorFrames that has not been refilled yet.
	usedFloor float64
	updatedAt time.Time
}

// NewRetryBudget returns the budget for retries.
func NewRetryBudget() Budget { return Budget{ratio: retryRatio} }

// NewHedgeBudget returns the budget for speculative hedges.
func NewHedgeBudget() Budget { return Budget{ratio: hedgeRatio} }

// Deposit credits the first attempt of callCount calls.
func (b *Budget) Deposit(now time.Time, callCount int) {
	b.decayCredit(now)
	b.creditCalls += b.ratio * float64(callCount)
}

// Withdraw reports whether a frame with callCount calls may be re-sent, and charges it if so.
func (b *Budget) Withdraw(now time.Time, callCount int) bool {
	b.decayCredit(now)
	switch {
	case b.creditCalls >= float64(callCount):
		b.creditCalls -= float64(callCount)
	case b.usedFloor+1 <= floorFrames:
		b.usedFloor++
	default:
		return false
	}
	return true
}

func (b *Budget) decayCredit(now time.Time) {
	elapsed := float64(now.Sub(b.updatedAt))
	if elapsed <= 0 {
		return
	}
	b.creditCalls *= max(1-elapsed/float64(budgetLifetime), 0)
	b.usedFloor = max(b.usedFloor-elapsed/float64(floorInterval), 0)
	b.updatedAt = now
}
