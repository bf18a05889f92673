package sim_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// A standbyScenario is a scenario whose namespace "default" has a seeded standby, and no running worker.
type standbyScenario struct {
	*scenario
	pair    *sim.StandbyPair
	standby *sim.Cluster
	// standbyKV is a client of the standby.
	standbyKV *client.Client
}

func runStandbyScenario(t *testing.T, options sim.Options, run func(*testing.T, *standbyScenario), storageOptions ...storageOption) {
	runScenario(t, options, func(t *testing.T, s *scenario) { run(t, s.addStandby()) }, storageOptions...)
}

func (s *scenario) addStandby() *standbyScenario {
	standby := sim.Start(s.t, sim.Options{Seed: s.random.Uint64(), ShardCount: 2, GatewayCount: 1, ConfigureStorage: useLargeEntries})
	pair := sim.NewStandbyPair(s.Cluster, standby)
	added := &standbyScenario{scenario: s, pair: pair, standby: standby, standbyKV: pair.Clients[1]}
	added.copyChanges()
	return added
}

// runWorker returns nil if the worker runs for duration.
func (s *standbyScenario) runWorker(duration time.Duration) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), duration)
	defer cancel()
	return s.pair.RunWorker(ctx, backup.Worker{})
}

// copyChanges runs a worker, and then requires equal rows.
func (s *standbyScenario) copyChanges() {
	s.t.Helper()
	s.requireNoError(s.runWorker(3 * time.Second))
	s.requireNoError(s.pair.CompareRows(s.t.Context()))
}

func (s *standbyScenario) runRedis(kv *client.Client, operationType wire.OperationType, command string) string {
	s.t.Helper()
	request := &wire.Request{Namespace: s.pair.Namespace, Operations: []*wire.Operation{sim.BuildRedisOperation(operationType, command)}}
	result := kv.Execute(s.t.Context(), request).ResultAt(0)
	if result.Code != wire.CodeOK {
		s.t.Fatalf("command=%q has result=%v, expected a reply", command, result)
	}
	return string(result.Value)
}

func (s *standbyScenario) requireSameReplies(commands ...string) {
	s.t.Helper()
	for _, command := range commands {
		actual, expected := s.runRedis(s.standbyKV, wire.OpRedisRead, command), s.runRedis(s.kv, wire.OpRedisRead, command)
		if actual != expected {
			s.t.Errorf("command=%q has reply=%.100q in the standby, expected %.100q", command, actual, expected)
		}
	}
}

func (s *standbyScenario) requireWritable(isWritable ...bool) {
	s.t.Helper()
	for index, kv := range s.pair.Clients {
		_, err := kv.Put(s.t.Context(), s.getUnusedKey(), nil)
		if isWritable[index] && err != nil || !isWritable[index] && !errors.Is(err, client.ErrReadOnly) {
			s.t.Errorf("a put in cluster %d has error=%v, expected is_writable=%t", index, err, isWritable[index])
		}
	}
}

