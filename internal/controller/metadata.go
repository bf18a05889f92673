package controller

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	clusterStateKey        = "cluster"
	metadataAttemptTimeout = time.Second
)

// metadataStore reads and writes the cluster state in the metadata shard.
type metadataStore struct {
	node LocalNode
	pool *transport.Pool
	// LeaderNodeID is the node that is tried first, or 0.
	leaderNodeID atomic.Uint64
	// failedNodeID is the node on which the last attempt timed out or failed, or 0.
	failedNodeID atomic.Uint64
	// updateLock keeps this process's updates from failing each other's conditions. It is a channel
	// because it is held across network calls and a waiter has a deadline.
	updateLock  chan struct{}
	lastDecoded atomic.Pointer[decodedState]
}

type decodedState struct {
	value []byte
	state *wire.ClusterState
}

func newMetadataStore(node LocalNode, pool *transport.Pool) *metadataStore {
	return &metadataStore{node: node, pool: pool, updateLock: make(chan struct{}, 1)}
}

// readState returns the current state and the version of its key, which is 0 if the key is absent.
// The node must belong to a cluster.
func (m *metadataStore) readState(ctx context.Context) (*wire.ClusterState, uint64, error) {
	result, err := m.executeOperation(ctx, &wire.Operation{Type: wire.OpGet, SortKey: []byte(clusterStateKey)})
	if err != nil {
		return nil, 0, err
	}
	cached := m.node.ClusterState()
	if result.Code == wire.CodeNotFound {
		return cached, 0, nil
	}
	if result.Code != wire.CodeOK {
		return nil, 0, fmt.Errorf("read the cluster state: %w", describeResult(result))
	}
	stored, err := m.decodeState(result.Value)
	if err != nil {
		return nil, 0, fmt.Errorf("decode the cluster state at key version=%d: %w", result.Version, err)
	}
	if stored.ClusterId != cached.ClusterId {
		return nil, 0, fmt.Errorf("the metadata shard has cluster_id=%016x, expected %016x", stored.ClusterId, cached.ClusterId)
	}
	// The cache holds only committed states. It is ahead if a write followed the read, and a
	// conditional put then fails; or if TrustSurvivors has published it, and the put stores it.
	return topology.SelectNewerState(cached, stored), result.Version, nil
}

// decodeState returns an immutable state. The control loop reads the same value in most rounds.
func (m *metadataStore) decodeState(value []byte) (*wire.ClusterState, error) {
	if last := m.lastDecoded.Load(); last != nil && bytes.Equal(last.value, value) {
		return last.state, nil
	}
	state := &wire.ClusterState{}
	if err := state.UnmarshalVT(value); err != nil {
		return nil, err
	}
	m.lastDecoded.Store(&decodedState{value, state})
	return state, nil
}

// updateState applies mutate to a copy of the current state and commits the copy if it differs. It
// returns the state that it started from and the resulting one. After a conflict or an unknown
// outcome it reads the state and calls mutate again, so mutate must be idempotent.
func (m *metadataStore) updateState(ctx context.Context, mutate func(*wire.ClusterState) error) (previous, next *wire.ClusterState, err error) {
	select {
	case m.updateLock <- struct{}{}:
		defer func() { <-m.updateLock }()
	case <-ctx.Done():
		return nil, nil, fmt.Errorf("wait for earlier cluster state updates: %w", ctx.Err())
	}
	outcomeUnknown := false
	for {
		current, keyVersion, err := m.readState(ctx)
		if err != nil && outcomeUnknown {
			return nil, nil, fmt.Errorf("%w: %w", adminclient.ErrOutcomeUnknown, err)
		} else if err != nil {
			return nil, nil, err
		}
		if previous == nil {
			previous = current
		}
		next = current.CloneVT()
		if err := mutate(next); err != nil && outcomeUnknown {
			// A rejection would claim that nothing has changed.
			return nil, nil, fmt.Errorf("%w: %s", adminclient.ErrOutcomeUnknown, err.Error())
		} else if err != nil {
			return nil, nil, err
		}
		if next.EqualVT(current) {
			return previous, current, nil
		}
		next.Version++
		if !hasSameTopology(current, next) {
			next.TopologyVersion = next.Version
		}
		operation, err := newConditionalPut(next, keyVersion)
		if err != nil {
			return nil, nil, err
		}
		result, err := m.executeOperation(ctx, operation)
		switch {
		case err != nil:
			// ctx is done, so the next read fails and reports whether an earlier put is in doubt.
		case result.Code == wire.CodeOK:
			return previous, next, nil
		case result.Code == wire.CodeOutcomeUnknown:
			outcomeUnknown = true
		case result.Code != wire.CodeConditionFailed:
			return nil, nil, fmt.Errorf("write the cluster state: %w", describeResult(result))
		}
	}
}

