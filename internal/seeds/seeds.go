// Package seeds selects one cluster from addresses that may belong to several: the seeds of a process, or the
// addresses of a command.
//
// Invariants:
//   - The selected cluster is named by more than half of the addresses that name any.
//   - An address that fails keeps its last vote, so a fault resolves no conflict.
//   - A silent address delays the selection by at most the grace period after the first answer. Until that
//     answer, the addresses that have failed are asked again, and the sample grows.
package seeds

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
)

const (
	defaultSampleSize  = 16
	defaultGracePeriod = time.Second
	// The delay between the retries of the failed addresses in one Select doubles within these bounds.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = time.Second
	// Until the first answer, a sample grows by sampleGrowthFactor in each quarter of the grace period.
	sampleGrowthFactor = 4
)

// ErrConflict means that the addresses name several clusters, none of which has a majority.
var ErrConflict = errors.New("the addresses belong to different clusters, and none has a majority")

// Answer is the response of one address.
type Answer[T any] struct {
	Address string
	// ClusterID is 0 if the server has reached no cluster.
	ClusterID uint64
	Value     T
}

// Query asks one address. It must return when ctx ends.
type Query[T any] func(ctx context.Context, address string) (clusterID uint64, value T, err error)

// Selector has the options and the votes of one caller. Its zero value is valid. It is not safe for concurrent use.
type Selector[T any] struct {
	// ClusterID is the only acceptable cluster, or 0 until Select has set it.
	ClusterID uint64
	// SampleSize limits the addresses that have answered or are being asked in one Select, unless all
	// are silent. The default is 16.
	SampleSize int
	// GracePeriod is how long the other addresses may take after the first answer. The default is 1 s.
	GracePeriod time.Duration
	// ConfirmedGracePeriod, unless 0, applies once one cluster has two votes more than all others together.
	ConfirmedGracePeriod time.Duration

	votes map[string]uint64
}

// outcome is an answer, an error, or the IP addresses of a host name.
type outcome[T any] struct {
	Answer[T]
	resolved []string
	err      error
	// queueDelay is how long the query has waited for the sample to grow.
	queueDelay time.Duration
}

// Select asks addresses concurrently, and each IP address of a name that has several in network. It returns the
// answers of the selected cluster in order of arrival or, if there are none, those that name no cluster.
// Without an error there is at least one. Every query has ended when it returns.
func (s *Selector[T]) Select(ctx context.Context, network transport.Network, addresses []string, query Query[T]) ([]Answer[T], error) {
	var queries sync.WaitGroup
	defer queries.Wait()
	queryCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, returned := make(chan outcome[T]), make(chan struct{})
	defer close(returned)

	if s.votes == nil {
		s.votes = map[string]uint64{}
	}
	r := round[T]{Selector: s, isQueued: map[string]bool{}, hasOutcome: map[string]bool{}, err: errors.New("no address is known")}
	r.enqueue(addresses)
	retryDelay := minRetryDelay
	retryTimer := time.NewTimer(retryDelay)
	defer retryTimer.Stop()
	growthInterval := max(limitToDeadline(ctx, cmp.Or(s.GracePeriod, defaultGracePeriod))/4, time.Millisecond)
	growthTicker := time.NewTicker(growthInterval)
	defer growthTicker.Stop()
	var growthDuration time.Duration
	for {
		for len(r.queue) > 0 && r.pendingCount < max(r.countOpenVotes(), r.grownSampleSize) {
			address, queueDelay := r.queue[0], growthDuration
			r.queue, r.pendingCount = r.queue[1:], r.pendingCount+1
			queries.Go(func() {
				result := outcome[T]{Answer: Answer[T]{Address: address}, queueDelay: queueDelay, resolved: transport.ResolveAddress(queryCtx, network, address)}
				if len(result.resolved) <= 1 {
					result.ClusterID, result.Value, result.err = query(queryCtx, address)
				}
				select {
				case outcomes <- result:
				case <-returned:
				}
			})
		}
		if r.isComplete() {
			return r.finish()
		}
		var graceExpired <-chan time.Time
		if remaining := time.Until(r.graceDeadline); remaining > 0 {
			graceExpired = time.After(remaining)
		}
		select {
		case result := <-outcomes:
			r.record(ctx, result)
		case <-graceExpired:
		case <-growthTicker.C:
			if len(r.answers) == 0 && len(r.queue) > 0 && ctx.Err() == nil {
				r.grownSampleSize, growthDuration = sampleGrowthFactor*r.pendingCount, growthDuration+growthInterval
			}
		case <-retryTimer.C:
			if len(r.answers) == 0 && ctx.Err() == nil {
				r.queue, r.failedAddresses = append(r.queue, r.failedAddresses...), nil
				retryDelay = min(2*retryDelay, maxRetryDelay)
				retryTimer.Reset(retryDelay)
			}
		}
	}
}

// round is the state of one Select.
type round[T any] struct {
	*Selector[T]
	queue      []string
	isQueued   map[string]bool
	hasOutcome map[string]bool
	// failedAddresses wait for a retry.
	failedAddresses []string
	pendingCount    int
	// grownSampleSize is 0, or the limit of pendingCount while no address has answered.
	grownSampleSize int
	answers         []Answer[T]
	// graceDeadline is zero until an address has answered.
	graceDeadline time.Time
	err           error
	hasFailure    bool
}

