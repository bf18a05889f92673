package gateway

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// Storage ignores the bounds, like a node of an earlier release.
func TestScanPageIsClippedToItsBounds(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.setIntercept(func(uint64, *wire.Operation) *wire.Result {
			items := []*wire.Item{{SortKey: []byte("a")}, {SortKey: []byte("b")}, {SortKey: []byte("c")}}
			return &wire.Result{Detail: &wire.ResultDetail{Items: items, ResumeAfter: []byte("c")}}
		})
		scan := newGet(1)
		scan.Type, scan.SortKey, scan.Options = wire.OpScan, nil, &wire.OperationOptions{StartKey: []byte("b"), EndKey: []byte("c")}
		page := c.gateway.Execute(t.Context(), newRequest(scan)).ResultAt(0).GetDetail()
		var sortKeys []string
		for item := range page.IterateItems() {
			sortKeys = append(sortKeys, string(item.SortKey))
		}
		if len(sortKeys) != 1 || sortKeys[0] != "b" || page.ResumeAfter != nil {
			t.Errorf("page=%v, expected only b, and no further page", page)
		}
	})
}
