package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/readpolicy"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// commitNoticeDelay is the time in which followers learn of a commit and apply it.
const commitNoticeDelay = 300 * time.Millisecond

var oldValue = []byte("old")

// preparePairs makes s0 the leader, and returns a reader whose key has oldValue on every replica. The key is in
// the upper half of the hashes, which a split gives to the child.
func (s *scenario) preparePairs(options ...client.WriteOption) *sim.PairReader {
	s.t.Helper()
	reader := &sim.PairReader{Cluster: s.Cluster, Key: client.Key{Partition: "p", Sort: "key"}}
	for wire.HashKey([]byte(reader.Key.Partition)) < 3<<62 {
		reader.Key.Partition += "p"
	}
	s.TransferLeadership(1, "s0")
	_, err := s.kv.Put(s.t.Context(), reader.Key, oldValue, options...)
	s.requireNoError(err)
	time.Sleep(commitNoticeDelay)
	if proven := reader.ReadFromEveryPair(); len(proven) < 3 {
		s.t.Fatalf("proven=%v, expected a result from every voter", proven)
	}
	return reader
}

// withholdEntries drops the Raft messages to names. The nodes stay live and answer floor queries.
func (s *scenario) withholdEntries(names ...string) {
	s.setFilter(func(sent frame) frameAction {
		if slices.Contains(names, sent.to) && slices.ContainsFunc(sent.listPeerMessages(), func(message *wire.PeerMessage) bool {
			return message.ShardId != wire.MetadataShardID && message.Raft != nil
		}) {
			return dropFrame
		}
		return deliverFrame
	})
}

func (s *scenario) overwrite(reader *sim.PairReader, valueBytes int) {
	s.t.Helper()
	_, err := s.kv.Put(s.t.Context(), reader.Key, make([]byte, valueBytes))
	s.requireNoError(err)
}

// requireNoOldValue reads before and after the followers apply what they have.
func (s *scenario) requireNoOldValue(reader *sim.PairReader) {
	s.t.Helper()
	for range 3 {
		for _, result := range reader.ReadFromEveryPair() {
			if bytes.Equal(result.Value, oldValue) {
				s.t.Fatalf("stale read: a pair of replicas proved result=%v current", result)
			}
		}
		time.Sleep(commitNoticeDelay)
	}
}

func TestPairWithLaggingFollowerProvesNoOldValue(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*scenario, *sim.PairReader){
		"put":       func(s *scenario, reader *sim.PairReader) { s.overwrite(reader, 1) },
		"fragments": func(s *scenario, reader *sim.PairReader) { s.overwrite(reader, 8<<10) },
		"range_delete": func(s *scenario, reader *sim.PairReader) {
			result, err := s.Execute("g0", &wire.Operation{Type: wire.OpDeleteRange, PartitionKey: []byte(reader.Key.Partition)})
			if err != nil || result.Code != wire.CodeOK {
				s.t.Fatalf("result=%v, error=%v", result, err)
			}
		},
		"forgotten_put": func(s *scenario, reader *sim.PairReader) {
			s.overwrite(reader, 1)
			s.putValues(1100, 1, 0)
		},
		"restart": func(s *scenario, reader *sim.PairReader) {
			s.overwrite(reader, 1)
			s.Restart("s1")
		},
		"old_disk": func(s *scenario, reader *sim.PairReader) {
			image := s.CopyDisk("s1")
			s.overwrite(reader, 1)
			s.withholdEntries("s1", "s2")
			s.RestartWithDisk("s1", image)
		},
		"split": func(s *scenario, reader *sim.PairReader) {
			s.requireNoError(s.SplitShard(1))
			s.overwrite(reader, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
				reader := s.preparePairs()
				s.withholdEntries("s2")
				change(s, reader)
				s.requireNoOldValue(reader)
			}, disableController)
		})
	}
}

func TestPairWithLearnerProvesNothing(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.addReadyStorage()
		s.requireNoError(s.changeReplicas(1, &wire.ChangeReplicas{AddLearnerNodeId: s.requireReport("s3").Node.Id}))
		time.Sleep(2 * time.Second)
		reader := s.preparePairs()
		s.withholdEntries("s2", "s3")
		s.overwrite(reader, 1)
		s.requireNoOldValue(reader)
	}, disableController)
}

func TestPairWithDeposedLeaderProvesNoOldValue(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		reader := s.preparePairs()
		s.Partition([]string{"s0"}, []string{"s1", "s2", "g0"})
		s.overwrite(reader, 1)
		s.requireNoOldValue(reader)
	}, disableController, delayFailureDetection)
}

// The leader reports the row as expired, which commits only a time. The lagging follower and the reader's
// earlier answers still have the row, and afterwards every clock is before its expiry.
func TestPairRevivesNoExpiredRow(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		reader := s.preparePairs(client.WithTTL(2 * time.Second))
		s.withholdEntries("s2")
		time.Sleep(2 * time.Second)
		s.requireNoOldValue(reader)
		if _, err := s.kv.Get(t.Context(), reader.Key); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("error=%v, expected the row to have expired", err)
		}
		for _, name := range s.StorageNames() {
			s.SetClockOffset(name, -time.Hour)
		}
		s.requireNoOldValue(reader)
	}, disableController)
}

// Such a shard may have a leader of a release without quorum reads.
func TestShardOfFirstEntryVersionGivesNoEvidence(t *testing.T) {
	var nodes releases
	runScenario(t, sim.Options{ConfigureGateway: configureReads(sim.ReadPathFollowers, readpolicy.EagerHotPartitions{})}, func(t *testing.T, s *scenario) {
		reader := &sim.PairReader{Cluster: s.Cluster, Key: client.Key{Partition: counterPartition}}
		value := s.incrementOn("g0")
		time.Sleep(commitNoticeDelay)
		if proven := reader.ReadFromEveryPair(); len(proven) > 0 {
			t.Errorf("stale read possible: proven=%v, expected no result", proven)
		}
		if !s.checkRead("g0", value) {
			t.Error("the gateway did not fall back to the leader")
		}
	}, disableController, nodes.configure)
}

