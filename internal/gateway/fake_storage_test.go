package gateway

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	fakeNodeCount   = 3
	fakeShardCount  = 6
	fakeNamespaceID = 1
	gatewayAddress  = "gateway:1"
)

// fakeCluster stands for the storage tier. Node N has ID N and address "storage-N:1"; shard S starts
// on node (S-1)%3+1. The nodes share one data map, and deduplicate writes by request ID.
type fakeCluster struct {
	t       *testing.T
	network *simnet.Network
	gateway *Gateway
	client  *transport.Channel

	mutex   sync.Mutex
	changed chan struct{}
	state   *wire.ClusterState
	leaders map[uint64]*wire.ShardLeader
	// announced is what the leadership polls report; it may lag behind leaders.
	announced   map[uint64]*wire.ShardLeader
	gatewayList []string
	// gatewayAddresses is the address in each node's latest leadership poll.
	gatewayAddresses map[uint64]string
	values           map[string][]byte
	records          map[string]*wire.Result
	// frames omits the queries for evidence alone. queryCount counts all requests with a ReadQuery.
	frames     map[uint64][]*wire.Request
	queryCount int
	// loads is what each node reports with its responses.
	loads map[uint64]*wire.Load
	// intercept, if set, may replace a node's result for an operation.
	intercept          func(nodeID uint64, operation *wire.Operation) *wire.Result
	ignoresReadQueries bool
	// failure, if set, answers every request as a whole.
	failure *wire.Result
}

func formatHost(nodeID uint64) string { return fmt.Sprintf("storage-%d", nodeID) }

// runWithCluster runs test in a bubble, once the gateway is ready.
func runWithCluster(t *testing.T, config Config, test func(t *testing.T, c *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.startGateway(config)
		advanceTime(100 * time.Millisecond)
		if !c.gateway.Ready() {
			t.Fatal("the gateway is not ready")
		}
		test(t, c)
		// A poll of a crashed node is charged for the round trip of its dial.
		if c.gateway.limiter.Requests.Used() != 0 {
			advanceTime(2 * time.Millisecond)
		}
		c.requireNothingOutstanding()
	})
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func newFakeCluster(t *testing.T) *fakeCluster {
	c := &fakeCluster{
		t: t, network: simnet.New(1), changed: make(chan struct{}),
		state: &wire.ClusterState{ClusterId: 1, EntryVersion: wire.MaxEntryVersion, Version: 1, Config: &wire.ClusterConfig{
			Namespaces: []*wire.Namespace{{Name: "default", Id: fakeNamespaceID}},
		}},
		leaders: map[uint64]*wire.ShardLeader{}, announced: map[uint64]*wire.ShardLeader{},
		gatewayAddresses: map[uint64]string{}, values: map[string][]byte{},
		records: map[string]*wire.Result{}, frames: map[uint64][]*wire.Request{},
	}
	c.network.SetLatency(time.Millisecond, 0)
	var replicas []*wire.Replica
	for nodeID := uint64(1); nodeID <= fakeNodeCount; nodeID++ {
		c.state.Nodes = append(c.state.Nodes, c.startNode(nodeID))
		replicas = append(replicas, &wire.Replica{Id: nodeID, NodeId: nodeID})
	}
	c.state.Shards = append(c.state.Shards, &wire.ShardDescriptor{HashRange: &wire.HashRange{}, Replicas: replicas})
	const width = math.MaxUint64 / fakeShardCount
	for shardID := uint64(1); shardID <= fakeShardCount; shardID++ {
		hashRange := &wire.HashRange{First: (shardID-1)*width + 1, Last: shardID * width}
		if shardID == fakeShardCount {
			hashRange.Last = math.MaxUint64
		}
		c.state.Shards = append(c.state.Shards, &wire.ShardDescriptor{ShardId: shardID, HashRange: hashRange, Replicas: replicas})
		c.leaders[shardID] = &wire.ShardLeader{ShardId: shardID, HashRange: hashRange, Term: 1, NodeId: (shardID-1)%fakeNodeCount + 1}
		c.announced[shardID] = c.leaders[shardID]
	}
	return c
}

