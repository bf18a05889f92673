package history

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
)

const (
	// The linearizability search is quadratic in a partition's operations, and exponential in the
	// concurrent ones. Without a limit, all clients would accumulate on an unavailable shard.
	maxPartitionOperations = 400
	maxPartitionInFlight   = 8

	hotPartitionCount = 2
	hotPercent        = 30

	partitionsPerShardKey = 3
)

// sortKeys are the keys of every partition, and rangePrefixes select subsets of them.
var (
	sortKeys      = [...]string{"a0", "a1", "a2", "b0", "b1", "b2"}
	rangePrefixes = [...]string{"", "a", "b", "a0"}
)

// keyspace is the partitions in use. It replaces each after maxPartitionOperations, which also
// moves the hot keys from shard to shard.
type keyspace struct {
	prefix string
	// sharesShardKeys is Options.SharesShardKeys.
	sharesShardKeys bool
	// shared is nil unless other recorders use the partitions too. Time then replaces them.
	shared *sharedPartitions

	mutex        sync.Mutex
	active       []*partition
	createdCount int
}

type partition struct {
	name string
	// versions has a recently observed version of each of sortKeys, for conditional writes.
	versions [len(sortKeys)]atomic.Uint64
	// operationCount and inFlightCount are guarded by keyspace.mutex.
	operationCount, inFlightCount int
}

func newKeyspace(prefix string, keyCount int, sharesShardKeys bool) *keyspace {
	partitionCount := max((keyCount+len(sortKeys)-1)/len(sortKeys), 1)
	created := &keyspace{prefix: prefix, sharesShardKeys: sharesShardKeys, active: make([]*partition, partitionCount)}
	for index := range created.active {
		created.active[index] = created.createPartition()
	}
	return created
}

func (k *keyspace) createPartition() *partition {
	k.createdCount++
	name := k.prefix + "/" + strconv.Itoa(k.createdCount)
	if k.sharesShardKeys {
		name += "/" + k.prefix + "-" + strconv.Itoa(k.createdCount/partitionsPerShardKey)
	}
	return &partition{name: name}
}

// acquirePartition reserves one operation on a random partition. It returns nil if all are busy.
func (k *keyspace) acquirePartition(random *rand.Rand) *partition {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.shared != nil {
		k.shared.rotatePartitions(k.prefix, k.active)
	}
	firstIndex := random.IntN(len(k.active))
	if random.IntN(100) < hotPercent {
		firstIndex %= hotPartitionCount
	}
	for offset := range k.active {
		index := (firstIndex + offset) % len(k.active)
		selected := k.active[index]
		if selected.inFlightCount == maxPartitionInFlight {
			continue
		}
		selected.inFlightCount++
		if selected.operationCount++; selected.operationCount == maxPartitionOperations && k.shared == nil {
			k.active[index] = k.createPartition()
		}
		return selected
	}
	return nil
}

// releasePartition ends a reservation of acquirePartition.
func (k *keyspace) releasePartition(reserved *partition) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	reserved.inFlightCount--
}

// isReadWhole selects every second partition for buildPartitionGets. A cached partition answers all its
// gets, so the others exercise the cache of single rows.
func (p *partition) isReadWhole() bool { return p.name[len(p.name)-1]%2 == 0 }

func (p *partition) observeVersion(operation *Operation) {
	if index := slices.Index(sortKeys[:], operation.Request.Key); index >= 0 && operation.Result.Version != 0 {
		p.versions[index].Store(operation.Result.Version)
	}
}