func configureReads(path sim.ReadPath, policy gateway.HotPartitionPolicy) func(string, *node.GatewayConfig) {
	return func(_ string, config *node.GatewayConfig) {
		config.Reads = path.NewConfig(policy)
	}
}

// measureReads returns the slowest of count gets, one after the other.
func (s *scenario) measureReads(key client.Key, count int) (slowest time.Duration) {
	s.t.Helper()
	for range count {
		start := time.Now()
		if item, err := s.kv.Get(s.t.Context(), key); err != nil || !bytes.Equal(item.Value, oldValue) {
			s.t.Fatalf("Get(%v) returned value=%q and error=%v, expected %q", key, item.Value, err, oldValue)
		}
		slowest = max(slowest, time.Since(start))
		time.Sleep(10 * time.Millisecond)
	}
	return slowest
}

// Other keys of the partition are written until the fault, so the followers have entries that are deferred
// and entries that they do not know to be committed.
func TestFailedNodeDelaysReadsByAtMostTenMilliseconds(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*scenario){
		"paused_leader":   func(s *scenario) { s.Network.Pause("s0") },
		"killed_leader":   func(s *scenario) { s.Crash("s0") },
		"paused_follower": func(s *scenario) { s.Network.Pause("s1") },
		"paused_other":    func(s *scenario) { s.Network.Pause("s2") },
	}
	for name, injectFault := range faults {
		withoutSnapshots := configureReads(sim.ReadPathParallel, readpolicy.NoHotPartitions{})
		for variant, options := range map[string]sim.Options{
			"one_zone":      {NetworkLatency: 50 * time.Microsecond, ConfigureGateway: withoutSnapshots},
			"distant_zones": {NetworkLatency: 500 * time.Microsecond, ConfigureGateway: withoutSnapshots},
			"hot_partition": {NetworkLatency: 500 * time.Microsecond},
		} {
			t.Run(name+"/"+variant, func(t *testing.T) {
				runScenario(t, options, func(t *testing.T, s *scenario) {
					key := s.preparePairs().Key
					s.measureReads(key, 200)
					baseline := s.measureReads(key, 50)
					for _, sortKey := range []string{key.Sort, "a", "b", "c"} {
						_, err := s.kv.Put(t.Context(), client.Key{Partition: key.Partition, Sort: sortKey}, oldValue)
						s.requireNoError(err)
					}
					injectFault(s)
					slowest := s.measureReads(key, 50)
					t.Logf("baseline=%v slowest=%v", baseline, slowest)
					if slowest > baseline+10*time.Millisecond {
						t.Errorf("the slowest read took %v, expected at most 10ms more than baseline=%v", slowest, baseline)
					}
				}, disableController)
			})
		}
	}
}

// Only the client and the gateway share a zone.
func TestReadCrossesZonesOnceInSequence(t *testing.T) {
	t.Parallel()
	const oneWayDelay = time.Millisecond
	for path, expectedCount := range map[sim.ReadPath]time.Duration{sim.ReadPathParallel: 1, sim.ReadPathLeader: 2} {
		t.Run(fmt.Sprint("path=", path), func(t *testing.T) {
			options := sim.Options{NetworkLatency: oneWayDelay, NetworkJitter: time.Microsecond, ConfigureGateway: configureReads(path, readpolicy.NoHotPartitions{})}
			runScenario(t, options, func(t *testing.T, s *scenario) {
				s.Network.SetLinkLatency("c0", "g0", 0, 0)
				s.Network.SetLinkLatency("g0", "c0", 0, 0)
				key := s.preparePairs().Key
				s.measureReads(key, 250)
				if slowest := s.measureReads(key, 50); slowest/(2*oneWayDelay) != expectedCount {
					t.Errorf("the slowest read took %v, expected %d round trips of %v", slowest, expectedCount, 2*oneWayDelay)
				}
			}, disableController)
		})
	}
}

// A fifth of the reads go to flags that change ten times a second.
func TestHotPartitionIsServedFromGatewayAndStaysCurrent(t *testing.T) {
	var counter sim.ReadCounter
	options := sim.Options{NetworkLatency: 50 * time.Microsecond, ConfigureGateway: func(_ string, config *node.GatewayConfig) { counter.Attach(config) }}
	runScenario(t, options, func(t *testing.T, s *scenario) {
		const flagReadCount = 1000
		var value int64
		for index := range flagReadCount {
			if index%50 == 0 {
				value = s.incrementOn("g0")
			}
			if !s.checkRead("g0", value) {
				t.Fatalf("read %d of the flag failed", index)
			}
			for range 4 {
				if _, err := s.kv.Get(t.Context(), s.getUnusedKey()); !errors.Is(err, client.ErrNotFound) {
					t.Fatalf("error=%v, expected ErrNotFound", err)
				}
			}
		}
		cachedCount := counter.CountReads("cache")
		if cachedCount < flagReadCount/3 || cachedCount > flagReadCount {
			t.Errorf("cached_count=%d, expected over a third of the %d reads of the flag and no others", cachedCount, flagReadCount)
		}
		time.Sleep(11 * time.Second)
		if s.checkRead("g0", value); counter.CountReads("cache") != cachedCount {
			t.Error("the idle gateway kept its snapshot")
		}
	}, disableController)
}