// While the worker is down, the standby's time passes the expiries. Its reads, its sweep and a new replica must not discard the rows.
func TestStandbyAppliesRenewalsThatArriveAfterTheExpiry(t *testing.T) {
	runStandbyScenario(t, sim.Options{}, func(t *testing.T, s *standbyScenario) {
		var fields strings.Builder
		for index := range 2000 {
			fmt.Fprintf(&fields, " f%d v", index)
		}
		for _, command := range []string{
			"hset hash" + fields.String(), "hset hash large " + strings.Repeat("x", 8<<10), "pexpire hash 20000", "rpush list a b c",
			"pexpire list 20000", "hset lapsed f v", "pexpire lapsed 20000",
		} {
			s.runRedis(s.kv, wire.OpRedisWrite, command)
		}
		ownKey := client.Key{Partition: "own", Sort: "deleted"}
		for _, key := range []client.Key{ownKey, {Partition: "own", Sort: "kept"}} {
			_, err := s.kv.Put(t.Context(), key, []byte("v"), client.WithTTL(20*time.Second))
			s.requireNoError(err)
		}
		s.copyChanges()
		s.requireNoError(s.kv.DeleteRange(t.Context(), ownKey.Partition, ownKey.Sort))
		for _, command := range []string{"persist hash", "pexpire list 9000000", "pexpire own 9000000"} {
			s.runRedis(s.kv, wire.OpRedisWrite, command)
		}
		time.Sleep(25 * time.Second)
		for _, command := range []string{"hget hash large", "hlen hash", "hlen hash", "llen list"} {
			if reply := s.runRedis(s.standbyKV, wire.OpRedisRead, command); reply != ":0\r\n" && reply != "_\r\n" {
				t.Errorf("command=%q has reply=%.100q before the renewal arrives, expected an absent key", command, reply)
			}
		}
		s.standby.RestartWithEmptyDisk("s2")
		time.Sleep(20 * time.Second)
		// A scan records the expired rows that it passes as a dead range.
		if page, err := s.standbyKV.ScanPage(t.Context(), "hash", client.ScanOptions{}); err != nil || len(page.Items) > 0 {
			t.Errorf("a scan has %d rows and error=%v before the renewal arrives, expected neither", len(page.Items), err)
		}
		s.runRedis(s.kv, wire.OpRedisWrite, "hset lapsed new v")
		s.runRedis(s.kv, wire.OpRedisWrite, "pexpire lapsed 9000000")
		s.copyChanges()
		s.requireSameReplies("hgetall hash", "lrange list 0 -1", "hgetall lapsed", "hgetall own")
		s.standby.WaitHealthy(time.Minute)
		s.standby.CompareChecksums()
	})
}

// The write has three changes, and exceeds a step.
func TestStandbyAppliesALargeWriteWhole(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector makes the large values slow")
	}
	runStandbyScenario(t, sim.Options{OmitsSyncedCopies: true}, func(t *testing.T, s *standbyScenario) {
		const rowCount = 9
		var batch client.AtomicBatch
		for index := range rowCount {
			batch.Put(fmt.Sprint(index), make([]byte, 1<<20))
		}
		_, err := s.kv.Atomic(t.Context(), "large", &batch)
		s.requireNoError(err)
		s.putValues(5, 10, 0)
		stopReads := s.startLoop(time.Millisecond, func() {
			_, firstErr := s.standbyKV.Get(t.Context(), client.Key{Partition: "large", Sort: "0"})
			if _, lastErr := s.standbyKV.Get(t.Context(), client.Key{Partition: "large", Sort: fmt.Sprint(rowCount - 1)}); firstErr == nil {
				if lastErr != nil {
					t.Errorf("the standby has the first row and error=%v for the last, expected both rows", lastErr)
				}
				time.Sleep(time.Second)
			}
		})
		s.copyChanges()
		stopReads()
	}, useLargeEntries)
}

func TestStandbyFollowsAPurgeAndHasItsOwnFeed(t *testing.T) {
	runStandbyScenario(t, sim.Options{}, func(t *testing.T, s *standbyScenario) {
		connections, err := s.pair.Connect(t.Context())
		s.requireNoError(err)
		s.requireNoError(connections[1].SetFeed(t.Context(), "default", true))
		cursor, err := s.standbyKV.GetChangeCursor(t.Context(), "")
		s.requireNoError(err)
		increment := func(kv *client.Client, partition, requestID string) error {
			_, _, err := kv.Increment(t.Context(), client.Key{Partition: partition}, 7, client.WithRequestID(requestID))
			return err
		}
		s.requireNoError(errors.Join(increment(s.kv, "purged", "copied"), increment(s.kv, "kept", "copied")))
		s.copyChanges()
		s.requireNoError(errors.Join(increment(s.kv, "purged", "hidden"), s.kv.DeletePartition(t.Context(), "purged", client.WithPurge())))
		s.copyChanges()
		retryErrors := map[[2]string]error{
			{"purged", "copied"}: client.ErrResultExpired, {"purged", "hidden"}: client.ErrResultExpired, {"kept", "copied"}: nil,
			{"kept", "new"}: client.ErrReadOnly,
		}
		for request, expected := range retryErrors {
			if err := increment(s.standbyKV, request[0], request[1]); !errors.Is(err, expected) {
				t.Errorf("request=%v has error=%v in the standby, expected %v", request, err, expected)
			}
		}
		if _, err := s.standbyKV.Resolve(t.Context(), "new", "kept"); !errors.Is(err, client.ErrReadOnly) {
			t.Errorf("a resolve has error=%v in the standby, expected ErrReadOnly", err)
		}
		stoppedAt := time.Now()
		time.Sleep(time.Minute)
		page, err := s.standbyKV.ReadChanges(t.Context(), cursor)
		s.requireNoError(err)
		isPurge := map[string]bool{}
		for _, change := range page.Changes {
			isPurge[change.Partition] = change.Mutations[0].IsPurge
		}
		if len(page.Changes) != 2 || isPurge["kept"] || !isPurge["purged"] || !page.IsCaughtUp || page.ResolvedTime.After(stoppedAt) {
			t.Errorf("the standby's feed has page=%+v, expected a put and a purge, resolved up to %s", page, stoppedAt)
		}
	})
}

