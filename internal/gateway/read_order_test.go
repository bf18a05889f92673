package gateway

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/readpolicy"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestLaterReadOfKeyFollowsPostponedRead(t *testing.T) {
	sizeRefusal := wire.NewRefusal(wire.CodeOverloaded, time.Millisecond, "no memory is reserved")
	sizeRefusal.Detail.RequiredBytes = 1000
	for name, firstScanResult := range map[string]*wire.Result{
		"full response": {Code: wire.CodeResponseFull}, "reservation": sizeRefusal, "lost leadership": {Code: wire.CodeNotLeader},
	} {
		for pathName, path := range map[string]ReadPath{"parallel": nil, "leader": readpolicy.AddNoReads[clusterSample]} {
			runWithCluster(t, Config{Reads: ReadConfig{Path: path}}, func(t *testing.T, c *fakeCluster) {
				// Each read returns a higher version than the one that executed before it.
				var version uint64
				c.setIntercept(func(_ uint64, _ *wire.Operation) *wire.Result {
					if version++; version == 1 {
						return firstScanResult
					}
					return &wire.Result{Version: version}
				})
				scan, covered, uncovered := newGet(1), newGet(1), newGet(1)
				scan.Type, scan.SortKey, covered.SortKey, uncovered.SortKey = wire.OpScan, []byte("a"), []byte("ab"), []byte("b")
				response := timedResponse{Response: c.gateway.Execute(t.Context(), newRequest(scan, covered, uncovered))}
				response.requireCodes(t, wire.CodeOK, wire.CodeOK, wire.CodeOK)
				if results := response.Results; results[1].Version < results[0].Version || pathName == "leader" && results[2].Version != 3 {
					t.Errorf("%s, path=%s: results=%v, expected only the covered get to follow the scan", name, pathName, results)
				}
			})
		}
	}
}
