package storage

import (
	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func (n *Node) handleNodeReport(call *transport.Call, request *wire.NodeReportRequest) {
	report := n.buildReport()
	if report.ReplicasDigest = computeReplicasDigest(report.Replicas); report.ReplicasDigest == request.KnownReplicasDigest {
		report.Replicas, report.GatewayAddresses, report.DrainedGatewayAddresses = nil, nil, nil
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
		TimeMs:              n.peers.ReadClock().WallMs,
		MaxEntryVersion:     n.config.MaxEntryVersion,
		DiskFreeBytes:       n.disk.freeBytes.Load(),
		DiskReserveBytes:    uint64(n.disk.getBudget().reserveBytes),
		DiskGrowthBytes:     new(n.projectGrowthBytes()),
		DiskStalled:         n.getHealth().IsStalled,
		DiskFull:            n.isDiskFull(),
		DiskExhausted:       n.getSpaceLevel() == health.SpaceExhausted,
		DiskSlow:            n.health.isDiskSlow.Load(),
		Condition:           n.getHealth().Condition,
		GatewayAddresses:    n.gateways.list.load().GetAddresses(),
	}
	report.SnapshotError = n.snapshots.GetStoreError()
	// The controller takes this report's free space for too little if it comes with a refusal.
	roomBytes := int64(report.DiskFreeBytes) - int64(report.DiskReserveBytes+report.GetDiskGrowthBytes())
	report.RefusedShardIds = n.snapshots.ListRefusedShardIDs(roomBytes)
	report.DrainedGatewayAddresses = n.gateways.listDrainedAddresses()
	for _, member := range n.replicas.GetTable().ByShard {
		replicaReport := member.BuildReport()
		replicaReport.RefusalReasons = n.listRefusalReasons(member)
		replicaReport.Snapshots = member.ListSnapshotProgress()
		replicaReport.SnapshotLacksSpace = n.snapshots.LacksSpace(replicaReport.ShardId, replicaReport.ReplicaId, roomBytes)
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
		peerReport := &wire.PeerReport{NodeId: remote.ID, ReportedCondition: remote.GetState().Assessment.ReportedCondition}
		peerState := remote.GetState()
		if startedAt := peerState.Assessment.CrashLoopStartedAt; startedAt != 0 {
			peerReport.CrashLoopMs = uint64(max((now - startedAt).Milliseconds(), 1))
		}
		if peerState.IsLive {
			peerReport.ClockConflictMs = peerState.Clock.GetConflictMs(n.peers.ReadClock())
		} else {
			peerReport.UnreachableMs = uint64(max((now - peerState.LiveAt).Milliseconds(), 1))
			peerReport.Refused, peerReport.NeverAnswered = peerState.IsRefused, peerState.Incarnation == 0
		}
		report.Peers = append(report.Peers, peerReport)
	}
	return report
}
