package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// survey is what every reachable process knows of a cluster whose metadata shard may be down. Any one of
// them can be outdated, and list neither the current nodes nor the current replicas.
type survey struct {
	pool      *transport.Pool
	clusterID uint64
	answers   []*surveyAnswer
	// gatewayAddresses has every gateway that an answer names.
	gatewayAddresses []string
	// fetchedVersions has the cluster ID and version of each state that a storage node has been asked for. A large
	// cluster has too many nodes to fetch it from each.
	fetchedVersions sync.Map
}

// surveyAnswer has a report if it is a storage node's. A gateway's state has no shards.
type surveyAnswer struct {
	address string
	report  *wire.NodeReport
	state   *wire.ClusterState
	status  *wire.ClusterStatus
	// listingNodeIDs has the storage nodes that have listed a gateway.
	listingNodeIDs []uint64
	err            error
}

// surveyCluster asks addresses, and then each node and gateway that an answer names, until no new one appears.
func surveyCluster(ctx context.Context, pool *transport.Pool, addresses []string) (*survey, error) {
	s := &survey{pool: pool}
	isAsked := map[string]bool{}
	for pending := addresses; len(pending) > 0; {
		answers := s.askAddresses(ctx, pending, isAsked)
		if s.clusterID == 0 {
			if err := s.selectCluster(answers); err != nil {
				return nil, err
			}
		}
		pending = nil
		for _, answer := range answers {
			if clusterID := answer.getClusterID(); clusterID == 0 || clusterID == s.clusterID {
				s.answers = append(s.answers, answer)
				pending = slices.Concat(pending, topology.ListAddresses(answer.state), ListLiveAddresses(answer.status), answer.listGatewayAddresses())
				s.gatewayAddresses = append(s.gatewayAddresses, answer.listGatewayAddresses()...)
			}
		}
	}
	return s, ctx.Err()
}

// askAddresses skips the addresses in isAsked.
func (s *survey) askAddresses(ctx context.Context, addresses []string, isAsked map[string]bool) (answers []*surveyAnswer) {
	var group sync.WaitGroup
	for _, address := range addresses {
		if !isAsked[address] {
			answer := &surveyAnswer{address: address}
			isAsked[address], answers = true, append(answers, answer)
			group.Go(func() { s.fillAnswer(ctx, answer) })
		}
	}
	group.Wait()
	return answers
}

func (s *survey) fillAnswer(ctx context.Context, answer *surveyAnswer) {
	report, response := &wire.NodeReport{}, &wire.WatchClusterStateResponse{}
	// A gateway sends no report.
	if answer.err = s.callTwice(ctx, answer.address, wire.Method_METHOD_NODE_REPORT, &wire.NodeReportRequest{}, report); answer.err == nil {
		answer.report = report
	} else if errors.Is(answer.err, context.DeadlineExceeded) {
		return
	}
	if _, isFetched := s.fetchedVersions.LoadOrStore([2]uint64{report.ClusterId, report.ClusterStateVersion}, true); !isFetched || answer.report == nil {
		answer.err = s.callTwice(ctx, answer.address, wire.Method_METHOD_WATCH_CLUSTER_STATE, &wire.WatchClusterStateRequest{}, response)
		answer.state = response.State
		answer.listingNodeIDs = response.ListingNodeIds
	}
	if s.clusterID == 0 {
		// It has the nodes that have moved. A node outside any cluster has none.
		answer.status, _ = FetchStatusFrom(ctx, s.pool, answer.address)
	}
}

// callTwice repeats a call that fails, as one does on a connection to an earlier process.
func (s *survey) callTwice(ctx context.Context, address string, method wire.Method, request transport.Marshaler, response transport.Unmarshaler) error {
	ctx, cancel := context.WithTimeout(ctx, clientCallTimeout)
	defer cancel()
	err := s.pool.Get(address).Call(ctx, method, request, response)
	if err != nil && ctx.Err() == nil {
		err = s.pool.Get(address).Call(ctx, method, request, response)
	}
	if err != nil {
		return errors.Join(err, ctx.Err())
	}
	return nil
}

func (a *surveyAnswer) getClusterID() uint64 {
	return cmp.Or(a.report.GetClusterId(), a.state.GetClusterId(), a.status.GetClusterId())
}

func (a *surveyAnswer) listGatewayAddresses() []string {
	addresses := slices.Clone(a.report.GetGatewayAddresses())
	for _, gateway := range a.state.GetGateways() {
		addresses = append(addresses, gateway.Address)
	}
	if a.state != nil && len(a.state.Shards) == 0 {
		addresses = append(addresses, a.address)
	}
	return addresses
}

