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
	n := &Node{peers: &peer.Set{}}
	first := []*wire.ShardLeader{{ShardId: 1, Term: 1, HashRange: &wire.HashRange{Last: 10}}}
	addSecond := func(term, lastHash uint64) []*wire.ShardLeader {
		return []*wire.ShardLeader{first[0], {ShardId: 2, Term: term, HashRange: &wire.HashRange{Last: lastHash}}}
	}
	var digests []uint64
	for _, step := range []struct {
		name         string
		leaders      []*wire.ShardLeader
		expectedGain bool
	}{
		{"start", addSecond(1, 20), true},
		{"no change", addSecond(1, 20), false},
		{"loss", first, false},
		{"return in the same term", addSecond(1, 20), true},
		{"new term", addSecond(2, 20), true},
		{"split", addSecond(2, 15), true},
	} {
		hasGained, digest := n.rebuildLeadership(step.leaders), n.leadership.load().Digest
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
		registry.registerGateway(context.Background(), &wire.WatchLeadershipRequest{GatewayId: uint64(index), GatewayAddress: strconv.Itoa(index)}, now)
	}
	requireListed(minPacedGatewayCount - 1)
	registry.prune(now)
	requireListed(gatewayCount)
	registry.registerGateway(context.Background(), &wire.WatchLeadershipRequest{GatewayId: 0}, now)
	requireListed(gatewayCount - 1)
	registry.prune(now.Add(2 * announcementGrace))
	requireListed(0)
}