func (c *fakeCluster) serve(host string, handler transport.Handler) {
	listener, err := c.network.Host(host).Listen(":1")
	if err != nil {
		c.t.Fatal(err)
	}
	server := transport.NewServer(handler, transport.ServerOptions{})
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(server.Close)
}

func (c *fakeCluster) startNode(nodeID uint64) *wire.Node {
	c.serve(formatHost(nodeID), func(call *transport.Call) { c.handleCall(nodeID, call) })
	return &wire.Node{Id: nodeID, Address: formatHost(nodeID) + ":1"}
}

func (c *fakeCluster) startGateway(config Config) {
	config.Address, config.Network = gatewayAddress, c.network.Host("gateway")
	config.Seeds = append(config.Seeds, "storage-1:1", "storage-2:1")
	gateway, err := New(config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.gateway = gateway
	c.serve("gateway", gateway.Handle)
	c.client = transport.NewChannel(gatewayAddress, transport.ChannelOptions{Network: c.network.Host("client")})
	c.t.Cleanup(gateway.Close)
	c.t.Cleanup(c.client.Close)
}

// update runs change under the mutex and wakes the long polls.
func (c *fakeCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	close(c.changed)
	c.changed = make(chan struct{})
}

// electLeader starts a new term. Node 0 means that the shard has no leader.
func (c *fakeCluster) electLeader(shardID, nodeID uint64, announce bool) {
	c.update(func() {
		leader := c.leaders[shardID].CloneVT()
		leader.Term++
		leader.NodeId = nodeID
		c.leaders[shardID] = leader
		if announce {
			c.announced[shardID] = leader
		}
	})
}

func (c *fakeCluster) setIntercept(intercept func(nodeID uint64, operation *wire.Operation) *wire.Result) {
	c.update(func() { c.intercept = intercept })
}

func (c *fakeCluster) getFrames(nodeID uint64) []*wire.Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.frames[nodeID])
}

func (c *fakeCluster) decodePayload(call *transport.Call, message transport.Unmarshaler) {
	if err := message.UnmarshalVTUnsafe(call.Payload); err != nil {
		c.t.Error(err)
	}
}

func (c *fakeCluster) handleCall(nodeID uint64, call *transport.Call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch call.Method {
	case wire.Method_METHOD_EXECUTE:
		request, err := wire.DecodeRequest(call.Payload)
		if err != nil {
			c.t.Errorf("node %d received an invalid request: %v", nodeID, err)
			return
		}
		call.Reply(c.executeLocked(nodeID, request))
	case wire.Method_METHOD_ARCHIVE_USAGE:
		call.Reply(&wire.AdminResponse{})
	case wire.Method_METHOD_PROBE_STORAGE:
		call.Reply(&wire.StorageProbeResponse{})
	case wire.Method_METHOD_WATCH_CLUSTER_STATE:
		request := &wire.WatchClusterStateRequest{}
		c.decodePayload(call, request)
		go c.serveLongPoll(call, request.MaxWaitMs, func() (transport.Marshaler, bool) {
			return &wire.WatchClusterStateResponse{State: c.state.CloneVT()}, c.state.Version > request.KnownVersion
		})
	case wire.Method_METHOD_WATCH_LEADERSHIP:
		request := &wire.WatchLeadershipRequest{}
		c.decodePayload(call, request)
		c.gatewayAddresses[nodeID] = request.GatewayAddress
		go c.serveLongPoll(call, request.MaxWaitMs, func() (transport.Marshaler, bool) {
			leadership := &wire.Leadership{Digest: 1}
			for _, leader := range c.announced {
				if leader.NodeId == nodeID {
					leadership.Shards = append(leadership.Shards, leader)
					leadership.Digest += leader.Term << (8 * leader.ShardId)
				}
			}
			return leadership, leadership.Digest != request.KnownDigest
		})
	default:
		request := &wire.WatchGatewaysRequest{}
		c.decodePayload(call, request)
		go c.serveLongPoll(call, request.MaxWaitMs, func() (transport.Marshaler, bool) {
			digest := uint64(len(c.gatewayList) + 1)
			return &wire.GatewayList{Digest: digest, Addresses: c.gatewayList}, digest != request.KnownDigest
		})
	}
}

