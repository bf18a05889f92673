package gateway

import (
	"slices"
	"testing"
	"time"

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

func TestNodeThatFewActionsReachShedsOnlyItsLocalOnes(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		actionID := uint64(0)
		call := func(id uint64, isInProgress bool, operation *wire.Operation) timedResponse {
			return <-c.startCall(&wire.Request{
				Namespace: "default", Tenant: "heavy", ActionId: id, ActionInProgress: isInProgress, Operations: []*wire.Operation{operation},
			})
		}
		// Every action starts on node 2, and one in interval continues on node 1, which then reports levels.
		runActions := func(interval uint64, localShare float32, levels ...float32) {
			c.update(func() { c.loads = nil })
			time.Sleep(admission.ReportLifetime)
			for count := range uint64(8 * reachWindowStarts) {
				actionID += 2
				call(actionID, false, newPut(2, "")).requireCodes(t, wire.CodeOK)
				for stage := 0; stage < 3 && count%interval == 0; stage++ {
					call(actionID, true, newPut(1, "")).requireCodes(t, wire.CodeOK)
				}
			}
			load := newRefusingLoad(t, "heavy")
			load.ShedReport.Levels = append(slices.Repeat(levels[:1], len(load.ShedReport.Keys)), levels[1:]...)
			load.ShedReport.LocalShare = localShare
			load.ShedReport.Keys = append(load.ShedReport.Keys, 1)
			c.update(func() { c.loads = map[uint64]*wire.Load{1: load} })
			call(actionID, true, newPut(1, ""))
		}
		highRank := admission.MakeActionID(0.9)

		runActions(8, 0.8, 3, 3)
		call(highRank, false, newPut(2, "")).requireCodes(t, wire.CodeOK)
		call(highRank, false, newPut(1, "")).requireCodes(t, wire.CodeOverloaded)

		runActions(2, 0.8, 3, 3)
		call(highRank, false, newPut(2, "")).requireCodes(t, wire.CodeOverloaded)

		// The few remote actions bring most of the node's load.
		runActions(8, 0.3, 3, 3)
		call(highRank, false, newPut(2, "")).requireCodes(t, wire.CodeOverloaded)

		// The node spares another flow, so this tenant has caused the overload.
		runActions(8, 0.8, 3, 0)
		call(highRank, false, newPut(2, "")).requireCodes(t, wire.CodeOverloaded)
	})
}

func TestRemoteSheddingNeedsAJointReach(t *testing.T) {
	requests := []remoteShedding{{admission.Shedding{Level: 1}, 0.1}, {admission.Shedding{Level: 3}, 0.1}, {admission.Shedding{Level: 2}, 0.1}}
	if two, three := combineRemoteShedding(requests[:2]), combineRemoteShedding(requests); two.Level != 0 || three.Level != 1 {
		t.Errorf("level=%g for two nodes and %g for three, expected 0 and 1", two.Level, three.Level)
	}
}