// selectCluster takes the answers of the operator's addresses.
func (s *survey) selectCluster(answers []*surveyAnswer) error {
	var first *surveyAnswer
	lastErr := errNoAddresses
	for _, answer := range answers {
		switch {
		case answer.getClusterID() == 0:
			lastErr = fmt.Errorf("address=%s: %w", answer.address, cmp.Or(answer.err, ErrNotMember))
		case first == nil:
			first, s.clusterID = answer, answer.getClusterID()
		case answer.getClusterID() != s.clusterID:
			return newClusterConflictError(first.address, s.clusterID, answer.address, answer.getClusterID())
		}
	}
	if first == nil {
		return fmt.Errorf("fetch the cluster state: %w", lastErr)
	}
	return nil
}

func newClusterConflictError(firstAddress string, firstID uint64, secondAddress string, secondID uint64) error {
	return wire.NewRequestError(wire.CodeConditionFailed, "the addresses belong to different clusters: address=%s has cluster_id=%016x, and address=%s has cluster_id=%016x",
		firstAddress, firstID, secondAddress, secondID)
}

// listStorageAddresses returns the addresses that sent a report.
func (s *survey) listStorageAddresses() (addresses []string) {
	for _, answer := range s.answers {
		if answer.report.GetNode() != nil {
			addresses = append(addresses, answer.address)
		}
	}
	return addresses
}

// listRunningGateways omits the gateways whose ports refuse connections, and includes those that are silent.
func (s *survey) listRunningGateways() (addresses []string) {
	for _, answer := range s.answers {
		if slices.Contains(s.gatewayAddresses, answer.address) && answer.report.GetNode() == nil && !errors.Is(answer.err, transport.ErrRefused) {
			addresses = append(addresses, answer.address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// mayLackConfig reports whether a committed configuration can be later than every one in the survey. In view, the lost
// nodes are retired. If they are a quorum of the metadata shard, only the gateways that they have listed can have it.
func (s *survey) mayLackConfig(view *placement.ClusterView) bool {
	if !view.Shards[0].HasQuorum(func(voter *placement.ReplicaView) bool { return voter.Node.IsRetired() }) {
		return false
	}
	runningAddresses := s.listRunningGateways()
	isLost := func(nodeID uint64) bool { return view.State.FindNode(nodeID).IsRetired() }
	hasCurrentCopy := false
	for _, answer := range s.answers {
		if answer.err != nil && slices.Contains(runningAddresses, answer.address) {
			return true
		}
		hasCurrentCopy = hasCurrentCopy || slices.ContainsFunc(answer.listingNodeIDs, isLost)
	}
	return !hasCurrentCopy
}

// buildNewestState returns a copy of the newest state of a storage node, with the addresses at which the nodes
// answer. A gateway with a later version adds its configuration and nodes. It cannot retire a live node,
// whose disk may be all that is left once every node that knew of the retirement is lost.
func (s *survey) buildNewestState() (*wire.ClusterState, error) {
	var newest, newestStored *wire.ClusterState
	var denial error
	liveNodes := map[uint64]*wire.Node{}
	for _, answer := range s.answers {
		if answer.report != nil && answer.err != nil {
			return nil, fmt.Errorf("fetch the cluster state from node %q: %w", answer.report.GetNode().GetName(), answer.err)
		}
		if transport.FindDenial(answer.err) != nil {
			denial = answer.err
		}
		if answer.state.GetVersion() > newest.GetVersion() {
			newest = answer.state
		}
		if len(answer.state.GetShards()) > 0 && answer.state.Version > newestStored.GetVersion() {
			newestStored = answer.state
		}
		if node := answer.report.GetNode(); node != nil {
			liveNodes[node.Id] = node
		}
	}
	if newestStored == nil {
		return nil, cmp.Or(denial, errors.New("no live storage node has a cluster state"))
	}
	state := newestStored.CloneVT()
	state.Version, state.Config = newest.Version, newest.Config.CloneVT()
	for _, node := range newest.Nodes {
		if known := state.FindNode(node.Id); known == nil {
			state.Nodes = append(state.Nodes, node.CloneVT())
		} else if liveNodes[node.Id] == nil {
			known.State, known.Address = node.State, node.Address
		}
	}
	return topology.RelocateNodes(state, func(node *wire.Node) string { return cmp.Or(liveNodes[node.Id].GetAddress(), node.Address) }), nil
}
