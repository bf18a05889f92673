package replica

import (
	"maps"
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/storage/snapshot"
	"github.com/kiwave/kvgate/internal/wire"
)

// snapshotProgressTable has, by replica ID, the followers whose snapshot the leader of term has started.
type snapshotProgressTable struct {
	mutex      sync.Mutex
	term       uint64
	byFollower map[uint64]*followerSnapshots
}

type followerSnapshots struct {
	// progress is nil unless the follower waits for a snapshot.
	progress *snapshot.Progress
	// installedCount is reset when the follower catches up.
	installedCount uint32
	// installedIndex is the applied index of the last installed snapshot, or 0 after takeInstalledIndex.
	installedIndex uint64
}

// getFollowerLocked returns an entry outside the table if term has ended.
func (t *snapshotProgressTable) getFollowerLocked(followerID, term uint64) *followerSnapshots {
	if term < t.term {
		return &followerSnapshots{}
	}
	if term > t.term {
		t.term, t.byFollower = term, map[uint64]*followerSnapshots{}
	}
	if t.byFollower[followerID] == nil {
		t.byFollower[followerID] = &followerSnapshots{}
	}
	return t.byFollower[followerID]
}

func (t *snapshotProgressTable) getProgress(followerID, term uint64) *snapshot.Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	follower := t.getFollowerLocked(followerID, term)
	if follower.progress == nil {
		follower.progress = &snapshot.Progress{}
	}
	return follower.progress
}

func (t *snapshotProgressTable) recordInstallation(followerID, term, index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	follower := t.getFollowerLocked(followerID, term)
	*follower = followerSnapshots{installedCount: follower.installedCount + 1, installedIndex: index}
}

// takeInstalledIndex returns each index once, so a follower that has lost its snapshot gets another at the next request.
func (t *snapshotProgressTable) takeInstalledIndex(followerID, term uint64) (index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	follower := t.getFollowerLocked(followerID, term)
	index, follower.installedIndex = follower.installedIndex, 0
	return index
}

func (t *snapshotProgressTable) recordCatchUp(followerID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if follower := t.byFollower[followerID]; follower != nil {
		follower.installedCount = 0
	}
}

// ListSnapshotProgress returns the followers that wait for a snapshot from this leader, in the order of their IDs.
func (p *publishedState) ListSnapshotProgress() (reports []*wire.SnapshotProgress) {
	table, current := &p.snapshotProgress, p.leadership.Load()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.byFollower) == 0 || current == nil || current.Term != table.term {
		return nil
	}
	for _, followerID := range slices.Sorted(maps.Keys(table.byFollower)) {
		if p.GetDescriptor().FindReplica(followerID) == nil {
			delete(table.byFollower, followerID)
		} else if follower := table.byFollower[followerID]; follower.progress != nil {
			report := follower.progress.BuildReport(followerID)
			report.InstalledCount = follower.installedCount
			reports = append(reports, report)
		}
	}
	return reports
}
