package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Defaults of Options.
const (
	DefaultParallelism  = 8
	DefaultRetryTimeout = 2 * time.Minute
)

// reportTimeout is short because every refresh of the routes waits for a paused node.
const reportTimeout = 2 * time.Second

var (
	// ErrUnavailable means that part of the cluster did not answer within Options.RetryTimeout.
	ErrUnavailable = errors.New("the cluster is unavailable")
	// ErrConflict means that the cluster or the store is in a state that the command must not change.
	ErrConflict = errors.New("refused")
)

// Options tunes the calls to a cluster. A zero field selects its default.
type Options struct {
	// Parallelism is the number of hash ranges in progress at once.
	Parallelism int
	// CallTimeout bounds one call, and RetryTimeout all attempts of it.
	CallTimeout, RetryTimeout time.Duration
	// MaxBytesPerSecond limits the uncompressed entries that are read or written. The default is no limit.
	MaxBytesPerSecond int64
	// SkipsAbandonedShards lets Create and VisitRows leave out the data shards that trust-survivors has abandoned.
	SkipsAbandonedShards bool
}

// Cluster sends calls to the leaders of hash ranges. It is safe for concurrent use.
type Cluster struct {
	options   Options
	pool      *transport.Pool
	limiter   *rate.Limiter
	routing   atomic.Pointer[routing]
	refreshes singleflight.Group
	// abandonedShards has the data shards that were abandoned before Connect.
	abandonedShards []*wire.ShardDescriptor
	// finalConfig is nil unless the metadata shard is abandoned, so that the configuration cannot change.
	finalConfig *wire.ClusterConfig
	// entryVersion is the cluster's at Connect.
	entryVersion uint32
}

// routing is immutable.
type routing struct {
	table *topology.RoutingTable
	// addresses has the address of each node ID.
	addresses map[uint64]string
	clusterID uint64
	// liveAddresses has the nodes that answered the last refresh as members of the cluster.
	liveAddresses []string
}

// Connect returns the cluster of the storage nodes at addresses.
func Connect(ctx context.Context, pool *transport.Pool, addresses []string, options Options) (*Cluster, error) {
	options.Parallelism = cmp.Or(options.Parallelism, DefaultParallelism)
	options.CallTimeout = cmp.Or(options.CallTimeout, wire.DefaultTimeout)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	c := &Cluster{options: options, pool: pool, limiter: rate.NewLimiter(rate.Inf, 0)}
	if options.MaxBytesPerSecond > 0 {
		c.limiter = rate.NewLimiter(rate.Limit(options.MaxBytesPerSecond), maxMessageBytes)
		c.limiter.AllowN(time.Now(), maxMessageBytes)
	}
	var state *wire.ClusterState
	err := retryPolicy{timeout: options.RetryTimeout}.runAttempts(ctx, func() (_ *wire.Result, err error) {
		state, err = c.fetchInitialState(ctx, addresses)
		return nil, err
	})
	if err != nil {
		return nil, fmt.Errorf("read the cluster state: %w", err)
	}
	c.entryVersion = state.EntryVersion
	initial := &routing{table: topology.NewRoutingTable().WithShards(state.Shards), addresses: map[uint64]string{}, clusterID: state.ClusterId}
	initial.addNodes(state)
	c.routing.Store(initial)
	c.refreshRoutes(ctx)
	return c, nil
}

func (r *routing) addNodes(state *wire.ClusterState) {
	for _, node := range state.GetNodes() {
		if r.addresses[node.Id] = node.Address; node.IsRetired() {
			delete(r.addresses, node.Id)
		}
	}
}

// ListAddresses returns the live storage nodes in random order, so that retries get past a paused node. The
// address of a dead node can belong to another cluster.
func (c *Cluster) ListAddresses() []string {
	addresses := slices.Clone(c.routing.Load().liveAddresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}

// ID returns the cluster's ID.
func (c *Cluster) ID() uint64 { return c.routing.Load().clusterID }

func newReadStateRequest() *wire.ClusterAdminRequest {
	return &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ReadState{ReadState: true}}
}

// administer returns the state after request. Unless clusterID is 0, that is the state of no other cluster.
func (c *Cluster) administer(ctx context.Context, addresses []string, clusterID uint64, request *wire.ClusterAdminRequest) (*wire.ClusterState, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.CallTimeout)
	defer cancel()
	request.ClusterId = clusterID
	return adminclient.Administer(ctx, c.pool, addresses, request)
}

