package controller

import (
	"fmt"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestReportCacheRefreshesEveryNodeInTurn(t *testing.T) {
	const nodeCount, nodesPerRound = 120, 8
	var cache reportCache
	var addresses []string
	var reports []*wire.NodeReport
	for index := range nodeCount {
		addresses = append(addresses, fmt.Sprint(index))
		reports = append(reports, &wire.NodeReport{
			Node: &wire.Node{Address: addresses[index]}, Replicas: make([]*wire.ReplicaReport, maxRefreshedReplicaCount/nodesPerRound),
		})
	}
	refreshCounts := map[string]int{}
	for range nodeCount / nodesPerRound {
		cache.storeReports(reports)
		cache.evictReports(addresses)
		for _, address := range addresses {
			if cache.byAddress[address] == nil {
				refreshCounts[address]++
			}
		}
	}
	for address, refreshCount := range refreshCounts {
		if refreshCount != 1 {
			t.Errorf("address=%s was refreshed %d times, expected 1", address, refreshCount)
		}
	}
}
