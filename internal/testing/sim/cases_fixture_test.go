package sim_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// peerTimeout and diskStallTimeout are the defaults of storage.Config.
	peerTimeout      = 200 * time.Millisecond
	diskStallTimeout = time.Second
	recoveryTimeout  = 30 * time.Second
	// counterPartition holds the counter of incrementOn and checkRead.
	counterPartition = "counter"
)

// scenario is a cluster with an SDK client and a filter on the storage nodes' frames.
type scenario struct {
	*sim.Cluster
	frameFilter
	t      *testing.T
	kv     *client.Client
	random *rand.ChaCha8
	// acknowledged has the values of putValue that succeeded.
	acknowledged map[client.Key][]byte
	// unresolved has the values of putValue whose outcome is unknown.
	unresolved map[client.Key][]byte
}

type storageOption func(name string, config *node.StorageConfig)

// runScenario runs in parallel with other tests. The default is one data shard and one gateway.
func runScenario(t *testing.T, options sim.Options, run func(*testing.T, *scenario), storageOptions ...storageOption) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{t: t, random: rand.NewChaCha8([32]byte{}), acknowledged: map[client.Key][]byte{}, unresolved: map[client.Key][]byte{}}
		options.ShardCount, options.GatewayCount = max(options.ShardCount, 1), max(options.GatewayCount, 1)
		options.ConfigureStorage = func(name string, config *node.StorageConfig) {
			config.Network = filteredNetwork{config.Network, &s.frameFilter}
			for _, configure := range storageOptions {
				configure(name, config)
			}
		}
		s.Cluster = sim.Start(t, options)
		s.kv = s.NewClient("c0")
		run(t, s)
	})
}

// disableController leaves leaders and replicas where the test puts them. Nodes can still join.
func disableController(_ string, config *node.StorageConfig) {
	config.Controller.ActivePollInterval = time.Hour
}

// delayFailureDetection makes s0 trust its peers during a short partition, as a stopped process does.
func delayFailureDetection(name string, config *node.StorageConfig) {
	if name == "s0" {
		config.PeerTimeout = time.Hour
	}
}

// startLoop calls iterate, with a pause of interval, until the result is called or the test ends.
func (s *scenario) startLoop(interval time.Duration, iterate func()) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(interval) {
			iterate()
		}
	})
	stop = func() { cancel(); group.Wait() }
	s.t.Cleanup(stop)
	return stop
}

// startWorkload records random operations. The result ends them, waits for full replication, and
// checks the history and the replicas' checksums.
func (s *scenario) startWorkload(thinkTime time.Duration) (verify func()) {
	recorder := history.NewRecorder(history.Options{Seed: 1, KeyCount: 24, ThinkTime: thinkTime, LargeValueBytes: 4 << 10})
	kv := s.NewClient("workload")
	ctx, cancel := context.WithCancel(s.t.Context())
	var group sync.WaitGroup
	for clientIndex := range 3 {
		group.Go(func() { recorder.RunClient(ctx, kv, clientIndex) })
	}
	stop := func() { cancel(); group.Wait() }
	s.t.Cleanup(stop)
	return func() {
		s.t.Helper()
		stop()
		s.WaitHealthy(recoveryTimeout)
		settleContext, cancelSettle := context.WithTimeout(s.t.Context(), recoveryTimeout)
		defer cancelSettle()
		if err := recorder.Settle(settleContext, kv); err != nil {
			s.t.Fatalf("settle the history: %v", err)
		}
		report := history.Check(recorder.History())
		if len(report.Violations) > 0 || recorder.AcknowledgedWriteCount() == 0 {
			s.t.Errorf("acknowledged_write_count=%d, violations=%v", recorder.AcknowledgedWriteCount(), report.Violations)
		}
		s.CompareChecksums()
	}
}

// putValue writes valueBytes incompressible bytes.
func (s *scenario) putValue(key client.Key, valueBytes int) error {
	value := make([]byte, valueBytes)
	_, _ = s.random.Read(value) // It cannot fail.
	_, err := s.kv.Put(s.t.Context(), key, value)
	if err == nil {
		s.acknowledged[key] = value
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		s.unresolved[key] = value
	}
	return err
}

func (s *scenario) getUnusedKey() client.Key {
	return client.Key{Partition: fmt.Sprintf("partition-%x", s.random.Uint64())}
}

// putValues requires count writes to succeed, with a pause of interval after each.
func (s *scenario) putValues(count, valueBytes int, interval time.Duration) {
	s.t.Helper()
	for index := range count {
		if err := s.putValue(s.getUnusedKey(), valueBytes); err != nil {
			s.t.Fatalf("write %d of %d: %v", index+1, count, err)
		}
		time.Sleep(interval)
	}
}

