package storage

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// timeAdvanceInterval bounds how far an idle shard's replicated time lags, which delays the
	// removal of expired rows and request records.
	timeAdvanceInterval = 10 * time.Minute
	// recordPurgeInterval lets the shards of a node, whose records expire at the same hour, share a compaction.
	recordPurgeInterval = time.Minute
)

// proposeMaintenance proposes a command without requests if the shard needs one. Every command advances
// the time and the entry version, so a shard with writes in flight does not.
func (r *replica) proposeMaintenance(current *leadership) {
	state := r.getState()
	if len(state.RecordMigrationCursor) > 0 && !r.node.disk.full.Load() {
		r.scheduleTick(activeTickInterval)
		isMigrating := slices.ContainsFunc(r.proposals.inFlight, func(own *proposal) bool { return own.command.MigrateRecords })
		if !isMigrating && !r.node.getHealth().IsCongested {
			r.propose(current, &proposal{command: &wire.Command{MigrateRecords: true}})
			return
		}
	}
	isTimeOutdated := current.getTimeMs(r.node.peers.ReadClock()) > state.TimeMs+uint64(r.node.getTimeAdvanceInterval(current).Milliseconds())
	if len(r.proposals.inFlight) == 0 && (isTimeOutdated || r.selectEntryVersion() > state.EntryVersion) {
		r.propose(current, &proposal{command: &wire.Command{}})
	}
}

// runRecordPurge removes the bytes of expired request records from the disk.
func (n *Node) runRecordPurge() {
	for n.scope.Sleep(recordPurgeInterval) {
		// A failed store stops the node by itself, and the next pass repeats the work.
		if err := n.store.PurgeRecords(n.scope.Context()); err != nil && !n.scope.IsStopped() {
			n.logger.Warn("purging expired request records failed", "error", err)
		}
	}
}
