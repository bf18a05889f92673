// Package shardkeys has the partitions with which tests check that nothing takes an equal hash for the same partition.
package shardkeys

import (
	"strconv"
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

// NewShardKey returns the shard key under which "settings:42" has the value 42.
func NewShardKey() *wire.ShardKey {
	return &wire.ShardKey{Separator: ":", Field: 2}
}

// FindCollidingKeys returns two partition keys of the value 42 that have the same hash under NewShardKey.
var FindCollidingKeys = sync.OnceValues(func() (first, second string) {
	shardKey, keyByHash := NewShardKey(), map[uint64]string{}
	for number := 0; ; number++ {
		key := "table" + strconv.Itoa(number) + ":42"
		hash := shardKey.HashPartition([]byte(key))
		if earlier, found := keyByHash[hash]; found {
			return earlier, key
		}
		keyByHash[hash] = key
	}
})
