package controller

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// fakeCluster serves a Cluster over a simulated network, with a real Service on every node.
type fakeCluster struct {
	t       *testing.T
	network *simnet.Network
	pool    *transport.Pool
	nodes   []*fakeNode

	mutex sync.Mutex
	// model is nil until the first node is bootstrapped.
	model      *clustermodel.Cluster
	value      []byte
	keyVersion uint64
	// lostPutResponseCount is the number of further puts that apply but report an unknown outcome.
	lostPutResponseCount int
	isMetadataDown       bool
	isMetadataReadOnly   bool
	answerSplit          func() *wire.AdminResponse
	modifyReport         func(*wire.NodeReport)
	trustRequests        []*wire.ShardAdminRequest
}

type fakeNode struct {
	cluster *fakeCluster
	node    *wire.Node
	state   *wire.ClusterState
	service *Service
	server  *transport.Server
}

// runWithCluster runs test in virtual time with nodeCount nodes that belong to no cluster yet.
func runWithCluster(t *testing.T, nodeCount int, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeCluster{t: t, network: simnet.New(1)}
		c.network.SetLatency(time.Millisecond, 0)
		c.pool = transport.NewPool(transport.ChannelOptions{Network: c.network.Host("client")})
		t.Cleanup(c.pool.Close)
		for index := range nodeCount {
			c.startNode(clustermodel.NewNode(index, 3))
		}
		test(t, c)
	})
}

func (c *fakeCluster) startNode(node *wire.Node) *fakeNode {
	hostName, _, _ := strings.Cut(node.Address, ":")
	host := c.network.Host(hostName)
	listener, err := host.Listen(node.Address)
	if err != nil {
		c.t.Fatal(err)
	}
	n := &fakeNode{cluster: c, node: node}
	n.service = Start(Config{Node: n, Network: host})
	n.server = transport.NewServer(n.handleCall, transport.ServerOptions{})
	go func() {
		if err := n.server.Serve(listener); err != nil {
			c.t.Error(err)
		}
	}()
	c.t.Cleanup(n.close)
	c.nodes = append(c.nodes, n)
	return n
}

func (n *fakeNode) close() {
	n.server.Close()
	n.service.Close()
}

func (c *fakeCluster) runLocked(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.model != nil {
		c.model.Now = time.Now()
		c.model.AdvanceRaft()
	}
	action()
}

func (c *fakeCluster) stopNode(index int) {
	c.nodes[index].close()
	c.runLocked(func() { c.model.StopNode(c.nodes[index].node, false) })
	synctest.Wait()
}

func (c *fakeCluster) listAddresses() []string {
	var addresses []string
	for _, n := range c.nodes {
		addresses = append(addresses, n.node.Address)
	}
	return addresses
}

func (c *fakeCluster) bootstrapCluster() {
	c.t.Helper()
	if err := adminclient.Bootstrap(c.t.Context(), c.network.Host("client"), c.listAddresses(), 12); err != nil {
		c.t.Fatal(err)
	}
}

func (c *fakeCluster) sendJoin(seedIndex int, node *wire.Node, clusterID uint64) (*wire.ClusterState, error) {
	request := &wire.JoinRequest{Node: node, ClusterId: clusterID}
	return adminclient.CallAdmin(c.t.Context(), c.pool, c.nodes[seedIndex].node.Address, wire.Method_METHOD_JOIN, request)
}

func (c *fakeCluster) administerCluster(request *wire.ClusterAdminRequest) (*wire.ClusterState, error) {
	return adminclient.Administer(c.t.Context(), c.pool, c.listAddresses(), request)
}

func (c *fakeCluster) fetchStatus() *wire.ClusterStatus {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
	defer cancel()
	status, err := adminclient.FetchStatus(ctx, c.pool, c.listAddresses())
	if err != nil {
		c.t.Fatal(err)
	}
	return status
}

func (n *fakeNode) ClusterState() *wire.ClusterState {
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	return n.state
}

func (n *fakeNode) IsMetadataLeader() (isLeader bool) {
	c := n.cluster
	c.runLocked(func() { isLeader = c.model != nil && !c.isMetadataDown && c.model.Shards[0].LeaderNodeID == n.node.Id })
	return isLeader
}

func decodeRequest[Request interface{ UnmarshalVT([]byte) error }](t *testing.T, call *transport.Call, request Request) Request {
	if err := request.UnmarshalVT(call.Payload); err != nil {
		t.Error(err)
	}
	return request
}

