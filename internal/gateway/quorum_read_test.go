package gateway

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// The fake nodes ignore a ReadQuery, as those of the first release do.
func TestNodeWithoutEvidenceNeverCountsInQuorumRead(t *testing.T) {
	for _, path := range []ReadPath{ReadPathParallel, ReadPathFollowers} {
		runWithCluster(t, Config{Reads: ReadConfig{Path: path, HotPartitions: HotPartitionsEager}}, func(t *testing.T, c *fakeCluster) {
			c.setIntercept(func(uint64, *wire.Operation) *wire.Result {
				c.values["answer"] = append(c.values["answer"], 0)
				return &wire.Result{Version: uint64(len(c.values["answer"]))}
			})
			request := &wire.Request{Namespace: "default", Operations: []*wire.Operation{{Type: wire.OpGet, PartitionKey: []byte("p")}}}
			result := c.gateway.Execute(t.Context(), request).ResultAt(0)

			queryCount, answerCount := 0, uint64(0)
			for nodeID := range uint64(fakeNodeCount) {
				for _, frame := range c.getFrames(nodeID + 1) {
					if answerCount += uint64(len(frame.Operations)); frame.ReadQuery != nil {
						queryCount++
					}
				}
			}
			if queryCount < 2 || answerCount < 2 || result.Code != wire.CodeOK || result.Version != answerCount {
				t.Errorf("path=%d: result=%v after query_count=%d, expected the last of %d answers, which is the leader's", path, result, queryCount, answerCount)
			}
		})
	}
}
