package storage

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestOnlyAGainedLeadershipChangesTheDigest(t *testing.T) {
	n, members := &Node{id: 1, peers: &peer.Set{}}, []*replica{{shardID: 1}, {shardID: 2}}
	n.replicas.table.Store(&replicaTable{byHash: members})
	buildLeadership := func(term, lastHash uint64) *leadership {
		return &leadership{term: term, descriptor: &wire.ShardDescriptor{HashRange: &wire.HashRange{Last: lastHash}}}
	}
	members[0].leadership.Store(buildLeadership(1, 10))
	var digests []uint64
	for _, step := range []struct {
		name         string
		second       *leadership
		expectedGain bool
	}{
		{"start", buildLeadership(1, 20), true},
		{"no change", buildLeadership(1, 20), false},
		{"loss", nil, false},
		{"return in the same term", buildLeadership(1, 20), true},
		{"new term", buildLeadership(2, 20), true},
		{"split", buildLeadership(2, 15), true},
	} {
		members[1].leadership.Store(step.second)
		hasGained, digest := n.rebuildLeadership(), n.leadership.load().Digest
		if isNew := !slices.Contains(digests, digest); hasGained != step.expectedGain || isNew != step.expectedGain {
			t.Errorf("%s: has_gained=%v and is_new_digest=%v, expected %v", step.name, hasGained, isNew, step.expectedGain)
		}
		digests = append(digests, digest)
	}
}

func TestALargeFleetsJoinsWaitForThePruneButAWithdrawalDoesNot(t *testing.T) {
	const gatewayCount = 2 * minPacedGatewayCount
	var registry gatewayRegistry
	now := time.Now()
	requireListed := func(expected int) {
		t.Helper()
		if count := len(registry.list.load().GetAddresses()); count != expected {
			t.Fatalf("the list has %d gateways, expected %d", count, expected)
		}
	}
	for index := range gatewayCount {
		registry.announce(context.Background(), &wire.WatchLeadershipRequest{GatewayId: uint64(index), GatewayAddress: strconv.Itoa(index)}, now)
	}
	requireListed(minPacedGatewayCount - 1)
	registry.prune(now)
	requireListed(gatewayCount)
	registry.announce(context.Background(), &wire.WatchLeadershipRequest{GatewayId: 0}, now)
	requireListed(gatewayCount - 1)
	registry.prune(now.Add(2 * announcementGrace))
	requireListed(0)
}
