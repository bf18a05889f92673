package placement

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// TestStatusNamesRefusals changes the reports of shard 1, which storage-0 leads.
func TestStatusNamesRefusals(t *testing.T) {
	for name, test := range map[string]struct {
		modify           func(reports []*wire.NodeReport)
		expected, advice string
	}{
		"healthy":                {modify: func([]*wire.NodeReport) {}},
		"one node is down":       {modify: func(r []*wire.NodeReport) { r[2] = nil }},
		"one disk is full":       {modify: func(r []*wire.NodeReport) { r[2].DiskFull = true }},
		"metadata shard is down": {modify: func(r []*wire.NodeReport) { r[0].Replicas[0].Serving = false }},
		"no gateway": {
			modify:   func(r []*wire.NodeReport) { r[0].GatewayAddresses = nil },
			expected: "NO_GATEWAY [] []", advice: "kvgate gateway",
		},
		"no quorum": {
			modify:   func(r []*wire.NodeReport) { r[1], r[2] = nil, nil },
			expected: "NO_QUORUM [1] [storage-1 storage-2]", advice: "kvgate node trust-survivors storage-1 storage-2 --accept-data-loss",
		},
		"awaited node": {
			modify: func(r []*wire.NodeReport) {
				r[1].Replicas[1].Recovering, r[1].Replicas[1].AwaitedNodeIds, r[2] = true, []uint64{r[2].Node.Id}, nil
			},
			expected: "AWAITED_NODES [1] [storage-2]", advice: "kvgate node trust-survivors storage-2 --accept-data-loss",
		},
		"no leader": {
			modify:   func(r []*wire.NodeReport) { r[0].Replicas[1].Serving = false },
			expected: "NO_LEADER [1] [storage-0 storage-1 storage-2]",
		},
		"stalled disks": {
			modify: func(r []*wire.NodeReport) {
				r[0].Replicas[1].Serving, r[0].DiskStalled, r[2].DiskStalled = false, true, true
			},
			expected: "DISK_STALLED [1] [storage-0 storage-2]",
		},
		"two reasons of the leader": {
			modify: func(r []*wire.NodeReport) {
				r[0].DiskFull, r[1].DiskFull = true, true
				r[0].Replicas[1].RefusalReasons = []wire.RefusalReason{
					wire.RefusalReason_REFUSAL_REASON_RESTORE_UNFINISHED, wire.RefusalReason_REFUSAL_REASON_DISK_FULL,
				}
			},
			expected: "DISK_FULL [1] [storage-0 storage-1]; RESTORE_UNFINISHED [1] []", advice: "storage-0 storage-1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, 3, 3, 1, Policy{})
			reports := m.BuildReports()
			reports[0].GatewayAddresses = []string{"gateway:7406"}
			test.modify(reports)
			var summaries []string
			var advice string
			for _, refusal := range SummarizeStatus(NewClusterView(m.State, reports)).Refusals {
				reason := strings.TrimPrefix(refusal.Reason.String(), "REFUSAL_REASON_")
				summaries, advice = append(summaries, fmt.Sprint(reason, " ", refusal.ShardIds, refusal.NodeNames)), advice+refusal.Advice
			}
			requireEqual(t, "refusals", strings.Join(summaries, "; "), test.expected)
			if !strings.Contains(advice, test.advice) {
				t.Errorf("advice=%q, expected it to contain %q", advice, test.advice)
			}
		})
	}
}

func TestEveryRefusalReasonHasTexts(t *testing.T) {
	for number, name := range wire.RefusalReason_name {
		if texts := refusalTexts[wire.RefusalReason(number)]; number != 0 && (texts.description == "" || texts.advice == "") {
			t.Errorf("reason=%s has no description or advice in refusalTexts", name)
		}
	}
}
