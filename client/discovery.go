package client

import (
	"context"
	"math/rand/v2"
	"slices"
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
)

// discovery keeps the fleet's gateway list current, through a long poll on one gateway at a time.
type discovery struct {
	fleet         *fleet
	seeds         []string
	usesSeedsOnly bool
	listed        []string
}

// fetchFirstList asks the seeds until one answers, a round ends in a denial or ctx ends, and then returns the last error.
func (d *discovery) fetchFirstList(ctx context.Context) error {
	var lastErr error
	for backoff := minWatchInterval; ; backoff = min(2*backoff, maxDiscoveryBackoff) {
		for _, seed := range shuffleAddresses(d.seeds) {
			channel := d.openChannel(seed)
			_, err := d.fetchList(ctx, channel, 0, time.Millisecond)
			channel.Close()
			if err == nil {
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

// watch follows the list until ctx ends. It starts at a random gateway, so that the polls of many
// clients do not collect on the seeds.
func (d *discovery) watch(ctx context.Context) {
	for backoff := minWatchInterval; ; backoff = min(2*backoff, maxDiscoveryBackoff) {
		addresses := shuffleAddresses(d.listed)
		// The seeds come after a few listed gateways, in case the whole list is obsolete.
		for _, address := range append(addresses[:min(len(addresses), 3)], shuffleAddresses(d.seeds)...) {
			if d.watchGateway(ctx, address) {
				backoff = minWatchInterval
				break
			}
		}
		if !sleepWithJitter(ctx, backoff) {
			return
		}
	}
}

// watchGateway polls one gateway until it fails or maxSecureWatchDuration ends, and reports whether it ever answered.
func (d *discovery) watchGateway(ctx context.Context, address string) (hasAnswered bool) {
	channel := d.openChannel(address)
	defer channel.Close()
	digest, err := d.fetchList(ctx, channel, 0, time.Millisecond)
	hasAnswered = err == nil
	endsAt := time.Now().Add(addJitter(maxSecureWatchDuration))
	for err == nil && (d.fleet.revocations == nil || time.Now().Before(endsAt)) && sleepWithJitter(ctx, minWatchInterval) {
		digest, err = d.fetchList(ctx, channel, digest, addJitter(watchWait))
	}
	return hasAnswered
}

// openChannel returns a channel apart from those that carry data, so that the subset can rotate
// without ending a poll.
func (d *discovery) openChannel(address string) *transport.Channel {
	return transport.NewChannel(address, transport.ChannelOptions{Network: d.fleet.channelOptions.Network})
}

// fetchList makes one poll, applies the list if it has changed, and returns its digest.
func (d *discovery) fetchList(ctx context.Context, channel *transport.Channel, knownDigest uint64, wait time.Duration) (uint64, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, wait+listTimeout)
	defer cancel()
	request := &wire.WatchGatewaysRequest{KnownDigest: knownDigest, MaxWaitMs: uint32(wait.Milliseconds())}
	list := &wire.GatewayList{}
	if err := channel.Call(ctx, wire.Method_METHOD_WATCH_GATEWAYS, request, list); err != nil {
		return 0, err
	}
	if d.fleet.revocations != nil {
		d.fleet.revocations.addSerials(list.RevokedSerials)
	}
	switch {
	case len(list.Addresses) > 0 && !d.usesSeedsOnly:
		d.listed = list.Addresses
	case d.listed == nil:
		d.listed = d.seeds
	default:
		// An empty list is unchanged, or comes from a gateway that has no contact with storage.
		return list.Digest, nil
	}
	d.fleet.setAddresses(d.listed)
	return list.Digest, nil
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
