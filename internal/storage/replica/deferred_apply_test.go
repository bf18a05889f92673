package replica

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/background"
	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/raftlog"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

type healthyHost struct{ Host }

func (healthyHost) GetHealth() *health.Status { return &health.Status{} }

func (healthyHost) CanAppend() bool { return true }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openFollower returns a replica without workers or peers, which has deferred entryCount committed puts.
func openFollower(t *testing.T, entryCount uint64) *Replica {
	const leaderID, term = 2, bootstrapTerm + 1
	logger := slog.New(slog.DiscardHandler)
	store, err := kv.Open("state", kv.Options{FS: vfs.NewMem(), CacheBytes: 4 << 20})
	requireNoError(t, err)
	// In a stopped scope the peers send nothing.
	peerScope := lifecycle.NewScope(logger)
	peerScope.Close()
	peers := peer.NewSet(peer.Config{Scope: peerScope}, nil)
	set := NewSet(Config{
		NodeID: 1, MaxEntryVersion: wire.EntryVersion2, Store: store, Peers: peers, Scope: lifecycle.NewScope(logger), Logger: logger,
		Metrics: Metrics{AppliedEntries: prometheus.NewCounter(prometheus.CounterOpts{Name: "applied"})},
	}, healthyHost{})
	set.log, err = raftlog.Open("log", raftlog.Options{FS: vfs.NewMem()})
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, set.config.Scope.GetFailure())
		requireNoError(t, set.log.Close())
		requireNoError(t, store.Close())
	})
	descriptor := &wire.ShardDescriptor{
		ShardId: 2, HashRange: &wire.HashRange{Last: ^uint64(0)}, Replicas: []*wire.Replica{{Id: 1, NodeId: 1}, {Id: leaderID, NodeId: 2}},
	}
	requireNoError(t, set.Bootstrap(&wire.ClusterState{EntryVersion: 1, Shards: []*wire.ShardDescriptor{descriptor}}))
	follower := set.GetTable().ByShard[descriptor.ShardId]
	clear(follower.members.nodeIDs)
	var entries []*raftpb.Entry
	for offset := range entryCount {
		entry := newCommandEntry(bootstrapIndex+1+offset, &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("key"), Value: make([]byte, 100)})
		entry.Term = new(uint64(term))
		entries = append(entries, entry)
	}
	follower.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(leaderID)), To: &follower.ID, Term: new(uint64(term)),
		Index: new(uint64(bootstrapIndex)), LogTerm: new(uint64(bootstrapTerm)), Commit: new(bootstrapIndex + entryCount), Entries: entries,
	})
	follower.processInbox(false)
	requireAppliedCount(t, follower, 0)
	return follower
}

func requireAppliedCount(t *testing.T, follower *Replica, expectedCount uint64) {
	t.Helper()
	stateIndex, raftIndex := follower.GetState().AppliedIndex, follower.rawNode.BasicStatus().Applied
	if expectedIndex := bootstrapIndex + expectedCount; stateIndex != expectedIndex || raftIndex != expectedIndex {
		t.Fatalf("applied_index=%d in the state and %d in Raft, expected %d", stateIndex, raftIndex, expectedIndex)
	}
}

func TestBackgroundPassStopsAtTheEndOfItsSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 3
		follower := openFollower(t, entryCount)
		for passCount := range uint64(entryCount) {
			follower.runBackgroundPass(&background.Slice{})
			requireAppliedCount(t, follower, passCount+1)
		}
		if reportedIndex := follower.report.Load().AppliedIndex; follower.deferred.sizeBytes != 0 || reportedIndex != bootstrapIndex+entryCount {
			t.Errorf("deferred_bytes=%d and reported_index=%d after the last slice", follower.deferred.sizeBytes, reportedIndex)
		}
	})
}

func TestBackgroundQueueAppliesAfterATick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := openFollower(t, 3)
		follower.queueDeferred(true)
		synctest.Wait()
		requireAppliedCount(t, follower, 3)
	})
}

func TestWorkerAppliesWhenTheBackgroundQueueIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower, resume := openFollower(t, 3), make(chan struct{})
		defer close(resume)
		follower.config.Store.GetBackgroundQueue().Add(func(*background.Slice) { <-resume })
		follower.queueDeferred(true)
		time.Sleep(maxBackgroundWait - 1)
		follower.processInbox(false)
		requireAppliedCount(t, follower, 0)
		time.Sleep(time.Nanosecond)
		follower.processInbox(false)
		requireAppliedCount(t, follower, 3)
	})
}
