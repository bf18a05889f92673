package clienttest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/wire"
)

// GetTime returns the cluster's time, which is the real time plus all durations passed to AdvanceClock.
func (c *Cluster) GetTime() time.Time {
	return time.Now().Add(time.Duration(c.clockOffset.Load()))
}

// AdvanceClock moves the cluster's time forward, so that TTLs and request IDs expire. Timeouts stay in real time.
// After an advance of over 24 hours, an ID that embeds the real time, such as a UUIDv7, has expired; Client.NewRequestID follows the cluster.
func (c *Cluster) AdvanceClock(duration time.Duration) {
	c.t.Helper()
	c.runStep("advance the clock", func(ctx context.Context) error {
		if duration < 0 {
			return fmt.Errorf("duration=%s is negative", duration)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.clockOffset.Add(int64(duration))
		var err error
		for _, kv := range c.clients {
			err = errors.Join(err, c.waitForClock(ctx, kv))
		}
		return err
	})
}

// waitForClock returns once the shard and kv have learned the present time, or kv is closed. The refusal of an expired
// request ID carries the shard's time, and a client takes the time of its later IDs from it.
func (c *Cluster) waitForClock(ctx context.Context, kv *client.Client) error {
	expectedTimeMs := uint64(c.GetTime().UnixMilli())
	for partitionKey := []byte(controlTenant); ; {
		requestID := wire.NewRequestID(time.Unix(1, 0), wire.HashKey(partitionKey))
		operation := &wire.Operation{Type: wire.OpDelete, PartitionKey: partitionKey, RequestId: requestID}
		result := kv.Execute(ctx, &wire.Request{Tenant: controlTenant, Operations: []*wire.Operation{operation}}).ResultAt(0)
		if result.GetDetail().GetShardTimeMs() >= expectedTimeMs || errors.Is(kv.CheckReady(), client.ErrClosed) {
			return nil
		}
		if !contexttime.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the shard has not reached time_ms=%d; its last result is %v", expectedTimeMs, result)
		}
	}
}
