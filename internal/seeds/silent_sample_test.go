package seeds

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSilentSampleDelaysByAtMostGracePeriod(t *testing.T) {
	for _, test := range []struct {
		addressCount         int
		timeout, maxDuration time.Duration
	}{
		{12, time.Minute, time.Second},
		{80, time.Minute, time.Second},
		{12, 200 * time.Millisecond, 100 * time.Millisecond},
		{300, time.Minute, 1250 * time.Millisecond},
	} {
		addresses := []string{"1/0s"}
		for index := range test.addressCount - 1 {
			addresses = append(addresses, fmt.Sprint("1/1h/", index))
		}
		// The order of the queries is random.
		for range 20 {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				defer cancel()
				selector, startedAt := Selector[struct{}]{SampleSize: 5}, time.Now()
				_, err := selector.Select(ctx, listNetwork{}, addresses, querySpec)
				if duration := time.Since(startedAt); err != nil || duration > test.maxDuration {
					t.Fatalf("%+v: error=%v duration=%s", test, err, duration)
				}
			})
		}
	}
}

func TestAnswerEndsGrowthOfSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var addresses []string
		for index := range 600 {
			addresses = append(addresses, fmt.Sprint("1/300ms/", index))
		}
		var queryCount atomic.Int64
		selector := Selector[struct{}]{SampleSize: 5}
		_, err := selector.Select(t.Context(), listNetwork{}, addresses, func(ctx context.Context, address string) (uint64, struct{}, error) {
			queryCount.Add(1)
			return querySpec(ctx, address)
		})
		if err != nil || queryCount.Load() != 20 {
			t.Errorf("error=%v query_count=%d, expected 20 queries", err, queryCount.Load())
		}
	})
}
