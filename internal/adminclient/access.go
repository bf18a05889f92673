package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// ChangeAccess commits change to the access policy, through a storage node that one of addresses
// lists, and waits until the gateways use it or ctx ends. It returns those that have not confirmed,
// which for a revocation include the lost ones that may still run, and the storage nodes of
// waitForStorageNodes. A rejection is a *RequestError.
func ChangeAccess(ctx context.Context, pool *transport.Pool, addresses []string, change *wire.AccessPolicy) (unconfirmedAddresses []string, err error) {
	status, err := FetchStatus(ctx, pool, addresses)
	if err != nil {
		return nil, err
	}
	state, err := Administer(ctx, pool, ListLiveAddresses(status), &wire.ClusterAdminRequest{
		Action: &wire.ClusterAdminRequest_ChangeAccess{ChangeAccess: change}, ClusterId: status.ClusterId,
	})
	if err != nil {
		return nil, err
	}
	listed := slices.Clone(status.GatewayAddresses)
	if isRevocation(change) {
		// A gateway can have started since the first status. One that this status lacks checks its policy once it is listed.
		if status, err = FetchClusterStatus(ctx, pool, append(ListLiveAddresses(status), addresses...), status.ClusterId); err != nil {
			return nil, fmt.Errorf("the change is committed, but the gateways that must confirm it are unknown: %w", err)
		}
		listed = slices.Compact(slices.Sorted(slices.Values(append(listed, status.GatewayAddresses...))))
	}
	// The state also has the gateways that are lost.
	var lost []string
	for _, gateway := range state.Gateways {
		if !slices.Contains(listed, gateway.Address) && isRevocation(change) {
			lost = append(lost, gateway.Address)
		}
	}
	var group sync.WaitGroup
	group.Go(func() { listed = WaitForRevision(ctx, pool, listed, state.Config.Revision) })
	var outdated []string
	if isRevocation(change) {
		group.Go(func() { outdated = waitForStorageNodes(ctx, pool, state, ListLiveAddresses(status)) })
	}
	for index, address := range lost {
		group.Go(func() {
			if hasExitedOrConfirmed(ctx, pool, address, state.Config.Revision) {
				lost[index] = ""
			}
		})
	}
	group.Wait()
	return slices.Concat(listed, slices.DeleteFunc(lost, func(address string) bool { return address == "" }), outdated), nil
}

// waitForStorageNodes waits until the nodes at liveAddresses have state, or ctx ends. A node that has a revocation
// enforces it for every gateway, so it returns only the addresses of the nodes without state that are a quorum of
// a shard. Those could serve a dismissed gateway, or confirm an earlier policy to a starting one.
func waitForStorageNodes(ctx context.Context, pool *transport.Pool, state *wire.ClusterState, liveAddresses []string) []string {
	isConfirmed := map[uint64]bool{}
	for {
		isPending := false
		for _, report := range CollectReports(ctx, pool, liveAddresses, clientCallTimeout) {
			if report.ClusterId == state.ClusterId && report.ClusterStateVersion >= state.Version {
				isConfirmed[report.Node.Id] = true
				liveAddresses = slices.DeleteFunc(liveAddresses, func(address string) bool { return address == report.Node.Address })
			} else if report.ClusterId == state.ClusterId && !report.DiskFull && !report.DiskStalled {
				isPending = true
			}
		}
		outdated := listOutdatedQuorums(state, isConfirmed)
		if len(liveAddresses) == 0 || !isPending && len(outdated) == 0 || !contexttime.Sleep(ctx, revisionPollInterval) {
			return outdated
		}
	}
}

// listOutdatedQuorums returns the addresses of the unconfirmed voters of each shard in which those are a quorum.
func listOutdatedQuorums(state *wire.ClusterState, isConfirmed map[uint64]bool) (addresses []string) {
	isOutdated := func(replica *wire.Replica) bool {
		node := state.FindNode(replica.NodeId)
		return replica.IsVoter() && node != nil && !node.IsRetired() && !isConfirmed[node.Id]
	}
	for _, shard := range state.Shards {
		if !shard.HasQuorum(isOutdated) {
			continue
		}
		for _, replica := range shard.Replicas {
			if isOutdated(replica) {
				addresses = append(addresses, state.FindNode(replica.NodeId).Address)
			}
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func isRevocation(change *wire.AccessPolicy) bool {
	return len(change.RevokedCertificates) > 0 || slices.ContainsFunc(change.Tokens, (*wire.Token).GetRevoked)
}

// hasExitedOrConfirmed is for a gateway that no storage node lists. If it is only paused or cut off, it resumes
// with its connections and its earlier policy.
func hasExitedOrConfirmed(ctx context.Context, pool *transport.Pool, address string, revision uint64) bool {
	return len(WaitForRevision(ctx, pool, []string{address}, revision)) == 0 ||
		errors.Is(pool.Get(address).Call(ctx, wire.Method_METHOD_PROBE, &wire.ProbeRequest{}, &wire.Load{}), transport.ErrRefused)
}

// ListLiveAddresses returns the addresses of the live storage nodes in status, which may be nil.
func ListLiveAddresses(status *wire.ClusterStatus) []string {
	var addresses []string
	for _, node := range status.GetNodes() {
		if node.Live {
			addresses = append(addresses, node.Node.GetAddress())
		}
	}
	return addresses
}
