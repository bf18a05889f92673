package kv

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
)

// noteExpiry precedes each store of a row or a hash header. It retains rowKey.
func (r *redisRows) noteExpiry(rowKey []byte, expiresAtMs uint64) {
	if expiresAtMs != 0 || r.step.batch.defaultTTLMs == 0 {
		return
	}
	_, sortKey := layout.SplitRowKey(rowKey)
	key, _ := rediscmd.FindKeyOfRow(r.target.key, sortKey)
	if count := len(r.unexpiringKeys); key != nil && (count == 0 || !bytes.Equal(r.unexpiringKeys[count-1], key)) {
		r.unexpiringKeys = append(r.unexpiringKeys, key)
	}
}

// TakeUnexpiringKeys lets a rediscmd.Machine apply the request's default TTL.
func (r *redisRows) TakeUnexpiringKeys() (keys [][]byte, expiresAtMs uint64) {
	if len(r.unexpiringKeys) == 0 {
		return nil, 0
	}
	keys, r.unexpiringKeys = r.unexpiringKeys, nil
	return keys, r.step.batch.ttlStartMs + r.step.batch.defaultTTLMs
}