// refreshRoutes learns the leaders from the nodes' own reports, which need no metadata shard.
func (c *Cluster) refreshRoutes(ctx context.Context) {
	_, _, _ = c.refreshes.Do("", func() (any, error) {
		current := c.routing.Load()
		next := &routing{table: current.table, addresses: maps.Clone(current.addresses), clusterID: current.clusterID}
		var leaders []*wire.ShardLeader
		var newest *wire.NodeReport
		for _, report := range adminclient.CollectReports(ctx, c.pool, slices.Collect(maps.Values(current.addresses)), reportTimeout) {
			if report.ClusterId != current.clusterID {
				continue
			}
			next.liveAddresses = append(next.liveAddresses, report.Node.Address)
			if newest == nil || report.ClusterStateVersion > newest.ClusterStateVersion {
				newest = report
			}
			for _, replica := range report.Replicas {
				if replica.Serving {
					leaders = append(leaders, &wire.ShardLeader{
						ShardId: replica.ShardId, HashRange: replica.Shard.GetHashRange(), Term: replica.Term, NodeId: report.Node.Id,
					})
				}
			}
		}
		if newest != nil {
			stateCtx, cancel := context.WithTimeout(ctx, reportTimeout)
			defer cancel()
			state, _ := c.administer(stateCtx, []string{newest.Node.Address}, current.clusterID, newReadStateRequest()) // Without it, the known nodes stay.
			next.addNodes(state)
		}
		next.table = next.table.WithLeaders(leaders)
		c.routing.Store(next)
		return nil, nil
	})
}

// findRoute returns the last hash of the shard of hash, and its leader's address or "".
func (c *Cluster) findRoute(hash uint64) (last uint64, address string) {
	current := c.routing.Load()
	route := current.table.FindRoute(hash)
	return route.Last, current.addresses[route.LeaderNodeID]
}

// splitByShard divides ranges at the known shard boundaries.
func (c *Cluster) splitByShard(ranges []*wire.HashRange) (pieces []*wire.HashRange) {
	for _, rest := range ranges {
		for rest != nil {
			last, _ := c.findRoute(rest.First)
			pieces = append(pieces, &wire.HashRange{First: rest.First, Last: min(last, rest.Last)})
			rest = cutRange(rest, last)
		}
	}
	return pieces
}

// cutRange returns the hashes of hashRange above last, or nil if there are none.
func cutRange(hashRange *wire.HashRange, last uint64) *wire.HashRange {
	if last >= hashRange.Last {
		return nil
	}
	return &wire.HashRange{First: max(last+1, hashRange.First), Last: hashRange.Last}
}

// newFullRange returns the hashes of all data shards.
func newFullRange() *wire.HashRange {
	return &wire.HashRange{First: wire.MetadataHash + 1, Last: math.MaxUint64}
}

func (c *Cluster) callNode(ctx context.Context, address string, method wire.Method, request transport.Marshaler, response transport.Unmarshaler) error {
	if address == "" {
		return errors.New("the shard has no leader")
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.CallTimeout)
	defer cancel()
	if err := c.pool.Get(address).Call(ctx, method, request, response); err != nil {
		return fmt.Errorf("address=%s: %w", address, err)
	}
	return nil
}

// executeOperation sends a request with one operation.
func (c *Cluster) executeOperation(ctx context.Context, address string, method wire.Method, request *wire.Request) (*wire.Result, error) {
	request.SetTimeout(c.options.CallTimeout)
	response := &wire.Response{}
	if err := c.callNode(ctx, address, method, request, response); err != nil {
		return nil, err
	}
	if response.Failure == nil && len(response.Results) != 1 {
		return nil, fmt.Errorf("address=%s returned %d results, expected 1", address, len(response.Results))
	}
	return response.ResultAt(0), nil
}

// retryCall repeats an idempotent call to a storage node. Overload does not count toward the timeout, because this
// command's other ranges can occupy all of a node's snapshots for longer than that.
func (c *Cluster) retryCall(ctx context.Context, attempt func() (*wire.Result, error)) error {
	err := retryPolicy{timeout: c.options.RetryTimeout, ignoresOverload: true, refreshRoutes: c.refreshRoutes}.runAttempts(ctx, attempt)
	if rejection, ok := errors.AsType[RejectionError](err); ok && rejection.Result.Code == wire.CodeConditionFailed {
		return fmt.Errorf("%w: %s", ErrConflict, rejection.Result.GetDetail().GetMessage())
	}
	return err
}
