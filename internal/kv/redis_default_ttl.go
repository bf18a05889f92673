package kv

import (
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// noteExpiry precedes each store of a row or a hash header. It retains rowKey.
func (r *redisRows) noteExpiry(rowKey []byte, expiresAtMs uint64) {
	if expiresAtMs != 0 || r.step.batch.defaultTTLMs == 0 {
		return
	}
	_, sortKey := layout.SplitRowKey(rowKey)
	key, _ := rediscmd.FindKeyOfRow(r.target.key, sortKey)
	if key == nil {
		return
	}
	switch noted := r.unexpiringKeys.AddKey(key); {
	case isHashHeaderKey(rowKey):
		noted.IsPersistedHash = true
	case !wire.IsListNamespace(layout.GetNamespaceID(rowKey)):
		noted.SortKeys = append(noted.SortKeys, sortKey)
	}
}

// TakeUnexpiringKeys lets a rediscmd.Machine apply the request's default TTL.
func (r *redisRows) TakeUnexpiringKeys() (keys []*rediscmd.UnexpiringKey, expiresAtMs uint64) {
	if keys = r.unexpiringKeys.Keys; len(keys) == 0 {
		return nil, 0
	}
	r.unexpiringKeys = rediscmd.UnexpiringKeys{}
	return keys, r.step.batch.ttlStartMs + r.step.batch.defaultTTLMs
}