func TestStandbyInvalidatesCachedPartitions(t *testing.T) {
	namespace := &wire.Namespace{Name: "cached", CachedPrefixes: []string{"flags"}}
	runStandbyScenario(t, sim.Options{Namespace: namespace}, func(t *testing.T, s *standbyScenario) {
		key := client.Key{Partition: "flags", Sort: "name"}
		for _, value := range []string{"first", "second", "third"} {
			_, err := s.kv.Put(t.Context(), key, []byte(value))
			s.requireNoError(err)
			s.copyChanges()
			for range 20 {
				if item, err := s.standbyKV.Get(t.Context(), key); err != nil || string(item.Value) != value {
					t.Fatalf("the standby has value=%q and error=%v, expected %q", item.Value, err, value)
				}
			}
		}
	})
}

// The rows of the first snapshots are deleted and changed before the later ones replace those.
func TestInterruptedSeedingLeavesNoStaleRow(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
		s.putValues(100, 10, 0)
		standby := sim.Start(t, sim.Options{Seed: 2, ShardCount: 3, GatewayCount: 1, SyncLatency: 20 * time.Millisecond})
		pair := &standbyScenario{scenario: s, pair: sim.NewStandbyPair(s.Cluster, standby)}
		random, duration := rand.New(s.random), 50*time.Millisecond
		for key := range s.acknowledged {
			s.requireNoError(s.kv.Delete(t.Context(), key))
			s.writeRandomly()
			if random.IntN(5) == 0 {
				duration += 25 * time.Millisecond
				_ = pair.runWorker(duration) // It can end while it connects.
			}
		}
		pair.copyChanges()
	})
}

func TestSwitchoverToASecondStandbyIsRefused(t *testing.T) {
	runStandbyScenario(t, sim.Options{ShardCount: 3}, func(t *testing.T, first *standbyScenario) {
		second := first.addStandby()
		errs := make(chan error)
		for _, s := range []*standbyScenario{first, second} {
			go func() { errs <- s.pair.SwitchOver(t.Context(), 1) }()
		}
		results := []error{<-errs, <-errs}
		if (results[0] == nil) == (results[1] == nil) || errors.Is(errors.Join(results...), backup.ErrRolesChanged) {
			t.Fatalf("the switchovers have errors=%v, expected one to succeed and the other to change nothing", results)
		}
		if first.pair.SwitchOver(t.Context(), 1) != nil {
			first, second = second, first
		}
		first.requireWritable(false, true)
		second.requireWritable(false, false)
		// The other standby now follows the former primary, which follows the new one.
		first.copyChanges()
		second.copyChanges()
	})
}

