package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/readpolicy"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// runWithGatewaySnapshots passes a function that reads key until the gateway has had time for a snapshot, and
// returns the number of reads that one answered.
func runWithGatewaySnapshots(t *testing.T, run func(t *testing.T, s *scenario, readRepeatedly func(client.Key) int)) {
	var counter sim.ReadCounter
	runScenario(t, sim.Options{ConfigureGateway: func(_ string, config *node.GatewayConfig) {
		config.Reads.HotPartitions = readpolicy.EagerHotPartitions{}
		counter.Attach(config)
	}}, func(t *testing.T, s *scenario) {
		run(t, s, func(key client.Key) int {
			previousCount := counter.CountReads("cache")
			for range 30 {
				if item, err := s.kv.Get(t.Context(), key); err != nil || !bytes.Equal(item.Value, s.acknowledged[key]) {
					t.Fatalf("wrong row: Get(%v) returned value=%x, error=%v, expected %x", key, item.Value, err, s.acknowledged[key])
				}
				time.Sleep(20 * time.Millisecond)
			}
			return counter.CountReads("cache") - previousCount
		})
	}, disableController)
}

func TestGatewayKeepsNoSnapshotOfPartOfPartition(t *testing.T) {
	runWithGatewaySnapshots(t, func(t *testing.T, s *scenario, readRepeatedly func(client.Key) int) {
		last := client.Key{Partition: "p", Sort: "last"}
		s.requireNoError(s.putValue(last, 10))
		if cachedCount := readRepeatedly(last); cachedCount == 0 {
			t.Fatal("setup: cached_count=0, expected a snapshot of the small partition")
		}
		for batchIndex := range 11 {
			var batch client.AtomicBatch
			for index := range 100 {
				batch.Put(fmt.Sprint(batchIndex, "-", index), nil)
			}
			_, err := s.kv.Atomic(t.Context(), last.Partition, &batch)
			s.requireNoError(err)
		}
		readRepeatedly(last)
	})
}

func TestGatewaySnapshotServesOnlyItsNamespace(t *testing.T) {
	runWithGatewaySnapshots(t, func(t *testing.T, s *scenario, readRepeatedly func(client.Key) int) {
		s.addNamespace("other")
		key := s.getUnusedKey()
		s.requireNoError(s.putValue(key, 10))
		if cachedCount := readRepeatedly(key); cachedCount == 0 {
			t.Fatal("setup: cached_count=0, expected a snapshot")
		}
		other := s.NewClient("c1", func(config *client.Config) { config.Namespace = "other" })
		if item, err := other.Get(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("wrong row: Get(%v) in another namespace returned value=%x, error=%v, expected ErrNotFound", key, item.Value, err)
		}
	})
}
