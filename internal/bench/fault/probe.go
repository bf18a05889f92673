package fault

import (
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

const probeTimeout = time.Second

// Prober writes to each of a set of shards at a fixed interval, whether or not earlier writes have
// been answered, and records the acknowledgements.
type Prober struct {
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	partitionPrefix string

	mutex sync.Mutex
	// partitions has, by shard ID, the partition key that the probes write.
	partitions map[uint64]string
	// acknowledgedAt has, by shard ID, the times of the acknowledgements in ascending order.
	acknowledgedAt map[uint64][]time.Time
	// lastSentAt has, by shard ID, the latest start of an acknowledged write.
	lastSentAt map[uint64]time.Time
}

// StartProber probes shards until Stop.
func StartProber(ctx context.Context, kv *client.Client, shards []*wire.ShardDescriptor, interval time.Duration) *Prober {
	p := &Prober{acknowledgedAt: map[uint64][]time.Time{}, lastSentAt: map[uint64]time.Time{}}
	ctx, p.cancel = context.WithCancel(ctx)
	p.partitions, p.partitionPrefix = map[uint64]string{}, "probe-"+rand.Text()[:8]+"-"
	for _, shard := range shards {
		p.ProbeShard(shard.ShardId, shard.HashRange)
	}
	p.goroutines.Go(func() {
		for Sleep(ctx, interval) == nil {
			p.mutex.Lock()
			for shardID, partition := range p.partitions {
				p.goroutines.Go(func() { p.sendProbe(ctx, kv, shardID, partition) })
			}
			p.mutex.Unlock()
		}
	})
	return p
}

// ProbeShard adds a shard, or keeps a known shard's probes within its new hashRange.
func (p *Prober) ProbeShard(shardID uint64, hashRange *wire.HashRange) {
	partition := findPartition(p.partitionPrefix, hashRange)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.partitions[shardID] = partition
	if _, isKnown := p.lastSentAt[shardID]; !isKnown {
		p.lastSentAt[shardID] = time.Time{}
	}
}

func findPartition(prefix string, hashRange *wire.HashRange) string {
	for index := 0; ; index++ {
		if partition := prefix + strconv.Itoa(index); hashRange.Contains(wire.HashKey([]byte(partition))) {
			return partition
		}
	}
}

func (p *Prober) sendProbe(ctx context.Context, kv *client.Client, shardID uint64, partition string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	sentAt := time.Now()
	if _, err := kv.Put(ctx, client.Key{Partition: partition, Sort: "probe"}, []byte("1")); err != nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.acknowledgedAt[shardID] = append(p.acknowledgedAt[shardID], time.Now())
	if sentAt.After(p.lastSentAt[shardID]) {
		p.lastSentAt[shardID] = sentAt
	}
}

// Stop ends the probes in progress.
func (p *Prober) Stop() {
	p.cancel()
	p.goroutines.Wait()
}

// WaitServing returns once every shard has acknowledged a write that was sent after the call.
func (p *Prober) WaitServing(ctx context.Context, timeout time.Duration) error {
	calledAt := time.Now()
	return pollUntil(ctx, timeout, func() error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		var shardIDs []uint64
		for shardID, sentAt := range p.lastSentAt {
			if !sentAt.After(calledAt) {
				shardIDs = append(shardIDs, shardID)
			}
		}
		slices.Sort(shardIDs)
		return expectTrue(len(shardIDs) == 0, "shard_ids=%v acknowledge no write", shardIDs)
	})
}

// forgetAcknowledgements keeps only each shard's latest, which is all that a later gap needs.
func (p *Prober) forgetAcknowledgements() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for shardID, times := range p.acknowledgedAt {
		p.acknowledgedAt[shardID] = slices.Delete(times, 0, len(times)-1)
	}
}

// FindLongestGap returns the longest time without an acknowledgement on one shard, among the gaps
// that end after since. A gap that is still open counts up to now.
func (p *Prober) FindLongestGap(since time.Time) (longest time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for shardID := range p.lastSentAt {
		end := time.Now()
		for _, start := range slices.Backward(p.acknowledgedAt[shardID]) {
			longest, end = max(longest, end.Sub(start)), start
			if !end.After(since) {
				break
			}
		}
		longest = max(longest, end.Sub(since))
	}
	return longest
}
