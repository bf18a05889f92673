package sim_test

import (
	"bufio"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// startSidecar returns the Redis address of a new sidecar with the default options.
func (s *scenario) startSidecar(name string) string {
	s.t.Helper()
	sidecar, err := node.StartSidecar(node.SidecarConfig{
		Client: client.Config{Seeds: []string{sim.GetAddress("g0")}}, RedisAddress: name + ":6379",
		Network: s.Network.Host(name), Logger: slog.New(slog.DiscardHandler),
	})
	s.requireNoError(err)
	s.t.Cleanup(func() { s.requireNoError(sidecar.Close()) })
	return sidecar.Address()
}

// runContendedScripts requires each call of a rate limiter on one key to succeed, and to be counted once.
func (s *scenario) runContendedScripts(addresses []string, hasRequestIDs bool) {
	const connectionCount, callCount = 50, 10
	const script = `redis.call('set', KEYS[1], 0, 'EX', 1000, 'NX')
		local count = redis.call('incrby', KEYS[1], 1)
		redis.call('pttl', KEYS[1])
		redis.call('time')
		return count`
	counts, latencies := make([]int, connectionCount*callCount), make([]time.Duration, connectionCount*callCount)
	var running sync.WaitGroup
	for first := range connectionCount {
		connection, err := s.Network.Host("application").Dial(s.t.Context(), addresses[first%len(addresses)])
		s.requireNoError(err)
		running.Go(func() {
			defer connection.Close()
			reader := bufio.NewReader(connection)
			for index := first; index < len(counts); index += connectionCount {
				arguments, sentAt := []string{"eval", script, "1", "limiter"}, time.Now()
				if hasRequestIDs {
					arguments = append([]string{"kvgate.once", fmt.Sprint("request-", index)}, arguments...)
				}
				command := rediscmd.AppendHeader(nil, rediscmd.TypeArray, len(arguments))
				for _, argument := range arguments {
					command = rediscmd.AppendBulk(command, []byte(argument))
				}
				// The check of the reply covers both errors.
				_, _ = connection.Write(command)
				reply, _ := reader.ReadString('\n')
				if _, err := fmt.Sscanf(reply, ":%d", &counts[index]); err != nil {
					s.t.Errorf("the script returned reply=%q after %v, expected a count", reply, time.Since(sentAt))
					return
				}
				latencies[index] = time.Since(sentAt)
			}
		})
	}
	running.Wait()
	s.t.Logf("max_latency=%v", slices.Max(latencies))
	for index, count := range slices.Sorted(slices.Values(counts)) {
		if count != index+1 {
			s.t.Fatalf("the sorted replies have count=%d at index=%d, expected %d", count, index, index+1)
		}
	}
}

// In virtual time a busy machine cannot make a script exceed the sidecar's default timeout.
func TestContendedScriptsFinishWithinDefaultTimeout(t *testing.T) {
	t.Parallel()
	for _, hasRequestIDs := range []bool{false, true} {
		for _, sidecarCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("sidecars=%d,request_ids=%t", sidecarCount, hasRequestIDs), func(t *testing.T) {
				runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
					var addresses []string
					for index := range sidecarCount {
						addresses = append(addresses, s.startSidecar(fmt.Sprint("sidecar", index)))
					}
					time.Sleep(time.Second)
					s.runContendedScripts(addresses, hasRequestIDs)
				})
			})
		}
	}
}
