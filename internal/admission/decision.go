package admission

// Decision describes an action that a sidecar has admitted itself, for the requests that carry its calls.
// The zero value leaves the decision to the gateway.
type Decision struct {
	// ActionID has a rank that Level admits.
	ActionID uint64
	Level    float32
	// InProgress means that an earlier request of the action has been answered.
	InProgress bool
	// HasIntents marks a step of a sidecar's prepared batch. It must not share a frame with calls that may wait for that batch.
	HasIntents bool
}

// Merge returns the decision of a request that carries the calls of both actions. It protects the
// request if either action is in progress.
func (d Decision) Merge(other Decision) Decision {
	if d.ActionID == 0 || other.Level > d.Level {
		d.ActionID, d.Level = other.ActionID, other.Level
	}
	d.InProgress = d.InProgress || other.InProgress
	return d
}
