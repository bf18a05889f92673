package storage

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kiwave/kvgate/internal/transport"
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
func (r *replica) listLaggingReplicaIDs() (replicaIDs []uint64) {
	samples := &r.election.commitSamples
	if r.now-samples.sampledAt >= maxReplicationDelay {
		*samples = commitSamples{olderIndex: samples.newerIndex, newerIndex: r.status.GetCommit(), sampledAt: r.now}
	}
	firstIndex, _ := r.log.FirstIndex() // It cannot fail.
	r.rawNode.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		needsSnapshot := progress.State == tracker.StateSnapshot || progress.Next < firstIndex
		if replicaID != r.id && (needsSnapshot || progress.Match < samples.olderIndex) {
			replicaIDs = append(replicaIDs, replicaID)
		}
	})
	return replicaIDs
}

// publishReport stores the replica's part of the node report, so that a report never waits for a
// worker.
func (r *replica) publishReport() {
	r.election.reportOutdated = false
	if r.isDestroyed() {
		return
	}
	state, last := r.getState(), r.getLogPosition(r.getLastIndex())
	report := &wire.ReplicaReport{
		ShardId: r.shardID, ReplicaId: r.id, Shard: state.GetShard(), AppliedIndex: state.GetAppliedIndex(),
		Term: r.log.HardState().Term, CommitIndex: r.log.HardState().Commit, Recovering: r.recovery != nil,
		LastLogTerm: last.LogTerm, LastLogIndex: last.LogIndex,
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
	report.LeaderNodeId = r.nodeIDs[r.status.Lead]
	report.CaughtUp = !r.isBelowFloor() && state.GetAppliedTerm() == report.Term &&
		report.AppliedIndex+maxCaughtUpLag >= r.election.leaderCommitIndex
	if current := r.leadership.Load(); current != nil {
		report.Serving, report.LaggingReplicaIds = current.hasLiveQuorum(), r.listLaggingReplicaIDs()
		for _, member := range current.descriptor.Replicas {
			if r.isReplicating(member.Id) {
				report.ReplicatingReplicaIds = append(report.ReplicatingReplicaIds, member.Id)
			}
		}
	}
	isLive := func(replicaID uint64) bool { return r.getPeer(replicaID).IsLive() }
	if !report.CaughtUp || slices.ContainsFunc(report.LaggingReplicaIds, isLive) {
		r.scheduleTick(activeTickInterval)
	}
}

func (n *Node) handleNodeReport(call *transport.Call, request *wire.NodeReportRequest) {
	report := n.buildReport()
	if report.ReplicasDigest = computeReplicasDigest(report.Replicas); report.ReplicasDigest == request.KnownReplicasDigest {
		report.Replicas, report.GatewayAddresses = nil, nil
	}
	call.Reply(report)
}

// computeReplicasDigest omits the fields that change with every request. It ignores the order of
// replicas, and never returns 0.
func computeReplicasDigest(replicas []*wire.ReplicaReport) (digest uint64) {
	for _, r := range replicas {
		appliedIndex, commitIndex, lastLogIndex, usage := r.AppliedIndex, r.CommitIndex, r.LastLogIndex, r.Usage
		r.AppliedIndex, r.CommitIndex, r.LastLogIndex, r.Usage = 0, 0, 0, nil
		digest += computeDigest(r)
		r.AppliedIndex, r.CommitIndex, r.LastLogIndex, r.Usage = appliedIndex, commitIndex, lastLogIndex, usage
	}
	return max(digest, 1)
}

func (n *Node) buildReport() *wire.NodeReport {
	state := n.ClusterState()
	report := &wire.NodeReport{
		Node:                n.describeSelf(),
		Incarnation:         n.incarnation,
		ClusterId:           state.GetClusterId(),
		ClusterStateVersion: state.GetVersion(),
		MaxEntryVersion:     n.config.MaxEntryVersion,
		DiskFreeBytes:       n.disk.freeBytes.Load(),
		DiskStalled:         n.getHealth().IsStalled,
		DiskFull:            n.disk.full.Load(),
		DiskSlow:            n.health.isDiskSlow.Load(),
		Condition:           n.getHealth().Condition,
		GatewayAddresses:    n.gateways.list.load().GetAddresses(),
	}
	for _, member := range n.replicas.load().byShard {
		replicaReport := member.report.Load().CloneVT()
		replicaReport.Usage = member.usage.getUsage(replicaReport.Shard.GetHashRange())
		replicaReport.RefusalReasons = member.listRefusalReasons()
		if checksum := member.checksum.Load(); checksum != nil {
			replicaReport.ChecksumIndex, replicaReport.Checksum = checksum.index, checksum.value
		}
		if report.DiskStalled || n.scope.IsStopped() {
			replicaReport.Serving, replicaReport.CaughtUp = false, false
		}
		report.Replicas = append(report.Replicas, replicaReport)
	}
	now := n.scope.GetUptime()
	for _, remote := range n.peers.List() {
		if remote.IsIdle() {
			continue
		}
		peerReport := &wire.PeerReport{NodeId: remote.ID, Judgement: remote.GetState().Assessment.Judgement}
		if peerState := remote.GetState(); !peerState.IsLive {
			peerReport.UnreachableMs = uint64(max((now - peerState.LiveAt).Milliseconds(), 1))
			peerReport.Refused, peerReport.NeverAnswered = peerState.IsRefused, peerState.Incarnation == 0
		}
		report.Peers = append(report.Peers, peerReport)
	}
	return report
}
