package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// timeAdvanceInterval bounds how far an idle shard's replicated time lags, which delays the
// removal of expired rows and request records.
const timeAdvanceInterval = 10 * time.Minute

// proposeMaintenance proposes a command without requests if the shard needs one. Every command advances
// the time and the entry version, so a shard with writes in flight does not.
func (r *replica) proposeMaintenance(current *leadership) {
	state := r.getState()
	isTimeOutdated := current.getTimeMs(r.node.readClock()) > state.TimeMs+uint64(timeAdvanceInterval.Milliseconds())
	if len(r.proposals.inFlight) == 0 && (isTimeOutdated || r.selectEntryVersion() > state.EntryVersion) {
		r.propose(current, &proposal{command: &wire.Command{}})
	}
}
