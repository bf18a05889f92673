package client_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// A storage node reads one page per request, so a listing that shares its frame can make no progress.
func TestExecuteIndependentSendsEachKeyListingInItsOwnFrame(t *testing.T) {
	const listingCount = 64
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(receivedRequest) *wire.Response { return &wire.Response{Results: []*wire.Result{{}}} })
		runConcurrently(listingCount, func(int) {
			listing := wire.NewKeyListing(make([]byte, wire.ListingHashBytes), 0)
			expectEqual(t, "code", db.ExecuteIndependent([]*wire.Operation{listing}, time.Second, admission.Decision{}, nil)[0].Code, wire.CodeOK)
		})
		expectEqual(t, "frame count", len(cluster.getRequests()), listingCount)
	})
}
