package sim_test

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// An identifiedIncrement is the only increment of its key.
type identifiedIncrement struct {
	key       client.Key
	requestID string
	// expiryError is what a retry gets once the result has expired.
	expiryError error
}

// requireRetryResult checks a lookup, a resolve and a retry of write, and then its counter.
func (s *scenario) requireRetryResult(write identifiedIncrement, isExpired bool) {
	s.t.Helper()
	ctx := s.t.Context()
	var expected error
	if isExpired {
		expected = write.expiryError
	}
	for _, partition := range []string{write.key.Partition, ""} {
		fetchOutcome := s.kv.Resolve
		if partition == "" {
			fetchOutcome = s.kv.Lookup
		}
		outcome, err := fetchOutcome(ctx, write.requestID, partition)
		if err == nil && outcome.Applied {
			err = outcome.Result.Err
		} else if err == nil {
			err = errors.New("not applied")
		}
		if !errors.Is(err, expected) {
			s.t.Fatalf("wrong retention: request_id=%s with partition=%q has error=%v, expected %v", write.requestID, partition, err, expected)
		}
	}
	if value, _, err := s.kv.Increment(ctx, write.key, 1, client.WithRequestID(write.requestID)); !errors.Is(err, expected) || err == nil && value != 1 {
		s.t.Fatalf("wrong retention: the retry of request_id=%s returned value=%d, error=%v, expected 1 or error=%v", write.requestID, value, err, expected)
	}
	if item, err := s.kv.Get(ctx, write.key); err != nil || string(item.Value) != "1" {
		s.t.Fatalf("wrong retention: request_id=%s left value=%q, error=%v, expected 1", write.requestID, item.Value, err)
	}
}

// The writes are in the last minutes of an hour, whose records are kept for the shortest time. The clocks are stepped,
// because a day of heartbeats takes too long.
func TestRequestRecordsLastOneDayAndNeverApplyAgain(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		// An embedded time must not be before the year in which its format counts as timed.
		writtenAt := time.Date(2027, time.January, 1, 0, 55, 0, 0, time.UTC)
		setClocks := func(now time.Time) {
			for _, name := range s.StorageNames() {
				s.SetClockOffset(name, time.Until(now))
			}
			time.Sleep(2 * time.Second)
			s.WaitHealthy(recoveryTimeout)
			s.incrementOn(s.StorageNames()...)
		}
		setClocks(writtenAt)
		var writes []identifiedIncrement
		for index := range 4 {
			partition, timeMs := strconv.Itoa(index), writtenAt.UnixMilli()
			for requestID, expiryError := range map[string]error{
				string(wire.NewRequestID(writtenAt, wire.HashKey([]byte(partition)))):      client.ErrRequestIDExpired,
				fmt.Sprintf("%08x-%04x-7000-8000-%012x", timeMs>>16, timeMs&0xffff, index): client.ErrRequestIDExpired,
				"opaque-" + partition: client.ErrResultExpired,
			} {
				write := identifiedIncrement{client.Key{Partition: partition, Sort: requestID}, requestID, expiryError}
				_, _, err := s.kv.Increment(t.Context(), write.key, 1, client.WithRequestID(requestID))
				s.requireNoError(err)
				writes = append(writes, write)
			}
		}
		requireRetryResults := func(isExpired bool) {
			t.Helper()
			for _, name := range s.StorageNames() {
				for _, shardID := range s.ListShardIDs() {
					s.TransferLeadership(shardID, name)
				}
				for _, write := range writes {
					s.requireRetryResult(write, isExpired)
					time.Sleep(200 * time.Millisecond) // Lookups without a partition have a rate limit.
				}
			}
			s.CompareChecksums()
		}
		olderDisk := s.CopyDisk("s1")

		setClocks(writtenAt.Add(24 * time.Hour))
		s.requireNoError(s.SplitShard(1))
		requireRetryResults(false)

		setClocks(writtenAt.Add(25 * time.Hour))
		requireRetryResults(true)

		// Neither a disk that still has the records nor clocks that go back may make an ID new again.
		s.CutPower("s0", "s2")
		s.Restart("s0", "s2")
		s.WaitHealthy(recoveryTimeout)
		s.RestartWithDisk("s1", olderDisk)
		setClocks(writtenAt)
		requireRetryResults(true)
	}, disableController)
}

// The bound is the documented one, with 2 ms for rounding.
func TestKeyExpiresAtMostOneHeartbeatDelayLate(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 5 * time.Millisecond, 50 * time.Millisecond} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			runScenario(t, sim.Options{NetworkLatency: time.Microsecond, NetworkJitter: time.Microsecond}, func(t *testing.T, s *scenario) {
				const rounding = 2 * time.Millisecond
				s.TransferLeadership(1, "s0")
				s.Network.SetLinkLatency("s1", "s0", delay, 0)
				s.Network.SetLinkLatency("s2", "s0", delay, 0)
				time.Sleep(time.Second)
				for ttl := 300 * time.Millisecond; ttl < time.Second; ttl += 37 * time.Millisecond {
					key, sentAt := s.getUnusedKey(), time.Now()
					_, err := s.kv.Put(t.Context(), key, nil, client.WithTTL(ttl))
					s.requireNoError(err)
					acknowledgedAt := time.Now()
					item, err := s.kv.Get(t.Context(), key)
					s.requireNoError(err)
					if start := item.ExpiresAt.Add(-ttl); start.Before(sentAt.Add(-rounding)) || start.After(acknowledgedAt.Add(rounding)) {
						t.Fatalf("ttl=%v started at %v, expected from sent_at=%v to acknowledged_at=%v", ttl, start, sentAt, acknowledgedAt)
					}
					time.Sleep(time.Until(item.ExpiresAt.Add(delay + rounding)))
					if _, err := s.kv.Get(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
						t.Fatalf("late expiry: Get returned error=%v at %v after the expiry time, expected ErrNotFound", err, delay+rounding)
					}
				}
			}, disableController)
		})
	}
}
