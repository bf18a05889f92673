package fault

import "time"

// Rules are the faults in force in one process. The zero value is none.
type Rules struct {
	// BlockedTo and BlockedFrom are addresses to and from which no data passes, on the connections
	// that this process dialed. As with TCP, the data arrives once the rule is lifted.
	BlockedTo, BlockedFrom []string
	// FlowsDroppedAt makes the connections that this process dialed before it lose all further data, also
	// after the rule is lifted.
	FlowsDroppedAt time.Time
	// ResponseLossRatio is the fraction of requests that are delivered but never answered.
	ResponseLossRatio float64
	// DuplicateRatio is the fraction of messages that are delivered again, later.
	DuplicateRatio float64
	// LateRequestRatio is the fraction of data requests that are delivered only late, and never answered.
	LateRequestRatio float64
	// HoldSnapshots delays the acknowledgement of every snapshot chunk until the rule is lifted.
	HoldSnapshots bool

	StallSyncs, FailSyncs, FillDisk bool
	ClockOffset                     time.Duration
	// LimitDisk leaves diskFillBytes of free space beyond the reserve, counted from when the rule starts.
	LimitDisk bool
}

// counter identifies an effect of Rules.
type counter int

const (
	blockedFrames counter = iota
	lostResponses
	duplicatedRequests
	duplicatedPeerMessages
	heldSnapshotChunks
	offsetClockReadings
	stalledSyncs
	diskErrors
	droppedFrames
	counterCount
)

// counters holds how often each effect has occurred since the process started.
type counters [counterCount]int64
