package backup

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A fakeNode behaves as a storage node of an earlier release, which ignores the cluster ID of administration.
type fakeNode struct {
	clusterID, changeCount atomic.Uint64
	readRange              func(*wire.ReadRangeRequest) (*wire.ReadRangeResponse, error)
}

var fakeMembers = []*wire.Node{{Id: 1, Address: "s1:1"}, {Id: 2, Address: "s2:1"}}

// connectFakeNodes returns cluster 1, whose configuration has the cluster's ID as its revision.
func connectFakeNodes(t *testing.T) (*Cluster, []*fakeNode) {
	network := simnet.New(1)
	var nodes []*fakeNode
	for _, member := range fakeMembers {
		node := &fakeNode{}
		node.clusterID.Store(1)
		listener, err := network.Host(member.Address[:2]).Listen(member.Address)
		requireNoError(t, err)
		server := transport.NewServer(func(call *transport.Call) { node.handleCall(member, call) }, transport.ServerOptions{})
		go func() { _ = server.Serve(listener) }() // It ends at Close.
		t.Cleanup(server.Close)
		nodes = append(nodes, node)
	}
	pool := transport.NewPool(transport.ChannelOptions{Network: network.Host("operator")})
	t.Cleanup(pool.Close)
	cluster, err := Connect(t.Context(), pool, []string{fakeMembers[0].Address}, Options{})
	requireNoError(t, err)
	return cluster, nodes
}

func (n *fakeNode) handleCall(member *wire.Node, call *transport.Call) {
	clusterID := n.clusterID.Load()
	switch call.Method {
	case wire.Method_METHOD_CLUSTER_ADMIN:
		if request := (&wire.ClusterAdminRequest{}); request.UnmarshalVT(call.Payload) != nil || !request.GetReadState() {
			n.changeCount.Add(1)
		}
		shards := []*wire.ShardDescriptor{{HashRange: &wire.HashRange{}}, {ShardId: 1, HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}}}
		call.Reply(&wire.AdminResponse{State: &wire.ClusterState{ClusterId: clusterID, Nodes: fakeMembers, Shards: shards, Config: &wire.ClusterConfig{Revision: clusterID}}})
	case wire.Method_METHOD_READ_RANGE:
		request := &wire.ReadRangeRequest{}
		decodeErr := request.UnmarshalVT(call.Payload)
		if response, err := n.readRange(request); errors.Join(decodeErr, err) != nil {
			call.Fail(errors.Join(decodeErr, err))
		} else {
			call.Reply(response)
		}
	default:
		call.Reply(&wire.NodeReport{ClusterId: clusterID, Node: member})
	}
}

func TestOtherClusterAtANodesAddressIsNeitherReadNorChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, nodes := connectFakeNodes(t)
		// Each call takes the addresses in a random order.
		for range 30 {
			changeNamespaces := func(ctx context.Context) (*wire.ClusterConfig, error) {
				return cluster.changeNamespaces(ctx, &wire.NamespaceChange{})
			}
			for _, call := range []func(context.Context) (*wire.ClusterConfig, error){cluster.FetchConfig, changeNamespaces} {
				nodes[1].clusterID.Store(1)
				cluster.refreshRoutes(t.Context())
				nodes[1].clusterID.Store(2)
				config, err := call(t.Context())
				if requireNoError(t, err); config.Revision != 1 || nodes[1].changeCount.Load() > 0 {
					t.Fatalf("config=%v, and the other cluster has change_count=%d", config, nodes[1].changeCount.Load())
				}
			}
		}
	})
}

func TestPageOfUncountedResultsIsReadInSmallerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, storedBytes, resultBytes = 70, 150, 1 << 20
		cluster, nodes := connectFakeNodes(t)
		nodes[0].readRange = func(request *wire.ReadRangeRequest) (*wire.ReadRangeResponse, error) {
			start := int(append(request.Cursor, 0)[0])
			count := min(int(request.MaxBytes)/storedBytes+1, recordCount-start)
			if count*resultBytes > transport.MaxMessageBytes {
				return nil, transport.ErrTooLarge
			}
			response := &wire.ReadRangeResponse{Entries: make([]byte, count*resultBytes), RecordCount: uint32(count)}
			if start+count < recordCount {
				response.NextCursor = []byte{byte(start + count)}
			}
			return response, nil
		}
		readCount := 0
		for source := (&snapshot{OpenRangeResponse: &wire.OpenRangeResponse{}, cluster: cluster, address: fakeMembers[0].Address}); !source.isRead; {
			response, err := source.readEntries(t.Context(), messageBytes)
			if requireNoError(t, err); len(response.Entries) > maxPageBytes {
				t.Fatalf("a page has %d bytes, expected at most %d", len(response.Entries), maxPageBytes)
			}
			readCount += int(response.RecordCount)
		}
		if readCount != recordCount {
			t.Fatalf("record_count=%d, expected %d", readCount, recordCount)
		}
	})
}

// Commit bddeed1 wrote this backup after 300 GETEX of 200 KB. Its data file has 72 MB of entries.
func TestDataFileAbove64MiBIsReadable(t *testing.T) {
	store, err := objectstore.Open("testdata/large_file", "")
	requireNoError(t, err)
	if counts, err := verifyBackup(t, store); err != nil || counts.RowCount != 7 || counts.RecordCount != 305 {
		t.Fatalf("counts=%+v, error=%v", counts, err)
	}
}