func hasSameTopology(a, b *wire.ClusterState) bool {
	return slices.EqualFunc(a.Nodes, b.Nodes, (*wire.Node).EqualVT) && slices.EqualFunc(a.Shards, b.Shards, (*wire.ShardDescriptor).EqualVT)
}

func newConditionalPut(state *wire.ClusterState, keyVersion uint64) (*wire.Operation, error) {
	value, err := state.MarshalVT()
	if err != nil {
		return nil, fmt.Errorf("encode the cluster state: %w", err)
	}
	if len(value) > wire.MaxValueBytes {
		return nil, wire.NewRequestError(wire.CodeTooLarge, "the cluster state would be %d bytes, the limit is %d", len(value), wire.MaxValueBytes)
	}
	return &wire.Operation{
		Type:    wire.OpPut,
		SortKey: []byte(clusterStateKey),
		Value:   value,
		Options: &wire.OperationOptions{IfVersion: keyVersion, IfAbsent: keyVersion == 0},
	}, nil
}

// executeOperation retries operation until the metadata leader answers it or a write's outcome is
// unknown. It returns an error only when ctx is done, and operation was then not applied.
func (m *metadataStore) executeOperation(ctx context.Context, operation *wire.Operation) (*wire.Result, error) {
	lastErr := ctx.Err()
	for ctx.Err() == nil {
		state := m.node.ClusterState()
		tried := map[uint64]bool{}
		for candidates := m.listCandidates(state); len(candidates) > 0 && ctx.Err() == nil; {
			node := state.FindNode(candidates[0])
			candidates = candidates[1:]
			if node == nil || node.IsRetired() || tried[node.Id] {
				continue
			}
			tried[node.Id] = true
			result := m.sendOperation(ctx, m.node.FindAddress(node), operation)
			if !result.Code.IsRefusal() && result.Code != wire.CodeDeadlineExceeded {
				m.leaderNodeID.Store(node.Id)
				m.failedNodeID.Store(0)
				return result, nil
			}
			m.leaderNodeID.CompareAndSwap(node.Id, 0)
			if result.Code != wire.CodeNotLeader {
				m.failedNodeID.Store(node.Id)
			}
			lastErr = fmt.Errorf("node %q: %w", node.Name, describeResult(result))
			if leader := result.GetDetail().GetLeader(); leader != nil {
				candidates = append([]uint64{leader.NodeId}, candidates...)
			}
		}
		contexttime.Sleep(ctx, adminclient.RetryDelay)
	}
	return nil, fmt.Errorf("the metadata shard is unavailable: %w", errors.Join(ctx.Err(), lastErr))
}

// listCandidates returns the last known leader, the metadata shard's replicas and all other nodes.
// After a failure the list resumes behind the failed node, so that callers whose deadline allows only
// one slow attempt still get past it.
func (m *metadataStore) listCandidates(state *wire.ClusterState) []uint64 {
	metadataShard := state.Shards[0]
	var nodeIDs []uint64
	for _, replica := range metadataShard.Replicas {
		nodeIDs = append(nodeIDs, replica.NodeId)
	}
	for _, node := range state.Nodes {
		if metadataShard.FindReplicaOnNode(node.Id) == nil {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	start := slices.Index(nodeIDs, m.failedNodeID.Load()) + 1
	return slices.Concat([]uint64{m.leaderNodeID.Load()}, nodeIDs[start:], nodeIDs[:start])
}

// sendOperation makes one attempt and expresses a transport error as a result.
func (m *metadataStore) sendOperation(ctx context.Context, address string, operation *wire.Operation) *wire.Result {
	ctx, cancel := context.WithTimeout(ctx, metadataAttemptTimeout)
	defer cancel()
	request := &wire.Request{ClusterId: m.node.ClusterState().GetClusterId(), NamespaceId: wire.MetadataNamespaceID, Operations: []*wire.Operation{operation}}
	request.SetTimeout(metadataAttemptTimeout)
	response := &wire.Response{}
	err := m.pool.Get(address).Call(ctx, wire.Method_METHOD_EXECUTE, request, response)
	switch {
	case errors.Is(err, transport.ErrNotSent):
		return wire.NewFailure(wire.CodeUnavailable, "%v", err)
	case err != nil:
		return wire.NewUnanswered(operation, err.Error())
	case response.Failure == nil && len(response.Results) != 1:
		return wire.NewUnanswered(operation, fmt.Sprintf("the response has %d results, expected 1", len(response.Results)))
	}
	return response.ResultAt(0)
}

func describeResult(result *wire.Result) error {
	return fmt.Errorf("%s: %s", result.Code.Name(), result.GetDetail().GetMessage())
}
