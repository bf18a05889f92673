package readplan

// TaskState says who is responsible for the next step of an operation.
type TaskState uint8

const (
	// TaskUnsent is new or parked, and the next dispatch sends it on the leader's path.
	TaskUnsent TaskState = iota
	// TaskInFlight is in exactly one frame of the leader's path.
	TaskInFlight
	// TaskHeld belongs to a first attempt.
	TaskHeld
	// TaskCached is a hit in the gateway's cache that waits for its validation.
	TaskCached
	// TaskPaced is a large read, or a call above max_outstanding_calls, that waits for its tenant's turn.
	TaskPaced
	// TaskFinished has its result.
	TaskFinished
)

// IsOnLeaderPath reports whether a dispatch may send, move or refuse the task.
func (s TaskState) IsOnLeaderPath() bool {
	return s == TaskUnsent || s == TaskInFlight
}

// Leave makes a task in the state expected unsent. An attempt can end after its task has finished.
func (s *TaskState) Leave(expected TaskState) {
	if *s == expected {
		*s = TaskUnsent
	}
}
