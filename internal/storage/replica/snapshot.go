package replica

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/raftlog"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/storage/snapshot"
	"github.com/kiwave/kvgate/internal/wire"
)

// snapshotRetryDelay separates a failed transfer from the next one to the same follower.
const snapshotRetryDelay = 250 * time.Millisecond

const (
	catchUpCheckInterval = time.Second
	// catchUpStallTimeout is how long the log is kept for a follower that accepts no entry after its snapshot.
	catchUpStallTimeout = time.Minute
)

// ReplacementSnapshotInterval separates the snapshots to a full disk, which may not fit.
const ReplacementSnapshotInterval = 10 * time.Second

// startSnapshot handles Raft's request to send a snapshot. The follower installs it outside Raft,
// since committed state is valid in any term, and then acknowledges the leader's next probe.
func (r *Replica) startSnapshot(message *raftpb.Message) {
	followerID, remote, term := message.GetTo(), r.members.getPeer(message.GetTo()), r.status.GetTerm()
	r.log.Retain(message.Snapshot.GetMetadata().GetIndex())
	// Raft continues from the index of its request, which a wait for a slot can leave before the log's start. It then asks
	// again, although the log continues the installed snapshot. Finishing that request makes it probe the follower.
	firstIndex, _ := r.log.FirstIndex() // It cannot fail.
	isInstalled := r.snapshotProgress.takeInstalledIndex(followerID, term) >= max(firstIndex-1, 1)
	r.config.Scope.Spawn(func() {
		status := raft.SnapshotFinish
		if isInstalled {
			r.logger.Debug("snapshot skipped", "follower_replica_id", followerID)
		} else if err := r.sendSnapshot(remote, followerID, term); err != nil {
			r.logger.Info("snapshot failed", "follower_replica_id", followerID, "error", err)
			status = raft.SnapshotFailure
			r.config.Scope.Sleep(snapshotRetryDelay)
		}
		r.enqueueTask(func() {
			if r.isLeaderInTerm(term) {
				r.rawNode.ReportSnapshot(followerID, status)
				r.scheduleTick(0)
			}
		})
	})
}

func (r *Replica) isLeaderInTerm(term uint64) bool {
	return r.rawNode != nil && r.status.RaftState == raft.StateLeader && r.status.GetTerm() == term
}

// sendReplacementSnapshot offers the shard's current rows to a follower whose disk is critical. That
// follower is sent no entries, so it would otherwise never receive the deletes that free its disk.
func (r *Replica) sendReplacementSnapshot(remote *peer.Peer, followerID uint64) {
	if r.leading.isReplacing || r.now < r.leading.nextReplacementAt {
		return
	}
	r.leading.isReplacing = true
	term := r.status.GetTerm()
	r.config.Scope.Spawn(func() {
		// The output of a compaction makes a full disk critical for a moment. A second copy of the shard would then only take its reserve.
		const delay = ReplacementSnapshotInterval / 5
		if r.config.Scope.Sleep(delay) && remote.GetState().Health.Space >= health.SpaceCritical {
			if err := r.sendSnapshot(remote, followerID, term); err != nil {
				r.logger.Debug("replacement snapshot failed", "follower_replica_id", followerID, "error", err)
			}
		}
		r.enqueueTask(func() {
			r.leading.isReplacing = false
			r.leading.nextReplacementAt = r.now + ReplacementSnapshotInterval - delay
		})
	})
}

func (r *Replica) sendSnapshot(remote *peer.Peer, followerID, term uint64) error {
	follower := snapshot.Follower{
		Peer: remote, ReplicaID: followerID, Progress: r.snapshotProgress.getProgress(followerID, term), GetDescriptor: r.GetDescriptor,
	}
	var pin *raftlog.Pin
	var snapshotIndex uint64
	err := r.config.Snapshots.Send(follower, func() (source *kv.Snapshot, err error) {
		err = r.runTask(func() {
			if r.isLeaderInTerm(term) && r.GetDescriptor().FindReplica(followerID) != nil {
				source = r.shard.Load().NewSnapshot()
				snapshotIndex = source.State().AppliedIndex
				pin = r.log.Pin(snapshotIndex)
			}
		})
		if source == nil && err == nil {
			err = errors.New("the leader or the configuration changed")
		}
		return source, err
	})
	if err != nil {
		if pin != nil {
			pin.Release()
		}
		return err
	}
	r.snapshotProgress.recordInstallation(followerID, term, snapshotIndex)
	r.config.Scope.Spawn(func() {
		defer pin.Release()
		if r.waitForCatchUp(pin, followerID, term, snapshotIndex) {
			r.snapshotProgress.recordCatchUp(followerID)
		}
	})
	return nil
}