// verifyValues reads every acknowledged value back.
func (s *scenario) verifyValues() {
	s.t.Helper()
	for key, expected := range s.acknowledged {
		if item, err := s.kv.Get(s.t.Context(), key); err != nil || !bytes.Equal(item.Value, expected) {
			s.t.Fatalf("Get(%v) returned %d bytes and error=%v, expected the %d acknowledged bytes", key, len(item.Value), err, len(expected))
		}
	}
}

// forEachLeader calls check with each node in turn as the leader of shard 1.
func (s *scenario) forEachLeader(check func()) {
	s.t.Helper()
	for _, name := range s.StorageNames() {
		s.TransferLeadership(1, name)
		check()
	}
}

func (s *scenario) tryIncrement(name string) (int64, error) {
	result, err := s.Execute(name, &wire.Operation{
		Type: wire.OpIncrement, PartitionKey: []byte(counterPartition), Options: &wire.OperationOptions{Delta: 1},
	})
	if err != nil {
		return 0, err
	}
	if result.Code != wire.CodeOK {
		return 0, fmt.Errorf("increment on node=%s: %v", name, result)
	}
	return strconv.ParseInt(string(result.Value), 10, 64)
}

// incrementOn returns as soon as one of the nodes acknowledges an increment, with the new value.
func (s *scenario) incrementOn(names ...string) int64 {
	s.t.Helper()
	for attempt, deadline := 0, time.Now().Add(recoveryTimeout); ; attempt++ {
		value, err := s.tryIncrement(names[attempt%len(names)])
		if err == nil {
			return value
		}
		if time.Now().After(deadline) {
			s.t.Fatal(err)
		}
	}
}

// checkRead fails the test if a node answers with a counter below minValue, which is positive. It
// reports whether the node served the read.
func (s *scenario) checkRead(name string, minValue int64) bool {
	result, err := s.Execute(name, &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(counterPartition)})
	if err != nil || result.Code != wire.CodeOK && result.Code != wire.CodeNotFound {
		return false
	}
	if value, _ := strconv.ParseInt(string(result.Value), 10, 64); value < minValue {
		s.t.Errorf("stale read: node=%s returned value=%d after value=%d was acknowledged", name, value, minValue)
	}
	return true
}

func (s *scenario) listOtherNodes(excluded ...string) []string {
	return slices.DeleteFunc(s.StorageNames(), func(name string) bool { return slices.Contains(excluded, name) })
}

func (s *scenario) requireReport(name string) *wire.NodeReport {
	s.t.Helper()
	var report *wire.NodeReport
	s.WaitUntil(recoveryTimeout, func() (err error) { report, err = s.GetReport(name); return err })
	return report
}

// changeReplicas sends one step to the shard's leader, with the current config_index.
func (s *scenario) changeReplicas(shardID uint64, change *wire.ChangeReplicas) error {
	s.t.Helper()
	leaderName := s.FindLeader(shardID)
	change.ConfigIndex = s.GetReplicas(shardID)[leaderName].Shard.ConfigIndex
	return s.AdministerShard(leaderName, &wire.ShardAdminRequest{
		ShardId: shardID, Action: &wire.ShardAdminRequest_ChangeReplicas{ChangeReplicas: change},
	})
}

func (s *scenario) drainNode(name string) {
	s.t.Helper()
	if err := s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DrainNode{DrainNode: name}}); err != nil {
		s.t.Fatal(err)
	}
}

// addReadyStorage returns once the new node has joined.
func (s *scenario) addReadyStorage() {
	s.t.Helper()
	s.AddStorage()
	s.WaitHealthy(recoveryTimeout)
}

func (s *scenario) waitUntilEmpty(name string) {
	s.t.Helper()
	s.WaitUntil(recoveryTimeout, func() error {
		if replicas := s.requireReport(name).Replicas; len(replicas) > 0 {
			return fmt.Errorf("node=%s has replicas=%v, expected none", name, replicas)
		}
		return s.CheckHealthy()
	})
}

// sumFileBytes skips files that are removed while it runs.
func (s *scenario) sumFileBytes(name, directory string) int64 {
	disk := s.Disk(name)
	var totalBytes int64
	for _, path := range disk.ListFiles(directory) {
		if info, err := disk.Stat(path); err == nil {
			totalBytes += info.Size()
		}
	}
	return totalBytes
}

func waitForClose(t *testing.T, closed <-chan struct{}, event string) {
	t.Helper()
	select {
	case <-closed:
	case <-time.After(recoveryTimeout):
		t.Fatalf("event=%q did not occur within %v", event, recoveryTimeout)
	}
}
