package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/seeds"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// watchWait is the least duration of a long poll. It also bounds how long a paused gateway
	// can withhold a change of the list.
	watchWait = 10 * time.Second
	// listTimeout is the time that a connected gateway has to answer, beyond the requested wait.
	listTimeout = time.Second
	// minOpenTimeout covers a dial and the first answer. It doubles in each round of Dial that reaches it,
	// up to maxOpenTimeout.
	minOpenTimeout = transport.DefaultDialTimeout + listTimeout
	maxOpenTimeout = 4 * minOpenTimeout
	// candidateDelay is how long a candidate may be silent before the next one is asked as well.
	candidateDelay = 250 * time.Millisecond
	// seedSampleSize bounds the connections of one Dial.
	seedSampleSize = 5
	// minWatchInterval coalesces changes, and paces the polls of a gateway that does not wait.
	minWatchInterval    = 50 * time.Millisecond
	maxDiscoveryBackoff = time.Second
	// maxSecureWatchDuration is how long a client with TLS polls one gateway. A revoked gateway is cut off
	// from storage, so only another can report its revocation.
	maxSecureWatchDuration = time.Minute
	// listedCandidateCount is the number of listed gateways that are asked before the seeds.
	listedCandidateCount = 3
)

var errConnectionsSilent = errors.New("every connection has left a ping unanswered")

// discovery keeps the fleet's gateway list current, through a long poll on one gateway at a time. A
// gateway that may be isolated marks its list as partial. Such a list only adds gateways, and the client
// looks for a better source.
type discovery struct {
	fleet         *fleet
	seeds         []string
	usesSeedsOnly bool
	listed        []string
	// openTimeout is longer than minOpenTimeout if Dial has found a slow link.
	openTimeout time.Duration
	// zoneByAddress is empty unless the client has a zone.
	zoneByAddress map[string]string
	// failure says why no gateway that was last asked can serve the client, or is nil.
	failure atomic.Pointer[error]
}

// listSource is a gateway that has answered, and its latest list.
type listSource struct {
	channel *transport.Channel
	list    *wire.GatewayList
	// openDuration is the time that the dial and the first answer took.
	openDuration time.Duration
	// receivedAt is the time of the latest response.
	receivedAt time.Time
}

// computeRank is 0 for a complete list, and higher for a worse source.
func (s *listSource) computeRank() int {
	switch {
	case s == nil:
		return 3
	case s.list.IsUnavailable:
		return 2
	case s.list.IsPartial:
		return 1
	default:
		return 0
	}
}

func (s *listSource) close() {
	if s != nil {
		s.channel.Close()
	}
}