// waitForCatchUp advances pin with a follower that has installed the snapshot at snapshotIndex, and reports whether it has
// caught up. It gives up on one that has stalled or whose lag has doubled, which bounds the pinned entries.
func (r *Replica) waitForCatchUp(pin *raftlog.Pin, followerID, term, snapshotIndex uint64) bool {
	matchIndex, matchedAt := snapshotIndex, time.Now()
	for previousCommitIndex, maxLag := uint64(0), uint64(0); r.config.Scope.Sleep(catchUpCheckInterval); {
		var reportedIndex, commitIndex uint64
		if err := r.runTask(func() {
			if r.isLeaderInTerm(term) && r.GetDescriptor().FindReplica(followerID) != nil {
				reportedIndex, commitIndex = r.getProgress(followerID).Match, r.status.GetCommit()
			}
		}); err != nil || commitIndex == 0 {
			return false
		}
		if reportedIndex >= cmp.Or(previousCommitIndex, commitIndex) {
			return true
		}
		if reportedIndex > matchIndex {
			matchIndex, matchedAt = reportedIndex, time.Now()
			pin.Advance(matchIndex)
		}
		lag := commitIndex - min(matchIndex, commitIndex)
		previousCommitIndex, maxLag = commitIndex, cmp.Or(maxLag, 2*lag)
		if lag > maxLag || time.Since(matchedAt) > catchUpStallTimeout {
			return false
		}
	}
	return false
}

// InstallSnapshot gives a completely received snapshot to the replica that its first chunk names.
func (s *Set) InstallSnapshot(first *wire.SnapshotChunk, receiver *kv.SnapshotReceiver) error {
	descriptor := first.State.Shard
	member, _ := s.resolveReplica(replicaKey{descriptor.ShardId, first.ToReplicaId})
	if member == nil || member.ID != first.ToReplicaId || descriptor.FindReplicaOnNode(s.config.NodeID).GetId() != member.ID {
		return fmt.Errorf("replica_id=%d is not on this node", first.ToReplicaId)
	}
	var installErr error
	if err := member.runTask(func() {
		installErr = member.installSnapshot(first.State, receiver)
		if installErr != nil && !errors.Is(installErr, kv.ErrRangeConflict) && !errors.Is(installErr, kv.ErrNoSpaceToInstall) {
			s.config.Scope.Fail(installErr)
		}
	}); err != nil {
		return err
	}
	return installErr
}

// installSnapshot replaces the applied state and restarts Raft from it, as a restart would.
func (r *Replica) installSnapshot(state *wire.ShardState, receiver *kv.SnapshotReceiver) error {
	if r.isDestroyed() || r.leadership.Load() != nil || state.AppliedIndex <= r.GetState().GetAppliedIndex() {
		return nil
	}
	if err := r.applyCommittedSplits(state.Shard); err != nil || r.isDestroyed() {
		return err
	}
	// A quorum read that overlaps the installation has arbitrary results.
	r.quorumReads.touches.touchAll(state.AppliedIndex)
	shard, err := receiver.Install()
	if err != nil {
		return err
	}
	r.replaceShard(shard)
	r.config.Metrics.SnapshotsInstalled.Inc()
	r.logger.Debug("snapshot installed", "applied_index", state.AppliedIndex)
	return nil
}

func (r *Replica) replaceShard(shard *kv.Shard) {
	r.shard.Store(shard)
	r.versions = versionSamples{}
	r.members.learnReplicas(r.GetDescriptor())
	r.reconcileLog()
	r.set.update(func(*Table) {})
	if r.rawNode != nil {
		r.updateWitness()
		r.startRaft()
	}
}

// TakeLeaderSnapshot returns nil unless this node leads the shard of hash with correct data, and has no split of it in flight.
func (s *Set) TakeLeaderSnapshot(hash uint64) (source *kv.Snapshot, current *Leadership) {
	table := s.GetTable()
	position := table.FindByHash(hash)
	if position < 0 {
		return nil, nil
	}
	member := table.ByHash[position]
	// If the node stops, the task does not run.
	_ = member.runTask(func() {
		if current = member.leadership.Load(); current != nil && !member.IsCorruptLeader() && member.proposedSplitHash.Load() == 0 &&
			member.GetDescriptor().HashRange.Contains(hash) {
			source = member.shard.Load().NewSnapshot()
		}
	})
	return source, current
}
