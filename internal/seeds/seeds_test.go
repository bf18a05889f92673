package seeds

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const queryTimeout = 3 * time.Second

var errRefused = errors.New("refused")

// querySpec answers for an address such as "1/20ms/name": cluster 1 after 20 ms. "refused" and "denied" are errors.
func querySpec(ctx context.Context, address string) (clusterID uint64, _ struct{}, err error) {
	fields := strings.Split(address, "/")
	delay, _ := time.ParseDuration(fields[1])
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	select {
	case <-ctx.Done():
		return 0, struct{}{}, ctx.Err()
	case <-time.After(delay):
	}
	switch fields[0] {
	case "refused":
		err = errRefused
	case "denied":
		err = errDenied
	default:
		_, err = fmt.Sscan(fields[0], &clusterID)
	}
	return clusterID, struct{}{}, err
}

var errDenied = &transport.RejectionError{Code: wire.CodeUnauthenticated}

// listNetwork resolves "a+b" to a and b.
type listNetwork struct{ transport.Network }

func (listNetwork) ResolveAddress(_ context.Context, address string) []string {
	return strings.Split(address, "+")
}

func TestSelect(t *testing.T) {
	for name, test := range map[string]struct {
		selector         Selector[struct{}]
		addresses        string
		timeout          time.Duration
		expectedID       uint64
		expectedErr      error
		expectedDuration time.Duration
	}{
		"fast minority":              {addresses: "2/1ms 1/300ms 1/400ms", expectedID: 1, expectedDuration: 400 * time.Millisecond},
		"majority and silent":        {addresses: "1/1ms 1/2ms 1/1h", expectedID: 1, expectedDuration: 2 * time.Millisecond},
		"one live of refused":        {addresses: "refused/1ms refused/2ms 1/3ms", expectedID: 1, expectedDuration: 3 * time.Millisecond},
		"one live of silent":         {addresses: "1/0s 2/1h 2/2h", expectedID: 1, expectedDuration: time.Second},
		"short deadline":             {addresses: "1/0s 2/1h", timeout: 100 * time.Millisecond, expectedID: 1, expectedDuration: 50 * time.Millisecond},
		"tie":                        {addresses: "1/1ms 2/2ms refused/3ms", expectedErr: ErrConflict, expectedDuration: 3 * time.Millisecond},
		"tie waits":                  {addresses: "2/1ms 1/2ms 1/2s", expectedID: 1, expectedDuration: 2 * time.Second},
		"plurality":                  {addresses: "1/1ms 1/2ms 2/3ms 3/4ms", expectedErr: ErrConflict, expectedDuration: 4 * time.Millisecond},
		"repeated address":           {addresses: "2/1ms 2/1ms 1/2ms", expectedErr: ErrConflict, expectedDuration: 2 * time.Millisecond},
		"addresses of a name":        {addresses: "2/1ms 1/1h+1/2ms+1/3ms+1/4ms", expectedID: 1, expectedDuration: 4 * time.Millisecond},
		"no cluster is no vote":      {addresses: "0/1ms 0/2ms 1/3ms", expectedID: 1, expectedDuration: 3 * time.Millisecond},
		"no cluster named":           {addresses: "0/0s 1/1h", expectedID: 0, expectedDuration: time.Second},
		"retries end with the round": {addresses: "refused/150ms/a refused/170ms/b 1/1h", expectedErr: context.DeadlineExceeded, expectedDuration: queryTimeout},
		"denial is reported":         {addresses: "refused/1ms denied/2ms refused/3ms", expectedErr: errDenied, expectedDuration: 3 * time.Millisecond},
		"cause precedes deadline":    {addresses: "refused/1ms 1/1h", timeout: time.Second, expectedErr: errRefused, expectedDuration: time.Second},
		"expected beats majority":    {selector: Selector[struct{}]{ClusterID: 1}, addresses: "2/1ms 2/2ms 1/2s", expectedID: 1, expectedDuration: 2 * time.Second},
		"expected is absent":         {selector: Selector[struct{}]{ClusterID: 1}, addresses: "2/1ms refused/2ms", expectedErr: errRefused, expectedDuration: 2 * time.Millisecond},
		"confirmed grace period":     {selector: Selector[struct{}]{ConfirmedGracePeriod: time.Millisecond}, addresses: "1/0s 1/5ms 2/1h 2/2h", expectedID: 1, expectedDuration: 6 * time.Millisecond},
		"failure frees the sample":   {selector: Selector[struct{}]{SampleSize: 1}, addresses: "refused/0s/a refused/0s/b refused/0s/c 1/1ms", expectedID: 1, expectedDuration: time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, startedAt := t.Context(), time.Now()
				if test.timeout != 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, test.timeout)
					defer cancel()
				}
				answers, err := test.selector.Select(ctx, listNetwork{}, strings.Fields(test.addresses), querySpec)
				if duration := time.Since(startedAt); !errors.Is(err, test.expectedErr) || duration != test.expectedDuration || (len(answers) > 0) != (err == nil) {
					t.Errorf("answers=%v error=%v duration=%v, expected error=%v duration=%v", answers, err, duration, test.expectedErr, test.expectedDuration)
				}
				for _, answer := range answers {
					if answer.ClusterID != test.expectedID {
						t.Errorf("answer=%v, expected cluster_id=%d", answer, test.expectedID)
					}
				}
			})
		})
	}
}

func TestFailureResolvesNoConflict(t *testing.T) {
	var selector Selector[struct{}]
	for index, step := range []struct {
		clusterIDs  map[string]uint64
		expectedErr error
	}{
		{map[string]uint64{"a": 1, "b": 2}, ErrConflict},
		{map[string]uint64{"b": 2}, ErrConflict},
		{map[string]uint64{"a": 1, "b": 1}, nil},
	} {
		_, err := selector.Select(t.Context(), listNetwork{}, []string{"a", "b"}, func(_ context.Context, address string) (uint64, struct{}, error) {
			if clusterID, found := step.clusterIDs[address]; found {
				return clusterID, struct{}{}, nil
			}
			return 0, struct{}{}, errRefused
		})
		if !errors.Is(err, step.expectedErr) {
			t.Fatalf("step=%d error=%v, expected %v", index, err, step.expectedErr)
		}
	}
}

func TestFailedAddressIsRetriedBesideASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var selector Selector[struct{}]
		startsAt := time.Now().Add(8 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := selector.Select(ctx, listNetwork{}, []string{"paused", "restarted"}, func(ctx context.Context, address string) (uint64, struct{}, error) {
			if address == "paused" {
				<-ctx.Done()
			} else if time.Now().After(startsAt) {
				return 1, struct{}{}, nil
			}
			return 0, struct{}{}, errRefused
		})
		if delay := time.Since(startsAt); err != nil || delay > 2*time.Second {
			t.Errorf("error=%v after delay=%s, expected a cluster within 2 s", err, delay)
		}
	})
}

func TestSampleSizeLimitsQueries(t *testing.T) {
	var addresses []string
	for index := range 600 {
		addresses = append(addresses, fmt.Sprint(index))
	}
	var queryCount atomic.Int64
	selector := Selector[struct{}]{SampleSize: 5}
	_, err := selector.Select(t.Context(), listNetwork{}, addresses, func(context.Context, string) (uint64, struct{}, error) {
		queryCount.Add(1)
		return 1, struct{}{}, nil
	})
	if err != nil || queryCount.Load() != 5 {
		t.Errorf("error=%v query_count=%d, expected 5 queries", err, queryCount.Load())
	}
}