func (c *fakeCluster) serveLongPoll(call *transport.Call, maxWaitMs uint32, buildResponse func() (response transport.Marshaler, isNew bool)) {
	timeout := time.After(time.Duration(maxWaitMs) * time.Millisecond)
	for isDone := false; !isDone; {
		c.mutex.Lock()
		response, isNew := buildResponse()
		changed := c.changed
		c.mutex.Unlock()
		if isDone = isNew; !isNew {
			select {
			case <-changed:
			case <-timeout:
				isDone = true
			case <-call.Context().Done():
				isDone = true
			}
		}
		if isDone {
			call.Reply(response)
		}
	}
}

func (c *fakeCluster) executeLocked(nodeID uint64, request *wire.Request) *wire.Response {
	if request.ReadQuery != nil {
		c.queryCount++
	}
	if request.ReadQuery == nil || len(request.Operations) > 0 {
		c.frames[nodeID] = append(c.frames[nodeID], request)
	}
	if c.failure != nil {
		return &wire.Response{Failure: c.failure}
	}
	response, responseBytes := &wire.Response{Load: c.loads[nodeID]}, 0
	for _, operation := range request.Operations {
		result := &wire.Result{Code: wire.CodeResponseFull}
		if operation.IsWrite() || responseBytes < request.ResponseBudget() {
			result = c.executeOperationLocked(nodeID, operation)
		}
		if limit := int(request.ReservedResponseBytes); limit != 0 && responseBytes+len(result.Value) > limit {
			requiredBytes := len(result.Value)
			result = wire.NewRefusal(wire.CodeOverloaded, time.Millisecond, "no memory is reserved")
			result.Detail.RequiredBytes = uint32(requiredBytes)
		}
		responseBytes += len(result.Value)
		response.Results = append(response.Results, result)
	}
	for _, shardID := range request.ReadQuery.GetShardIds() {
		// The touch index exceeds the data's, so only a leader's term proves a read.
		evidence := &wire.ReadEvidence{ReplicaId: nodeID, Term: c.leaders[shardID].GetTerm(), TouchIndex: 2}
		if c.leaders[shardID].GetNodeId() == nodeID {
			evidence.DataIndex, evidence.LeaderTerm = 1, evidence.Term
		}
		if !c.ignoresReadQueries {
			response.ReadEvidence = append(response.ReadEvidence, evidence)
		}
	}
	return response
}

func (c *fakeCluster) executeOperationLocked(nodeID uint64, operation *wire.Operation) *wire.Result {
	if c.intercept != nil {
		if result := c.intercept(nodeID, operation); result != nil {
			return result
		}
	}
	if leader := c.leaders[findShard(operation.RoutingHash(nil))]; leader.NodeId == 0 {
		return &wire.Result{Code: wire.CodeNotLeader}
	} else if leader.NodeId != nodeID {
		return &wire.Result{Code: wire.CodeNotLeader, Detail: &wire.ResultDetail{Leader: leader}}
	}
	return c.applyLocked(operation)
}

