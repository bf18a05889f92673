package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// watchWait is the least duration of a long poll. It also bounds how long a paused gateway
	// can withhold a change of the list.
	watchWait = 10 * time.Second
	// listTimeout is the time that a gateway has to answer, beyond the requested wait.
	listTimeout = time.Second
	// minWatchInterval coalesces changes, and paces the polls of a gateway that does not wait.
	minWatchInterval    = 50 * time.Millisecond
	maxDiscoveryBackoff = time.Second
	// maxSecureWatchDuration is how long a client with TLS polls one gateway. A revoked gateway is cut off
	// from storage, so only another can report its revocation.
	maxSecureWatchDuration = time.Minute
	// listedCandidateCount is the number of listed gateways that are asked before the seeds.
	listedCandidateCount = 3
)

// discovery keeps the fleet's gateway list current, through a long poll on one gateway at a time. A
// gateway that may be isolated marks its list as partial. Such a list only adds gateways, and the client
// looks for a better source.
type discovery struct {
	fleet         *fleet
	seeds         []string
	usesSeedsOnly bool
	listed        []string
	// zoneByAddress is empty unless the client has a zone.
	zoneByAddress map[string]string
	// failure says why no gateway that was last asked can serve the client, or is nil.
	failure atomic.Pointer[error]
}

// listSource is a gateway that has answered, and its latest list.
type listSource struct {
	channel *transport.Channel
	list    *wire.GatewayList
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

// fetchFirstList asks the seeds until one answers, a round ends in a denial or ctx ends, and then returns the last error.
func (d *discovery) fetchFirstList(ctx context.Context) error {
	var lastErr error
	for backoff := minWatchInterval; ; backoff = min(2*backoff, maxDiscoveryBackoff) {
		for _, seed := range shuffleAddresses(d.seeds) {
			source, err := d.openSource(ctx, seed)
			if source.close(); err == nil {
				d.recordSource(source, nil)
				return nil
			}
			if (ctx.Err() == nil || lastErr == nil) && transport.FindDenial(lastErr) == nil {
				lastErr = err
			}
		}
		if transport.FindDenial(lastErr) != nil || !sleepWithJitter(ctx, backoff) {
			return lastErr
		}
	}
}

// watch follows the list until ctx ends.
func (d *discovery) watch(ctx context.Context) {
	for backoff := minWatchInterval; ; backoff = min(2*backoff, maxDiscoveryBackoff) {
		source, err := d.selectSource(ctx)
		if d.recordSource(source, err); source != nil {
			d.followSource(ctx, source)
			source.close()
			backoff = minWatchInterval
		}
		if !sleepWithJitter(ctx, backoff) {
			return
		}
	}
}

// selectSource returns the first candidate with a complete list, or else the best one that has answered.
// It starts at a random gateway, so that the polls of many clients do not collect on the seeds. Those come
// last, in case the whole list is obsolete.
func (d *discovery) selectSource(ctx context.Context) (best *listSource, lastErr error) {
	candidates := shuffleAddresses(d.listed)
	candidates = candidates[:min(len(candidates), listedCandidateCount)]
	for _, seed := range shuffleAddresses(d.seeds) {
		if !slices.Contains(candidates, seed) {
			candidates = append(candidates, seed)
		}
	}
	for _, address := range candidates {
		source, err := d.openSource(ctx, address)
		if err != nil {
			lastErr = err
		} else if source.computeRank() < best.computeRank() {
			best, source = source, best
		}
		if source.close(); best.computeRank() == 0 {
			break
		}
	}
	return best, lastErr
}

// followSource polls source until it fails or gets worse. It keeps a source of partial lists for about
// one poll, so that clients do not dial in a loop while every gateway has lost the storage nodes.
func (d *discovery) followSource(ctx context.Context, source *listSource) {
	startedAt, secureDuration := time.Now(), addJitter(maxSecureWatchDuration)
	for sleepWithJitter(ctx, minWatchInterval) {
		rank := source.computeRank()
		if d.fetchList(ctx, source, addJitter(watchWait)) != nil || source.computeRank() > rank {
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

// openSource fetches the list at address. Its channel is apart from those that carry data, so that the
// subset can rotate without ending a poll.
func (d *discovery) openSource(ctx context.Context, address string) (*listSource, error) {
	channel := transport.NewChannel(address, transport.ChannelOptions{Network: d.fleet.channelOptions.Network})
	source := &listSource{channel: channel, list: &wire.GatewayList{}}
	if err := d.fetchList(ctx, source, time.Millisecond); err != nil {
		source.close()
		return nil, err
	}
	return source, nil
}

// fetchList makes one poll, and applies the list if it has changed.
func (d *discovery) fetchList(ctx context.Context, source *listSource, wait time.Duration) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, wait+listTimeout)
	defer cancel()
	request := &wire.WatchGatewaysRequest{KnownDigest: source.list.Digest, MaxWaitMs: uint32(wait.Milliseconds())}
	list := &wire.GatewayList{}
	if err := source.channel.Call(ctx, wire.Method_METHOD_WATCH_GATEWAYS, request, list); err != nil {
		return err
	}
	if err := d.fleet.cluster.check(list.ClusterId); err != nil {
		return fmt.Errorf("gateway=%s: %w", source.channel.Address(), err)
	}
	d.fleet.clock.ObserveTime(time.Now(), list.TimeMs)
	if list.Digest != request.KnownDigest || d.listed == nil {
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

// sleepWithJitter returns false if ctx ends first.
func sleepWithJitter(ctx context.Context, delay time.Duration) bool {
	timer := time.NewTimer(addJitter(delay))
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
