package storage

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/storage/replica"
)

const (
	// dropStepBytes is what one step scans. Its deletions delay the shard's writes.
	dropStepBytes = 256 << 10
	// dropPauseFactor is the pause after a step as a multiple of its duration, so the steps use a quarter of a core.
	dropPauseFactor = 3
	minDropPause    = time.Millisecond
	// congestedDropPause leaves 4 MiB/s while foreground requests wait for the CPU or the disk.
	congestedDropPause = 64 * time.Millisecond
	idleDropPause      = time.Second
)

// runDroppedKeyDeletion deletes the keys of dropped namespaces, one shard after another. See journal/namespace-life-cycle.md.
func (n *Node) runDroppedKeyDeletion() {
	var member *replica.Replica
	for pause := idleDropPause; n.scope.Sleep(pause); {
		if member = n.selectReplicaWithDroppedKeys(member); member == nil || n.getWritePressure() != "" {
			pause = idleDropPause
			continue
		}
		startedAt := time.Now()
		keyCount, err := member.DeleteDroppedKeys(dropStepBytes)
		if err != nil {
			n.scope.Fail(err)
			return
		}
		if keyCount > 0 {
			// Tombstones alone may never start a flush or a compaction.
			n.disk.reclaimUntil.Store(int64(n.scope.GetUptime() + reclamationDuration))
		}
		pause = min(max(dropPauseFactor*time.Since(startedAt), minDropPause), idleDropPause)
		if n.getHealth().IsCongested {
			pause = max(pause, congestedDropPause)
		}
	}
}

// selectReplicaWithDroppedKeys returns previous until that is done, and then the next one in hash order, or nil. Each drop restarts
// the scan of every shard, so starting at the first one would never reach the last while drops are frequent.
func (n *Node) selectReplicaWithDroppedKeys(previous *replica.Replica) *replica.Replica {
	members := n.replicas.GetTable().ByHash
	start := max(slices.Index(members, previous), 0)
	for offset := range members {
		if member := members[(start+offset)%len(members)]; len(member.GetState().GetDropCursor()) > 0 {
			return member
		}
	}
	return nil
}