func (n *fakeNode) handleCall(call *transport.Call) {
	if call.Method >= wire.Method_METHOD_JOIN {
		n.service.Handle(call)
		return
	}
	c := n.cluster
	c.runLocked(func() {
		switch call.Method {
		case wire.Method_METHOD_NODE_REPORT:
			call.Reply(n.buildReport())
		case wire.Method_METHOD_BOOTSTRAP:
			n.state = decodeRequest(c.t, call, &wire.BootstrapRequest{}).State
			if c.model == nil {
				c.model = clustermodel.NewFromState(c.t, 1, n.state)
			}
			call.Reply(&wire.AdminResponse{})
		case wire.Method_METHOD_PUSH_CLUSTER_STATE:
			if state := decodeRequest(c.t, call, &wire.ClusterState{}); state.Version > n.state.GetVersion() {
				n.state = state
			}
			call.Reply(&wire.AdminResponse{})
		case wire.Method_METHOD_WATCH_CLUSTER_STATE:
			call.Reply(&wire.WatchClusterStateResponse{State: n.state})
		case wire.Method_METHOD_EXECUTE:
			call.Reply(&wire.Response{Results: []*wire.Result{n.executeOperation(decodeRequest(c.t, call, &wire.Request{}).Operations[0])}})
		case wire.Method_METHOD_SHARD_ADMIN:
			if request := decodeRequest(c.t, call, &wire.ShardAdminRequest{}); request.GetTrustSurvivors() != nil {
				c.trustRequests = append(c.trustRequests, request)
			} else if request.GetSplitShard() != nil && c.answerSplit != nil {
				call.Reply(c.answerSplit())
				return
			} else {
				c.model.ApplyStep(request)
			}
			call.Reply(&wire.AdminResponse{})
		default:
			call.Fail(errors.New("unexpected method"))
		}
	})
}

func (n *fakeNode) buildReport() *wire.NodeReport {
	c := n.cluster
	report := &wire.NodeReport{}
	if c.model != nil {
		reports := c.model.BuildReports()
		if index := slices.IndexFunc(reports, func(r *wire.NodeReport) bool { return r.Node.Id == n.node.Id }); index >= 0 {
			report = reports[index]
		}
	}
	report.Node, report.ClusterId, report.ClusterStateVersion = n.node, n.state.GetClusterId(), n.state.GetVersion()
	if c.modifyReport != nil {
		c.modifyReport(report)
	}
	return report
}

func (n *fakeNode) executeOperation(operation *wire.Operation) *wire.Result {
	c := n.cluster
	switch leaderNodeID := c.model.Shards[0].LeaderNodeID; {
	case c.isMetadataDown:
		return &wire.Result{Code: wire.CodeNotLeader}
	case leaderNodeID != n.node.Id:
		return &wire.Result{Code: wire.CodeNotLeader, Detail: &wire.ResultDetail{Leader: &wire.ShardLeader{NodeId: leaderNodeID}}}
	case operation.Type == wire.OpGet && c.keyVersion == 0:
		return &wire.Result{Code: wire.CodeNotFound}
	case operation.Type == wire.OpGet:
		return &wire.Result{Value: c.value, Version: c.keyVersion}
	case c.isMetadataReadOnly:
		return &wire.Result{Code: wire.CodeUnavailable}
	case operation.Options.IfAbsent && c.keyVersion != 0, operation.Options.IfVersion != 0 && operation.Options.IfVersion != c.keyVersion:
		return &wire.Result{Code: wire.CodeConditionFailed}
	}
	c.value, c.keyVersion = operation.Value, c.keyVersion+1
	c.model.State = &wire.ClusterState{}
	if err := c.model.State.UnmarshalVT(c.value); err != nil {
		c.t.Error(err)
	}
	for _, node := range c.model.State.Nodes {
		if c.model.Nodes[node.Id] == nil {
			c.model.Nodes[node.Id] = &clustermodel.Node{}
		}
	}
	if c.lostPutResponseCount > 0 {
		c.lostPutResponseCount--
		return &wire.Result{Code: wire.CodeOutcomeUnknown}
	}
	return &wire.Result{Version: c.keyVersion}
}

func (*fakeNode) FindAddress(member *wire.Node) string { return member.Address }