// A switchover that cannot finish, because its target is lost, leaves the source read-only until it is promoted again.
func TestForcedPromotionEndsAnInterruptedSwitchover(t *testing.T) {
	runStandbyScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *standbyScenario) {
		// The standby waits for its clock to reach that of the source.
		for _, name := range s.standby.StorageNames() {
			s.standby.SetClockOffset(name, -4*time.Second)
		}
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := s.pair.SwitchOver(ctx, 1); !errors.Is(err, backup.ErrRolesChanged) {
			t.Fatalf("the switchover has error=%v, expected ErrRolesChanged", err)
		}
		s.requireWritable(false, false)
		loss, err := s.pair.ForcePromotion(t.Context(), 0)
		if s.requireNoError(err); loss.Cursor != nil || loss.SuccessorID != s.standbyKV.ClusterID() {
			t.Errorf("the former primary reports loss=%v, expected only the ID of the standby", loss)
		}
		s.requireWritable(true, false)
		s.requireNoError(s.pair.SwitchOver(t.Context(), 1))
		s.requireWritable(false, true)
		s.copyChanges()
	})
}

func TestForcedPromotionNeverReusesAVersionAndEndsTheWorkers(t *testing.T) {
	runStandbyScenario(t, sim.Options{}, func(t *testing.T, s *standbyScenario) {
		key := client.Key{Partition: "log"}
		// A copied sequence number raises the source's counter to the time.
		_, err := s.kv.Put(t.Context(), client.Key{Partition: "log", Sort: string(wire.FormatSequenceKey(nil, 1))}, nil)
		s.requireNoError(err)
		lostVersion, err := s.kv.Put(t.Context(), key, nil)
		s.requireNoError(err)
		time.Sleep(time.Second)
		loss, err := s.pair.ForcePromotion(t.Context(), 1)
		s.requireNoError(err)
		if repeated, err := s.pair.ForcePromotion(t.Context(), 1); err != nil || repeated.Cursor.Encode() != loss.Cursor.Encode() {
			t.Errorf("the repeated promotion has loss=%v and error=%v, expected %v", repeated, err, loss)
		}
		if version, err := s.standbyKV.Put(t.Context(), key, nil); err != nil || version <= lostVersion {
			t.Errorf("a new write has version=%d and error=%v, expected a version above %d", version, err, lostVersion)
		}
		for _, err := range []error{s.runWorker(time.Minute), s.pair.SwitchOver(t.Context(), 1), s.pair.SwitchOver(t.Context(), 0)} {
			if !errors.Is(err, backup.ErrConflict) {
				t.Errorf("error=%v, expected ErrConflict", err)
			}
		}
	})
}

// keepOnlyOutdatedReplica makes the cluster lose the writes of change.
func keepOnlyOutdatedReplica(t *testing.T, cluster *sim.Cluster, change func()) {
	time.Sleep(3 * time.Second)
	cluster.Crash("s0")
	time.Sleep(3 * time.Second)
	change()
	cluster.Crash("s1", "s2")
	cluster.Restart("s0")
	cluster.RestartWithEmptyDisk("s1")
	cluster.WaitUntil(recoveryTimeout, func() error {
		_, err := adminclient.TrustSurvivors(t.Context(), cluster.Pool, cluster.StorageAddresses(), []string{"s1", "s2"})
		return err
	})
	time.Sleep(10 * time.Second)
}

func TestStandbyCopiesAgainWhatItHasLostAndStopsAtAGapOfItsSource(t *testing.T) {
	runStandbyScenario(t, sim.Options{}, func(t *testing.T, s *standbyScenario) {
		s.putValues(10, 10, 0)
		keepOnlyOutdatedReplica(t, s.standby, s.copyChanges)
		s.copyChanges()
		keepOnlyOutdatedReplica(t, s.Cluster, func() { s.putValues(10, 10, 0) })
		for _, err := range []error{s.runWorker(time.Minute), s.pair.SwitchOver(t.Context(), 1)} {
			if !errors.Is(err, backup.ErrConflict) || !strings.Contains(err.Error(), "cursor_invalid") {
				t.Errorf("error=%v, expected a conflict that names cursor_invalid", err)
			}
		}
		s.requireWritable(true, false)
	})
}
