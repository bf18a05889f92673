package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxCaughtUpLag is how many committed entries a caught-up replica may have left to apply.
	maxCaughtUpLag = 1024
	// maxReplicationDelay is how long a follower may lack a committed entry before it counts as
	// lagging. A limit in entries would flap on a busy shard and miss a frozen follower of a quiet one.
	maxReplicationDelay = time.Second
)

// commitSamples are a leader's last two samples of its commit index, at least maxReplicationDelay apart.
type commitSamples struct {
	olderIndex, newerIndex uint64
	sampledAt              time.Duration
}

// listLaggingReplicaIDs requires a leader.
func (r *Replica) listLaggingReplicaIDs() (replicaIDs []uint64) {
	samples := &r.leading.commitSamples
	if r.now-samples.sampledAt >= maxReplicationDelay {
		*samples = commitSamples{olderIndex: samples.newerIndex, newerIndex: r.status.GetCommit(), sampledAt: r.now}
	}
	firstIndex, _ := r.log.FirstIndex() // It cannot fail.
	r.rawNode.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		needsSnapshot := progress.State == tracker.StateSnapshot || progress.Next < firstIndex
		// Operators stop a node once the status shows full replication, which this demotion is about to end.
		isBeingDemoted := r.proposals.change != nil && r.proposals.change.lostVoterID == replicaID
		remote := r.members.getPeer(replicaID)
		isInCrashLoop := remote != nil && remote.GetState().Assessment.CrashLoopStartedAt != 0
		if replicaID != r.ID && (needsSnapshot || isBeingDemoted || isInCrashLoop || progress.Match < samples.olderIndex) {
			replicaIDs = append(replicaIDs, replicaID)
		}
	})
	return replicaIDs
}

// unsyncedDemotion is an applied change from the joint descriptor previous, whose commit index is not synced yet.
type unsyncedDemotion struct {
	previous    *wire.ShardDescriptor
	configIndex uint64
}

// deferDemotionReport keeps previous in the reports until the log is durable. A report of the demotion promises
// that the remaining voters can lose power, and then restart without the demoted one.
func (r *Replica) deferDemotionReport(previous *wire.ShardDescriptor) {
	demotion := &unsyncedDemotion{previous, r.GetDescriptor().ConfigIndex}
	r.unsyncedDemotion = demotion
	r.log.Append(r.log.HardState(), nil, func() {
		r.enqueueTask(func() {
			if r.unsyncedDemotion == demotion {
				r.unsyncedDemotion, r.isReportOutdated = nil, true
			}
		})
	})
}

// getReportedDescriptor does not defer a later change, because a quorum has synced the demotion's commit index with that entry.
func (r *Replica) getReportedDescriptor() *wire.ShardDescriptor {
	descriptor := r.GetDescriptor()
	if demotion := r.unsyncedDemotion; demotion != nil && demotion.configIndex == descriptor.GetConfigIndex() {
		return demotion.previous
	}
	return descriptor
}

// publishReport stores the replica's part of the node report, so that a report never waits for a
// worker.
func (r *Replica) publishReport() {
	r.isReportOutdated = false
	if r.isDestroyed() {
		return
	}
	state, last := r.GetState(), r.getLogPosition(r.getLastIndex())
	report := &wire.ReplicaReport{
		ShardId: r.ShardID, ReplicaId: r.ID, Shard: r.getReportedDescriptor(), AppliedIndex: state.GetAppliedIndex(),
		Term: r.log.HardState().Term, CommitIndex: r.log.HardState().Commit, Recovering: r.recovery != nil,
		LastLogTerm: last.LogTerm, LastLogIndex: last.LogIndex, VersionSamples: r.versions.listSamples(), Corrupt: state.GetIsCorrupt(),
		EntryVersion: state.GetEntryVersion(),
	}
	defer r.report.Store(report)
	if r.recovery != nil {
		report.AwaitedNodeIds = r.recovery.awaitedNodeIDs
		return
	}
	if r.status.Lead == raft.None {
		if r.isBelowFloor() {
			report.AwaitedNodeIds = r.listUnreachableNodeIDs()
		}
		return
	}
	report.LeaderNodeId = r.members.nodeIDs[r.status.Lead]
	report.CaughtUp = !r.isBelowFloor() && state.GetAppliedTerm() == report.Term &&
		report.AppliedIndex+maxCaughtUpLag >= r.following.leader.CommitIndex
	if current := r.leadership.Load(); current != nil {
		report.Serving, report.LaggingReplicaIds = current.HasLiveQuorum(), r.listLaggingReplicaIDs()
		for _, member := range current.Descriptor.Replicas {
			if r.isReplicating(member.Id) {
				report.ReplicatingReplicaIds = append(report.ReplicatingReplicaIds, member.Id)
			}
		}
	}
	isLive := func(replicaID uint64) bool { return r.members.getPeer(replicaID).IsLive() }
	if !report.CaughtUp || slices.ContainsFunc(report.LaggingReplicaIds, isLive) {
		r.scheduleTick(activeTickInterval)
	}
}

// BuildReport returns a copy of the latest report, with the usage and the checksum.
func (p *publishedState) BuildReport() *wire.ReplicaReport {
	report := p.report.Load().CloneVT()
	report.Usage = p.usage.getUsage(report.Shard.GetHashRange())
	if checksum := p.checksum.Load(); checksum != nil {
		report.ChecksumIndex, report.Checksum = checksum.index, checksum.value
	}
	return report
}

// IsRecovering reports whether the replica waited for its floor at its latest report.
func (p *publishedState) IsRecovering() bool { return p.report.Load().GetRecovering() }
