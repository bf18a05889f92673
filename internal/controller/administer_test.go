package controller

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// administerThroughProxy sends request through a proxy, which gives the first attempt that is no read to intercept.
func (c *fakeCluster) administerThroughProxy(request *wire.ClusterAdminRequest, intercept func(call *transport.Call, forward func())) error {
	listener, err := c.network.Host("proxy").Listen(":1")
	requireNoError(c.t, err)
	var hasIntercepted atomic.Bool
	server := transport.NewServer(func(call *transport.Call) {
		attempt, response := decodeRequest(c.t, call, &wire.ClusterAdminRequest{}), &wire.AdminResponse{}
		forward := func() {
			if err := c.pool.Get(c.nodes[1].node.Address).Call(c.t.Context(), call.Method, attempt, response); err != nil {
				c.t.Error(err)
			}
		}
		go func() {
			if !attempt.GetReadState() && !hasIntercepted.Swap(true) {
				intercept(call, forward)
				return
			}
			forward()
			call.Reply(response)
		}()
	}, transport.ServerOptions{})
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	_, err = adminclient.Administer(c.t.Context(), c.pool, []string{"proxy:1"}, request)
	return err
}

func (c *fakeCluster) commitRequest(request *wire.ClusterAdminRequest) *wire.ClusterState {
	state, err := c.administerCluster(request)
	if err != nil {
		c.t.Error(err)
	}
	return state
}

func (c *fakeCluster) readState() *wire.ClusterState {
	return c.commitRequest(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ReadState{ReadState: true}})
}

func newUndrainRequest(name string) *wire.ClusterAdminRequest {
	return &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_UndrainNode{UndrainNode: name}}
}

func newNamespacesRequest(expectedRevision uint64, names ...string) *wire.ClusterAdminRequest {
	config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default"}}}
	for _, name := range names {
		config.Namespaces = append(config.Namespaces, &wire.Namespace{Name: name})
	}
	return &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}, ExpectedRevision: expectedRevision}
}

func TestRetryAfterALostResponseNeitherAppliesAgainNorDeniesTheChange(t *testing.T) {
	for name, test := range map[string]struct {
		request         *wire.ClusterAdminRequest
		changeMeanwhile func(*fakeCluster)
	}{
		"config": {newNamespacesRequest(1, "a"), func(c *fakeCluster) { c.commitRequest(newNamespacesRequest(2, "a", "b")) }},
		"drain":  {newDrainRequest("storage-0"), func(c *fakeCluster) { c.commitRequest(newUndrainRequest("storage-0")) }},
		"remove": {newRemoveRequest("storage-4"), func(c *fakeCluster) {
			successor := c.nodes[4].node.CloneVT()
			successor.Id = 0xb000
			_, _ = c.nodes[1].service.commitChange(c.t.Context(), func(state *wire.ClusterState) error {
				topology.AdmitNode(state, successor)
				return nil
			})
		}},
	} {
		for _, hasLaterChange := range []bool{false, true} {
			runWithCluster(t, 4, func(t *testing.T, c *fakeCluster) {
				c.bootstrapCluster()
				_, err := c.sendJoin(0, c.startNode(clustermodel.NewNode(4, 3)).node, 0)
				requireNoError(t, err)
				c.stopNode(4)
				var expected *wire.ClusterState
				err = c.administerThroughProxy(test.request, func(call *transport.Call, forward func()) {
					if forward(); hasLaterChange {
						test.changeMeanwhile(c)
					}
					expected = c.readState()
					call.CloseConnection()
				})
				if hasLaterChange != errors.Is(err, adminclient.ErrOutcomeUnknown) || !hasLaterChange && err != nil || errors.As(err, new(*wire.RequestError)) {
					t.Errorf("%s: error=%v with hasLaterChange=%t", name, err, hasLaterChange)
				}
				for index, node := range c.readState().Nodes {
					requireEqual(t, name+": state of "+node.Name, node.State, expected.Nodes[index].State)
				}
			})
		}
	}
}

func TestDelayedAttemptDoesNotUndoALaterChange(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		var deliverAttempt func()
		requireNoError(t, c.administerThroughProxy(newDrainRequest("storage-0"), func(call *transport.Call, forward func()) {
			deliverAttempt = forward
			call.CloseConnection()
		}))
		c.commitRequest(newUndrainRequest("storage-0"))
		deliverAttempt()
		requireEqual(t, "state", c.readState().Nodes[0].State, wire.NodeState_NODE_STATE_ACTIVE)
	})
}

func TestAnsweredAttemptsLeaveNoDoubt(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		requireNoError(t, c.administerThroughProxy(newDrainRequest("storage-0"), func(call *transport.Call, _ func()) {
			c.commitRequest(newNamespacesRequest(1, "a"))
			c.nodes[1].service.Handle(call)
		}))
		time.Sleep(time.Second)
		err := c.administerThroughProxy(newDrainRequest("storage-1"), func(call *transport.Call, _ func()) {
			call.Reply(wire.NewAdminFailure(wire.CodeUnavailable, "no leader"))
		})
		requireEqual(t, "is a rejection", errors.As(err, new(*wire.RequestError)), true)
	})
}

func TestFencedRequestDoesNotWaitForASilentNode(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		staleVersion := c.readState().Version
		c.commitRequest(newDrainRequest("storage-3"))
		for _, other := range c.nodes[:4] {
			c.network.Block(other.node.Name, "storage-4")
		}
		for _, request := range []*wire.ClusterAdminRequest{newDrainRequest("storage-2"), newUndrainRequest("storage-3"), newRemoveRequest("storage-4")} {
			request.ExpectedStateVersion = staleVersion
			startedAt := time.Now()
			_, err := c.nodes[1].service.administerCluster(t.Context(), request)
			rejection, _ := errors.AsType[*wire.RequestError](err)
			if elapsed := time.Since(startedAt); rejection == nil || rejection.Code != wire.CodeRequestFenced || elapsed >= c.nodes[1].service.config.ReportTimeout {
				t.Errorf("request=%v: error=%v after %s, expected it to be fenced without a wait", request, err, elapsed)
			}
		}
	})
}
