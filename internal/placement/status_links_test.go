package placement

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// storage-0 leads shard 1, and storage-1 reports about storage-2.
func TestStatusChecksTheLinkBetweenFollowers(t *testing.T) {
	for name, test := range map[string]struct {
		peer     *wire.PeerReport
		isBroken bool
	}{
		"late heartbeat":         {&wire.PeerReport{UnreachableMs: 300}, false},
		"silent":                 {&wire.PeerReport{UnreachableMs: 1000}, true},
		"refused":                {&wire.PeerReport{UnreachableMs: 1, Refused: true}, true},
		"silent since a restart": {&wire.PeerReport{UnreachableMs: 1, NeverAnswered: true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, 3, 3, 1, Policy{})
			reports := m.BuildReports()
			test.peer.NodeId = reports[2].Node.Id
			reports[1].Peers = []*wire.PeerReport{test.peer}
			status := SummarizeStatus(NewClusterView(m.State, reports))
			requireEqual(t, "under_replicated_shard_count", int(status.UnderReplicatedShardCount), 2*toInt(test.isBroken))
			if test.isBroken {
				requireEqual(t, "cause", status.Problems[1].Cause, "the voters on storage-1 and storage-2 cannot reach each other")
			}
		})
	}
}

func TestStatusRequiresTwoVotersThatGatewaysReach(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 1, Policy{})
	reports := m.BuildReports()
	for index, expectedCount := range []uint32{0, 2} {
		reports[index+1].Condition = wire.NodeCondition_NODE_CONDITION_UNREACHABLE
		requireEqual(t, "under_replicated_shard_count", SummarizeStatus(NewClusterView(m.State, reports)).UnderReplicatedShardCount, expectedCount)
	}
}