// fetchFirstList asks the seeds until they select a cluster, a round ends in a denial or ctx ends, and then returns the last error.
func (d *discovery) fetchFirstList(ctx context.Context) error {
	selector := seeds.Selector[*listSource]{ClusterID: d.fleet.cluster.id.Load(), SampleSize: seedSampleSize}
	querySeed := func(ctx context.Context, address string) (uint64, *listSource, error) {
		source, err := d.openSource(ctx, address)
		if source.close(); err != nil {
			return 0, nil, err
		}
		return source.list.ClusterId, source, source.list.CheckRelease(address)
	}
	var lastErr error
	d.openTimeout = minOpenTimeout
	for backoff := minWatchInterval; ; backoff = min(2*backoff, maxDiscoveryBackoff) {
		startedAt := time.Now()
		answers, err := selector.Select(ctx, d.fleet.channelOptions.Network, d.seeds, querySeed)
		if err == nil {
			best := slices.MinFunc(answers, func(a, b seeds.Answer[*listSource]) int {
				return cmp.Or(cmp.Compare(b.Value.list.Generation, a.Value.list.Generation), a.Value.computeRank()-b.Value.computeRank())
			}).Value
			d.openTimeout = max(minOpenTimeout, 2*best.openDuration)
			d.fleet.setDialTimeout(d.openTimeout - listTimeout)
			d.recordSource(best, nil)
			return d.acceptList(best, best.list, true)
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if time.Since(startedAt) >= d.openTimeout-listTimeout {
			d.openTimeout = min(2*d.openTimeout, maxOpenTimeout)
		}
		if transport.FindDenial(lastErr) != nil || !contexttime.Sleep(ctx, jitter.Lengthen(backoff)) {
			return lastErr
		}
	}
}

// watch follows the list until ctx ends.
func (d *discovery) watch(ctx context.Context) {
	for backoff := minWatchInterval; ; backoff = min(2*backoff, maxDiscoveryBackoff) {
		source, err := d.selectSource(ctx)
		if d.recordSource(source, err); source != nil {
			d.followUntilSilence(ctx, source)
			source.close()
			backoff = minWatchInterval
		}
		if !contexttime.Sleep(ctx, jitter.Lengthen(backoff)) {
			return
		}
	}
}

// listCandidates starts at a random gateway, so that the polls of many clients do not collect on the seeds. Those
// come last, in case the whole list is obsolete.
func (d *discovery) listCandidates() []string {
	candidates := shuffleAddresses(d.listed)
	candidates = candidates[:min(len(candidates), listedCandidateCount)]
	for _, seed := range shuffleAddresses(d.seeds) {
		if !slices.Contains(candidates, seed) {
			candidates = append(candidates, seed)
		}
	}
	return candidates
}

// selectSource returns the first candidate with a complete list, or else the best one that has answered.
// It asks the next candidate after each outcome, and after candidateDelay without one.
func (d *discovery) selectSource(ctx context.Context) (best *listSource, lastErr error) {
	type outcome struct {
		source *listSource
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	for candidates, pendingCount := d.listCandidates(), 0; len(candidates)+pendingCount > 0; {
		var nextDue <-chan time.Time
		if len(candidates) > 0 {
			address := candidates[0]
			candidates, pendingCount, nextDue = candidates[1:], pendingCount+1, time.After(candidateDelay)
			go func() {
				source, err := d.openSource(ctx, address)
				outcomes <- outcome{source, err}
			}()
		}
		var result outcome
		select {
		case <-nextDue:
			continue
		case result = <-outcomes:
			pendingCount--
		}
		if result.err == nil && ctx.Err() == nil {
			result.err = d.acceptList(result.source, result.source.list, true)
		}
		if result.err != nil {
			lastErr = result.err
		} else if result.source.computeRank() < best.computeRank() {
			if best, result.source = result.source, best; !best.list.IsUnavailable {
				d.recordSource(best, nil)
			}
		}
		if result.source.close(); best.computeRank() == 0 {
			candidates = nil
			cancel()
		}
	}
	return best, lastErr
}

// followUntilSilence is followSource, but records a failure as soon as every connection for data is silent. The
// poll itself would show that only after its wait.
func (d *discovery) followUntilSilence(ctx context.Context, source *listSource) {
	select {
	case <-d.fleet.silenceDetected: // The source has answered since.
	default:
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor sync.WaitGroup
	monitor.Go(func() {
		select {
		case <-d.fleet.silenceDetected:
			cancel(errConnectionsSilent)
		case <-ctx.Done():
		}
	})
	d.followSource(ctx, source)
	cancel(nil)
	if monitor.Wait(); errors.Is(context.Cause(ctx), errConnectionsSilent) {
		d.recordSource(nil, errConnectionsSilent)
	}
}

// followSource polls source until it fails or gets worse. It keeps a source of partial lists for about
// one poll, so that clients do not dial in a loop while every gateway has lost the storage nodes.
func (d *discovery) followSource(ctx context.Context, source *listSource) {
	startedAt, secureDuration := time.Now(), jitter.Lengthen(maxSecureWatchDuration)
	for contexttime.Sleep(ctx, jitter.Lengthen(minWatchInterval)) {
		rank, wait := source.computeRank(), jitter.Lengthen(watchWait)
		list, err := d.fetchList(ctx, source, wait, wait+listTimeout)
		if err != nil || d.acceptList(source, list, list.Digest != source.list.Digest) != nil || source.computeRank() > rank {
			return
		}
		d.recordSource(source, nil)
		if age := time.Since(startedAt); source.computeRank() > 0 && age >= watchWait || d.fleet.revocations != nil && age >= secureDuration {
			return
		}
	}
}

// recordSource sets failure from the best source, which is nil after err.
func (d *discovery) recordSource(best *listSource, err error) {
	switch {
	case best == nil:
		err = fmt.Errorf("no gateway of the cluster answers: %w", err)
	case best.list.IsUnavailable:
		err = fmt.Errorf("gateway=%s cannot reach most shards, and no other that answers can", best.channel.Address())
	default:
		d.failure.Store(nil)
		return
	}
	d.failure.Store(&err)
}

// openSource fetches the list at address, and does not apply it. Its channel is apart from those that carry data,
// so that the subset can rotate without ending a poll.
func (d *discovery) openSource(ctx context.Context, address string) (*listSource, error) {
	options := transport.ChannelOptions{Network: d.fleet.channelOptions.Network, DialTimeout: d.openTimeout - listTimeout}
	source, startedAt := &listSource{channel: transport.NewChannel(address, options)}, time.Now()
	list, err := d.fetchList(ctx, source, time.Millisecond, d.openTimeout)
	if err != nil {
		source.close()
		return nil, err
	}
	source.list, source.openDuration = list, time.Since(startedAt)
	return source, nil
}

// fetchList makes one poll.
func (d *discovery) fetchList(ctx context.Context, source *listSource, wait, timeout time.Duration) (*wire.GatewayList, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := &wire.WatchGatewaysRequest{KnownDigest: source.list.GetDigest(), MaxWaitMs: uint32(wait.Milliseconds())}
	request.MinGeneration = d.fleet.cluster.generation.Load()
	list := &wire.GatewayList{}
	err := source.channel.Call(ctx, wire.Method_METHOD_WATCH_GATEWAYS, request, list)
	source.receivedAt = time.Now()
	return list, err
}

// acceptList takes the latest response of source, unless it is another cluster's. It has addresses only if isChanged.
func (d *discovery) acceptList(source *listSource, list *wire.GatewayList, isChanged bool) error {
	if err := d.fleet.cluster.observe(list.ClusterId, list.Generation); err != nil {
		return fmt.Errorf("gateway=%s: %w", source.channel.Address(), err)
	}
	d.fleet.clock.ObserveTime(source.receivedAt, list.TimeMs)
	if isChanged {
		source.list = list
		d.applyList(list)
	}
	return nil
}

func (d *discovery) applyList(list *wire.GatewayList) {
	if d.fleet.revocations != nil {
		d.fleet.revocations.addSerials(list.RevokedSerials)
	}
	switch {
	case len(list.Addresses) == 0 || d.usesSeedsOnly:
		// An empty list comes from a gateway that has no contact with storage.
		if d.listed != nil {
			return
		}
		d.listed = d.seeds
	case list.IsPartial:
		d.listed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.listed, list.Addresses))))
	default:
		d.listed = list.Addresses
	}
	if d.fleet.zone != "" {
		if d.zoneByAddress == nil || !list.IsPartial {
			d.zoneByAddress = map[string]string{}
		}
		list.CopyGateways(d.zoneByAddress)
	}
	d.fleet.setAddresses(d.listed, d.zoneByAddress)
}

func shuffleAddresses(addresses []string) []string {
	shuffled := slices.Clone(addresses)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}