// applyLocked gives each applied write the next version, so a duplicate would show.
func (c *fakeCluster) applyLocked(operation *wire.Operation) *wire.Result {
	key := string(operation.PartitionKey)
	switch operation.Type {
	case wire.OpGet:
		if value, found := c.values[key]; found {
			return &wire.Result{Value: value}
		}
		return &wire.Result{Code: wire.CodeNotFound}
	case wire.OpLookup:
		outcome := &wire.RequestOutcome{}
		for recordKey, result := range c.records {
			partition, requestID, _ := bytes.Cut([]byte(recordKey), []byte("/"))
			if bytes.Equal(requestID, operation.RequestId) && operation.Options.HashRange.Contains(wire.HashKey(partition)) {
				outcome = &wire.RequestOutcome{Applied: true, Final: true, Result: result}
			}
		}
		return &wire.Result{Detail: &wire.ResultDetail{Outcome: outcome}}
	default:
		if len(operation.RequestId) == 0 {
			c.t.Error("a write has no request ID")
		}
		recordKey := key + "/" + string(operation.RequestId)
		if c.records[recordKey] == nil {
			c.values[key] = operation.Value
			c.records[recordKey] = &wire.Result{Version: uint64(len(c.records) + 1)}
		}
		return c.records[recordKey]
	}
}

func findShard(hash uint64) uint64 {
	return min((hash-1)/(math.MaxUint64/fakeShardCount)+1, fakeShardCount)
}

// findPartition returns a partition key of the shard.
func findPartition(shardID uint64) []byte {
	for index := 0; ; index++ {
		if key := fmt.Appendf(nil, "user-%d", index); findShard(wire.HashKey(key)) == shardID {
			return key
		}
	}
}

func newGet(shardID uint64) *wire.Operation {
	return &wire.Operation{Type: wire.OpGet, PartitionKey: findPartition(shardID)}
}

func newPut(shardID uint64, value string) *wire.Operation {
	return &wire.Operation{Type: wire.OpPut, PartitionKey: findPartition(shardID), Value: []byte(value)}
}

func newRequest(operations ...*wire.Operation) *wire.Request {
	return &wire.Request{Namespace: "default", Operations: operations}
}

// timedResponse is a response with the virtual time that it took.
type timedResponse struct {
	*wire.Response
	latency time.Duration
}

// startCall sends request over the network.
func (c *fakeCluster) startCall(request *wire.Request) <-chan timedResponse {
	responses, start := make(chan timedResponse, 1), time.Now()
	go func() {
		response := &wire.Response{}
		if err := c.client.Call(c.t.Context(), wire.Method_METHOD_EXECUTE, request, response); err != nil || response.Load == nil {
			c.t.Errorf("error=%v, load=%v", err, response.Load)
		}
		responses <- timedResponse{response, time.Since(start)}
	}()
	return responses
}

func (c *fakeCluster) callGateway(operations ...*wire.Operation) timedResponse {
	return <-c.startCall(newRequest(operations...))
}

func (c *fakeCluster) requireNothingOutstanding() {
	c.t.Helper()
	g := c.gateway
	heldCalls := g.parked.Calls.Used()
	for _, node := range g.view.Load().nodes {
		heldCalls += node.waiting.Calls.Used()
	}
	if heldBytes := g.limiter.Requests.Used() + g.limiter.Responses.Used(); heldBytes != 0 {
		c.t.Errorf("leaked %d bytes of the memory budgets", heldBytes)
	}
	if g.limiter.OutstandingCalls() != 0 || len(g.listExecutions()) != 0 || heldCalls != 0 {
		c.t.Errorf("leaked %d admitted calls, %d executions and %d calls of quota", g.limiter.OutstandingCalls(), len(g.listExecutions()), heldCalls)
	}
}

func (r timedResponse) requireCodes(t *testing.T, expected ...wire.Code) {
	t.Helper()
	if r.Failure == nil && len(r.Results) != len(expected) {
		t.Fatalf("%d results, expected %d", len(r.Results), len(expected))
	}
	for index, code := range expected {
		if result := r.ResultAt(index); result.Code != code || (code.IsRefusal() && result.RetryAfter() == 0) {
			t.Fatalf("results[%d] has code=%s detail=%v, expected %s", index, result.Code, result.Detail, code)
		}
	}
}

func (r timedResponse) requireLatency(t *testing.T, minLatency, maxLatency time.Duration) {
	t.Helper()
	if r.latency < minLatency || r.latency > maxLatency {
		t.Fatalf("latency=%s, expected from %s to %s", r.latency, minLatency, maxLatency)
	}
}
