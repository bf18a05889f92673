package replica

import (
	"maps"
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/storage/snapshot"
	"github.com/kiwave/kvgate/internal/wire"
)

// snapshotProgressTable has, by replica ID, the followers whose snapshot the leader of term has started and not completed.
type snapshotProgressTable struct {
	mutex      sync.Mutex
	term       uint64
	byFollower map[uint64]*snapshot.Progress
}

func (t *snapshotProgressTable) getProgress(followerID, term uint64) *snapshot.Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if term > t.term {
		t.term, t.byFollower = term, map[uint64]*snapshot.Progress{}
	}
	if t.byFollower[followerID] == nil {
		t.byFollower[followerID] = &snapshot.Progress{}
	}
	return t.byFollower[followerID]
}

func (t *snapshotProgressTable) removeFollower(followerID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byFollower, followerID)
}

// ListSnapshotProgress returns the followers that wait for a snapshot from this leader, in the order of their IDs.
func (r *Replica) ListSnapshotProgress() (reports []*wire.SnapshotProgress) {
	table, current := &r.snapshotProgress, r.leadership.Load()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.byFollower) == 0 || current == nil || current.Term != table.term {
		return nil
	}
	for _, followerID := range slices.Sorted(maps.Keys(table.byFollower)) {
		if r.GetDescriptor().FindReplica(followerID) == nil {
			delete(table.byFollower, followerID)
		} else {
			reports = append(reports, table.byFollower[followerID].BuildReport(followerID))
		}
	}
	return reports
}
