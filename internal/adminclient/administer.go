package adminclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Administer sends request to one of the storage nodes at addresses and returns the cluster state after the change.
// Neither a retry nor a delayed attempt undoes a later change, unless request replaces any revision of the
// configuration. A *RequestError means that no attempt has changed anything.
func Administer(ctx context.Context, pool *transport.Pool, addresses []string, request *wire.ClusterAdminRequest) (*wire.ClusterState, error) {
	change := &adminChange{pool: pool, request: request.CloneVT()}
	state, err := retryAttempts(ctx, addresses, change.sendAttempt)
	if _, isRejected := errors.AsType[*wire.RequestError](err); isRejected && change.unansweredErr != nil {
		return nil, fmt.Errorf("%w: %s; the retry was rejected: %s", ErrOutcomeUnknown, change.unansweredErr.Error(), err.Error())
	}
	return state, err
}

// An adminChange has the attempts of one request.
type adminChange struct {
	pool    *transport.Pool
	request *wire.ClusterAdminRequest
	// unansweredErr is the error of the last attempt that may have applied, or may yet apply. Once it is set, the
	// request keeps its ExpectedStateVersion, on which at most one attempt can commit.
	unansweredErr error
}

func (c *adminChange) sendAttempt(ctx context.Context, address string) (*wire.ClusterState, error) {
	for {
		renewsVersion := c.unansweredErr == nil && needsStateVersion(c.request)
		if renewsVersion {
			current, err := c.readState(ctx, address)
			if err != nil {
				return nil, err
			}
			c.request.ExpectedStateVersion = current.GetVersion()
		}
		state, err := CallAdmin(ctx, c.pool, address, wire.Method_METHOD_CLUSTER_ADMIN, c.request)
		rejection, isRejected := errors.AsType[*wire.RequestError](err)
		if isRejected && rejection.Code == wire.CodeRequestFenced && renewsVersion {
			continue
		}
		if err != nil && !isRejected && !errors.Is(err, transport.ErrNotSent) && !errors.As(err, new(refusalError)) && !c.request.GetReadState() {
			c.unansweredErr = fmt.Errorf("address=%s: %w", address, err)
		}
		return state, err
	}
}

func (c *adminChange) readState(ctx context.Context, address string) (*wire.ClusterState, error) {
	read := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ReadState{ReadState: true}, ClusterId: c.request.ClusterId}
	return CallAdmin(ctx, c.pool, address, wire.Method_METHOD_CLUSTER_ADMIN, read)
}

// needsStateVersion is false for a read, for a configuration, whose condition is its revision, and for a change of
// access, which only adds tokens and revocations.
func needsStateVersion(request *wire.ClusterAdminRequest) bool {
	return !request.GetReadState() && request.GetApplyConfig() == nil && request.GetChangeAccess() == nil
}
