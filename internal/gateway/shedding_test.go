package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// newRefusingLoad returns the load of a storage node that is overloaded by new actions of tenant.
func newRefusingLoad(t *testing.T, tenant string) *wire.Load {
	controller, now := admission.New(admission.Config{}), time.Now()
	controller.ObserveCompactionLoad(100)
	for index := range uint64(200) {
		info := &admission.RequestInfo{Flow: admission.Flow{Tenant: admission.HashTenant(tenant)}, ActionID: index}
		controller.RecordWork(now.Add(time.Duration(index)*time.Millisecond), info, admission.Work{Calls: 1, Level: 6})
	}
	report := controller.GetReport()
	if report == nil || !report.HasDebt {
		t.Fatalf("report=%v, expected levels and has_debt", report)
	}
	return &wire.Load{ShedReport: &wire.ShedReport{Keys: report.Keys, Levels: slices.Repeat([]float32{7}, len(report.Keys))}}
}

func TestGatewayDecidesOncePerActionForAllStorageNodes(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		call := func(header *wire.Request, operations ...*wire.Operation) timedResponse {
			header.Namespace, header.Operations = "default", operations
			return <-c.startCall(header)
		}
		c.update(func() { c.loads = map[uint64]*wire.Load{1: newRefusingLoad(t, "heavy")} })
		if load := call(&wire.Request{Tenant: "heavy", ActionId: 1}, newGet(1)).Load; load.GetShedLevel() < 6 || load.GetStorageShedLevel() < 6 {
			t.Errorf("load=%v, expected the level of node 1 in shed_level and storage_shed_level", load)
		}
		// The action could reach node 1 later, so it does not start on node 2.
		refused := call(&wire.Request{Tenant: "heavy", ActionId: 1}, newPut(2, "refused"))
		if refused.requireCodes(t, wire.CodeOverloaded); !refused.Load.GetIsShed() || len(c.getFrames(2)) != 0 {
			t.Errorf("load=%v and node 2 received %d frames, expected is_shed and no frame", refused.Load, len(c.getFrames(2)))
		}
		call(&wire.Request{Tenant: "heavy", ActionId: 1, ActionInProgress: true}, newGet(1)).requireCodes(t, wire.CodeNotFound)
		call(&wire.Request{Tenant: "quiet", ActionId: 1}, newGet(1)).requireCodes(t, wire.CodeNotFound)
		// A standalone request is judged by the nodes that it reaches.
		call(&wire.Request{Tenant: "heavy"}, newGet(2)).requireCodes(t, wire.CodeNotFound)
		call(&wire.Request{Tenant: "heavy"}, newGet(1)).requireCodes(t, wire.CodeOverloaded)
		if refusal := c.gateway.CheckEarlyAdmission(time.Now(), &wire.Request{Tenant: "heavy", ActionId: 1}, 1); refusal.GetCode() != wire.CodeOverloaded {
			t.Errorf("CheckEarlyAdmission returned %v, expected the refusal of Execute", refusal)
		}
		advanceTime(admission.ReportLifetime)
		call(&wire.Request{Tenant: "heavy", ActionId: 1}, newGet(1)).requireCodes(t, wire.CodeNotFound)
	})
}

func TestLevelOfNodeWithoutLeadershipCountsOnlyForDebt(t *testing.T) {
	for hasDebt, expectedCode := range map[bool]wire.Code{false: wire.CodeNotFound, true: wire.CodeOverloaded} {
		runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
			startAction := func() timedResponse {
				return <-c.startCall(&wire.Request{Namespace: "default", Tenant: "heavy", ActionId: 1, Operations: []*wire.Operation{newGet(1)}})
			}
			load := newRefusingLoad(t, "heavy")
			load.ShedReport.HasDebt = hasDebt
			c.update(func() { c.loads = map[uint64]*wire.Load{1: load} })
			startAction().requireCodes(t, wire.CodeNotFound)
			for shardID := uint64(1); shardID <= fakeShardCount; shardID += fakeNodeCount {
				startAction().requireCodes(t, wire.CodeOverloaded)
				c.electLeader(shardID, 2, true)
				advanceTime(10 * time.Millisecond)
			}
			startAction().requireCodes(t, expectedCode)
		})
	}
}

func TestActionInProgressThatOneGatewayRefusesMayContinueOnAnother(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.gateway.admission.ObserveCompactionLoad(100) // Starts the overload at once.
		for range 4000 {
			advanceTime(time.Millisecond)
			c.gateway.admission.ObserveDelay(time.Now(), admission.Queue, time.Second)
			c.gateway.admission.RecordWork(time.Now(), &admission.RequestInfo{Flow: admission.Flow{Tenant: admission.HashTenant("heavy")}}, admission.Work{Calls: 1})
		}
		refused := <-c.startCall(&wire.Request{Namespace: "default", Tenant: "heavy", ActionId: 1, ActionInProgress: true, Operations: []*wire.Operation{newGet(1)}})
		if refused.requireCodes(t, wire.CodeOverloaded); refused.Load.GetIsShed() {
			t.Error("is_shed=true, expected false, with which the SDK retries")
		}
	})
}

func TestOnlyHolderOfActionCanChargeItsTenant(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.update(func() {
			c.state.Version++
			c.state.Config.Access = &wire.AccessPolicy{Tokens: []*wire.Token{{Tenant: "first", Hash: []byte("a secret hash")}}}
		})
		advanceTime(time.Second)
		findChargedTenant := func(request *wire.Request) (tenant uint64, load *wire.Load) {
			request.Namespace, request.ActionId, request.Operations = "default", 1, []*wire.Operation{newGet(1)}
			load = (<-c.startCall(request)).Load
			frames := c.getFrames(1)
			return frames[len(frames)-1].ActionOrigin, load
		}
		first, second := admission.HashTenant("first"), admission.HashTenant("second")
		_, load := findChargedTenant(&wire.Request{Tenant: "first"})
		if tenant, _ := findChargedTenant(&wire.Request{Tenant: "second", ActionInProgress: true, ActionOrigin: load.ActionOrigin}); tenant != first {
			t.Errorf("the action was charged to tenant=%x, expected the first tenant, %x", tenant, first)
		}
		if tenant, _ := findChargedTenant(&wire.Request{Tenant: "second", ActionInProgress: true, ActionOrigin: first}); tenant != second {
			t.Errorf("a guessed origin was charged to tenant=%x, expected the caller, %x", tenant, second)
		}
	})
}
