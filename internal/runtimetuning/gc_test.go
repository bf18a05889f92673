package runtimetuning

import "testing"

func TestGCHeadroomFollowsTheAllocationRate(t *testing.T) {
	const mebibyte = 1 << 20
	for _, test := range []struct {
		name                              string
		policy                            gcPolicy
		scannedMiB, allocatedMiBPerSecond float64
		expectedPercent                   int
	}{
		{"idle", gatewayGCPolicy, 2, 0.01, 100},
		{"light load", gatewayGCPolicy, 2, 10, 500},
		{"small heap under load", gatewayGCPolicy, 2, 1000, 2000},
		{"medium heap under load", gatewayGCPolicy, 40, 1000, 200},
		{"storage node that is starting", newStorageGCPolicy(1 << 30), 8, 1000, 400},
		{"default cache", newStorageGCPolicy(1 << 30), 128, 1000, 200},
		{"storage node at a moderate load", newStorageGCPolicy(1 << 30), 128, 20, 31},
		{"idle storage node", newStorageGCPolicy(1 << 30), 128, 0.5, 12},
		{"small cache", newStorageGCPolicy(256 << 20), 128, 1000, 50},
		{"sidecar under load", sidecarGCPolicy, 40, 1000, 640},
		{"large cache", newStorageGCPolicy(16 << 30), 8192, 1000, 12},
	} {
		if percent := test.policy.computePercent(test.scannedMiB*mebibyte, test.allocatedMiBPerSecond*mebibyte); percent != test.expectedPercent {
			t.Errorf("%s: GOGC=%d, expected %d", test.name, percent, test.expectedPercent)
		}
	}
}

func TestGatewayHasHugePagesOnlyWhileItIsBusyAndBelowItsLimit(t *testing.T) {
	for _, test := range []struct {
		name             string
		policy           gcPolicy
		liveMiB, goalMiB int64
		expected         bool
	}{
		{"idle gateway", gatewayGCPolicy, 2, 4, false},
		{"busy gateway", gatewayGCPolicy, 8, 88, true},
		{"gateway at its memory limit", gatewayGCPolicy, 110, 150, false},
		{"idle storage node", newStorageGCPolicy(1 << 30), 400, 448, true},
	} {
		if usesHugePages := test.policy.usesHugePages(test.liveMiB<<20, test.goalMiB<<20); usesHugePages != test.expected {
			t.Errorf("%s: uses_huge_pages=%t, expected %t", test.name, usesHugePages, test.expected)
		}
	}
}