func (r *round[T]) enqueue(addresses []string) {
	for _, address := range addresses {
		if !r.isQueued[address] {
			r.isQueued[address], r.queue = true, append(r.queue, address)
		}
	}
	rand.Shuffle(len(r.queue), func(i, j int) { r.queue[i], r.queue[j] = r.queue[j], r.queue[i] })
}

// countOpenVotes returns the number of answers that can still arrive.
func (r *round[T]) countOpenVotes() int {
	return min(max(cmp.Or(r.SampleSize, defaultSampleSize)-len(r.answers), 0), r.pendingCount+len(r.queue))
}

func (r *round[T]) record(ctx context.Context, result outcome[T]) {
	r.pendingCount--
	r.hasOutcome[result.Address] = true
	switch {
	case len(result.resolved) > 1:
		r.enqueue(result.resolved)
	case result.err != nil:
		if r.recordFailure(ctx, result.err); transport.FindDenial(result.err) == nil {
			r.failedAddresses = append(r.failedAddresses, result.Address)
		}
	case r.ClusterID != 0 && result.ClusterID != 0 && result.ClusterID != r.ClusterID:
		r.recordFailure(ctx, fmt.Errorf("address=%s belongs to cluster_id=%016x, expected %016x", result.Address, result.ClusterID, r.ClusterID))
	default:
		if r.votes[result.Address] = result.ClusterID; result.ClusterID == 0 {
			delete(r.votes, result.Address)
		}
		r.answers, r.grownSampleSize = append(r.answers, result.Answer), 0
		// The silent addresses have used queueDelay of their grace period. Those asked later keep at least half of it.
		gracePeriod := limitToDeadline(ctx, cmp.Or(r.GracePeriod, defaultGracePeriod))
		r.limitGracePeriod(gracePeriod - min(result.queueDelay, gracePeriod/2))
		if _, margin := r.findLeader(); margin >= 2 && r.ConfirmedGracePeriod != 0 {
			r.limitGracePeriod(limitToDeadline(ctx, r.ConfirmedGracePeriod))
		}
	}
}

// recordFailure keeps the most informative error: a denial, or else one that the end of ctx did not cause.
func (r *round[T]) recordFailure(ctx context.Context, err error) {
	if !r.hasFailure || ctx.Err() == nil && transport.FindDenial(r.err) == nil {
		r.err, r.hasFailure = err, true
	}
}

// limitToDeadline shortens period to leave the caller half of the time until the deadline of ctx.
func limitToDeadline(ctx context.Context, period time.Duration) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(period, time.Until(deadline)/2)
	}
	return period
}

func (r *round[T]) limitGracePeriod(period time.Duration) {
	if deadline := time.Now().Add(period); r.graceDeadline.IsZero() || deadline.Before(r.graceDeadline) {
		r.graceDeadline = deadline
	}
}

// findLeader returns the cluster with the most votes, and those minus the votes of all others.
func (r *round[T]) findLeader() (leaderID uint64, margin int) {
	voteCounts := map[uint64]int{}
	for _, clusterID := range r.votes {
		if voteCounts[clusterID]++; voteCounts[clusterID] > voteCounts[leaderID] {
			leaderID = clusterID
		}
	}
	return leaderID, 2*voteCounts[leaderID] - len(r.votes)
}

func (r *round[T]) listAnswers(clusterID uint64) []Answer[T] {
	return slices.DeleteFunc(slices.Clone(r.answers), func(answer Answer[T]) bool { return answer.ClusterID != clusterID })
}

// isComplete reports whether further answers cannot change the result, or are overdue. A conflict waits for all.
func (r *round[T]) isComplete() bool {
	isOverdue := !r.graceDeadline.IsZero() && !time.Now().Before(r.graceDeadline)
	leaderID, margin := r.findLeader()
	switch {
	case r.pendingCount == 0, len(r.answers) == 0 && len(r.hasOutcome) == len(r.isQueued):
		// Retries alone do not prolong a round.
		return true
	case r.ClusterID != 0:
		return isOverdue || len(r.listAnswers(r.ClusterID)) > 0
	case len(r.votes) == 0:
		return isOverdue
	default:
		return len(r.listAnswers(leaderID)) > 0 && (margin > r.countOpenVotes() || margin > 0 && isOverdue)
	}
}

func (r *round[T]) finish() ([]Answer[T], error) {
	if leaderID, margin := r.findLeader(); r.ClusterID == 0 && len(r.votes) > 0 {
		if margin <= 0 {
			return nil, r.newConflictError()
		}
		r.ClusterID = leaderID
	}
	for _, clusterID := range []uint64{r.ClusterID, 0} {
		if answers := r.listAnswers(clusterID); len(answers) > 0 {
			return answers, nil
		}
	}
	return nil, r.err
}

func (r *round[T]) newConflictError() error {
	var descriptions []string
	for _, address := range slices.Sorted(maps.Keys(r.votes)) {
		descriptions = append(descriptions, fmt.Sprintf("address=%s has cluster_id=%016x", address, r.votes[address]))
	}
	return fmt.Errorf("%w: %s", ErrConflict, strings.Join(descriptions, ", "))
}
