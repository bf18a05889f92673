package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/client"
)

// renewRegister changes the TTL of a register that other clients overwrite.
func (r *recorder) renewRegister(partition string) {
	result, _ := r.executeWrite(r.pickVersionedProtocol(), write{operation: "set_ttl", partition: partition, sortKeys: []string{"register"}, ttl: 24 * time.Hour})
	result.Order, result.KeepsValue = int64(result.Version), true
	r.addEvent(result)
}

// incrementWithInitialTTL requires that the first increment sets the counter's expiry time and that no later one changes it.
func (r *recorder) incrementWithInitialTTL(ctx context.Context, partition string) {
	var firstExpiry time.Time
	for ; ctx.Err() == nil; time.Sleep(rand.N(60 * time.Millisecond)) {
		result, _ := r.executeWrite(r.pickVersionedProtocol(), write{operation: "increment", partition: partition, sortKeys: []string{"n"}, initialTTL: 24 * time.Hour})
		r.addEvent(result)
		item, err := r.sdk.db.Get(ctx, client.Key{Partition: partition, Sort: "n"})
		if err != nil {
			continue
		}
		if firstExpiry.IsZero() {
			firstExpiry = item.ExpiresAt
			r.addComparison(kindAscending, "expiry-time", partition, r.startTime.UnixMilli(), firstExpiry.Add(-24*time.Hour).UnixMilli()+500, time.Now().UnixMilli()+1000)
		}
		r.addComparison(kindEqual, "initial-ttl", partition, firstExpiry.UnixMilli(), item.ExpiresAt.UnixMilli())
	}
}

// setTTLUntilApplied returns the event of the TTL change, which it does not record because the key's order stays the same.
func (r *recorder) setTTLUntilApplied(ctx context.Context, w write) (event, bool) {
	for w.operation, w.value = "set_ttl", ""; ctx.Err() == nil; {
		switch result, _ := r.executeWrite(r.pickVersionedProtocol(), w); result.Outcome {
		case applied:
			return result, true
		case unknown, unexpected:
			r.addEvent(result)
			return result, false
		}
	}
	return event{}, false
}
