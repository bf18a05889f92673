package gateway

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestOverloadedNodeShedsItsLocalActionsFirst(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		startAction := func(rank float64, operation *wire.Operation) timedResponse {
			request := &wire.Request{Namespace: "default", Tenant: "heavy", ActionId: admission.MakeActionID(rank)}
			request.Operations = []*wire.Operation{operation}
			return <-c.startCall(request)
		}
		setLevel := func(level float32) {
			load := newRefusingLoad(t, "heavy")
			load.ShedReport.Levels = slices.Repeat([]float32{level}, len(load.ShedReport.Keys))
			load.ShedReport.LocalShare = 0.8
			c.update(func() { c.loads = map[uint64]*wire.Load{1: load} })
			startAction(0, newGet(1)).requireCodes(t, wire.CodeNotFound)
		}

		// Node 1 admits 61% of its load, which is all remote actions and 51% of the local ones.
		setLevel(0.5)
		remote := startAction(0.99, newGet(2))
		if remote.requireCodes(t, wire.CodeNotFound); remote.Load.GetShedLevel() != 0 {
			t.Errorf("shed_level=%g, expected 0, because the client would apply it to every action", remote.Load.GetShedLevel())
		}
		startAction(0.49, newGet(1)).requireCodes(t, wire.CodeNotFound)
		startAction(0.53, newGet(1)).requireCodes(t, wire.CodeOverloaded)

		// 5% is less than the remote actions bring, so they are shed too.
		setLevel(3)
		startAction(0.1, newGet(2)).requireCodes(t, wire.CodeNotFound)
		startAction(0.15, newGet(2)).requireCodes(t, wire.CodeOverloaded)
		startAction(0.05, newGet(1)).requireCodes(t, wire.CodeOverloaded)
	})
}
