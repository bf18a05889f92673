package client_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admission"
)

func TestRequestsReportEachRefusedActionOnce(t *testing.T) {
	runWithCluster(t, 4, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		shedAtLevel(cluster, 2, func(receivedRequest) bool { return true })
		expectedCount := countRefusedPuts(t, db, 1000)
		shedAtLevel(cluster, 2, func(receivedRequest) bool { return false })
		time.Sleep(admission.ReportLifetime)
		countRefusedPuts(t, db, 1)
		startedCount, refusedCount := 0, 0
		for _, received := range cluster.getRequests() {
			startedCount += int(received.StartedActionCount)
			refusedCount += int(received.RefusedActionCount)
		}
		expectEqual(t, "started actions", startedCount, 1000)
		expectEqual(t, "refused actions", refusedCount, expectedCount)
	})
}
