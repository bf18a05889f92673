package cachelog

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const testNodeCount = 5

type testNode struct {
	tail        *Tail
	incarnation uint64
}

// testLog runs real sequencers and tails. A message can be delayed, lost or repeated, and a deposed sequencer goes on pushing.
type testLog struct {
	random *rand.Rand
	now    time.Time
	state  *wire.ClusterState
	nodes  [testNodeCount + 1]testNode
	// log is the replicated state, and sequencers ends with its leader.
	log        *wire.CacheLog
	sequencers []*Sequencer
	proposed   *wire.CacheLog
	messages   []func()
	// listedAt has the pairs at each position.
	listedAt          []PairSet
	effectivePosition uint64
}

func (l *testLog) drawNodeID() uint64 { return 1 + l.random.Uint64N(testNodeCount) }

func (l *testLog) moveReplicas() {
	l.state = &wire.ClusterState{Config: &wire.ClusterConfig{Namespaces: []*wire.Namespace{{CachedPrefixes: []string{""}}}}}
	for shardID := range uint64(2) {
		shard := &wire.ShardDescriptor{ShardId: 1 + shardID}
		for _, index := range l.random.Perm(testNodeCount)[:3] {
			shard.Replicas = append(shard.Replicas, &wire.Replica{NodeId: uint64(1 + index)})
		}
		l.state.Shards = append(l.state.Shards, shard)
	}
}

func (l *testLog) commitProposal() {
	next := l.proposed.CloneVT()
	next.ListedPairs = cmp.Or(next.ListedPairs, l.log.GetListedPairs())
	next.RequiredPairs = cmp.Or(next.RequiredPairs, l.log.GetRequiredPairs())
	l.log = next
	l.proposed = nil
	l.listedAt = append(l.listedAt, DecodePairs(next.ListedPairs))
}

func (l *testLog) electLeader() {
	if l.proposed != nil && l.random.IntN(2) == 0 {
		l.commitProposal()
	}
	nodeID := l.drawNodeID()
	l.proposed = nil
	l.sequencers = append(l.sequencers, NewSequencer(l.now, nodeID, uint64(len(l.sequencers)+1), l.log, l.state, l.nodes[nodeID].tail))
}

func (l *testLog) sendPush(sender *Sequencer, nodeID uint64) {
	if !sender.IsRecipient(nodeID) {
		return
	}
	request, _ := sender.BuildPush(nodeID)
	if request == nil {
		return
	}
	l.messages = append(l.messages, func() {
		node := l.nodes[nodeID]
		position := node.tail.Apply(request.Push, request.Incarnation == node.incarnation)
		response := &wire.CacheLogResponse{Position: position, Incarnation: node.incarnation}
		l.messages = append(l.messages, func() { sender.RecordResponse(l.now, nodeID, response) })
	})
}

func (l *testLog) runStep() {
	leader := l.sequencers[len(l.sequencers)-1]
	switch draw := l.random.IntN(200); {
	case draw < 1:
		l.moveReplicas()
	case draw < 3:
		l.electLeader()
	case draw < 6:
		nodeID := l.drawNodeID()
		l.nodes[nodeID] = (testNode{&Tail{}, l.random.Uint64()})
		if nodeID == leader.nodeID {
			l.electLeader()
		}
	case draw < 10:
		l.now = l.now.Add(SilenceTimeout / 3)
	case draw < 20:
		leader.Append(&wire.CacheBatch{PartitionHashes: []uint64{1}, RowHashes: []uint64{0}})
	case draw < 40 && l.proposed == nil:
		leader.ObserveCluster(l.now, l.state)
		l.proposed = leader.Propose()
	case draw < 40:
		l.commitProposal()
		leader.Commit()
	case draw < 80:
		l.sendPush(l.sequencers[max(len(l.sequencers)-1-l.random.IntN(8)/7, 0)], l.drawNodeID())
	case len(l.messages) > 0:
		index := len(l.messages) - 1 - l.random.IntN(min(len(l.messages), 1<<l.random.IntN(8)))
		deliver := l.messages[index]
		if l.random.IntN(3) > 0 {
			l.messages = append(l.messages[:index], l.messages[index+1:]...)
		}
		deliver()
	}
}

// TestNoPairValidatesBelowEffectivePosition checks every position at which a gateway could be after the reports of two nodes.
func TestNoPairValidatesBelowEffectivePosition(t *testing.T) {
	var totalEffective uint64
	for seed := range uint64(200) {
		l := &testLog{random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(100, 0), listedAt: []PairSet{nil}}
		for nodeID := range l.nodes {
			l.nodes[nodeID] = testNode{&Tail{}, l.random.Uint64()}
		}
		l.moveReplicas()
		l.electLeader()
		for range 2000 {
			l.runStep()
			for _, sequencer := range l.sequencers[max(len(l.sequencers)-2, 0):] {
				l.effectivePosition = max(l.effectivePosition, sequencer.GetEffectivePosition())
			}
			for position := l.effectivePosition - min(l.effectivePosition, 8); position < l.effectivePosition; position++ {
				for pair := range l.listedAt[position] {
					first, second := l.nodes[pair[0]].tail.GetPosition(0), l.nodes[pair[1]].tail.GetPosition(0)
					if first != 0 && second != 0 && max(first, second) <= position {
						t.Fatalf("stale read: seed=%d: pair=%v validates position=%d, below effective_position=%d",
							seed, pair, position, l.effectivePosition)
					}
				}
			}
		}
		totalEffective += l.effectivePosition
	}
	if totalEffective < 2000 {
		t.Errorf("the effective positions add up to %d, expected the logs to advance", totalEffective)
	}
}

func TestFailedPushesRemovePairsBeforeSilenceTimeout(t *testing.T) {
	now := time.Unix(100, 0)
	replicas := []*wire.Replica{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}
	state := &wire.ClusterState{Shards: []*wire.ShardDescriptor{{ShardId: 1, Replicas: replicas}}}
	state.Config = &wire.ClusterConfig{Namespaces: []*wire.Namespace{{CachedPrefixes: []string{""}}}}
	pairs := findSharingPairs(state).Encode(1)
	sequencer := NewSequencer(now, 1, 1, &wire.CacheLog{Position: 1, ListedPairs: pairs, RequiredPairs: pairs}, state, &Tail{})
	for range maxFailedPushCount {
		sequencer.RecordResponse(now, 3, nil)
	}
	sequencer.ObserveCluster(now, state)
	if listed := DecodePairs(sequencer.Propose().ListedPairs); len(listed) != 1 {
		t.Errorf("listed=%v, expected only the pair of nodes 1 and 2", listed)
	}
}

func TestValueIsDroppedAfterLaterInvalidation(t *testing.T) {
	tail := &Tail{}
	sequencer := NewSequencer(time.Time{}, 1, 1, nil, &wire.ClusterState{}, tail)
	row := &wire.CachedRow{PartitionKey: []byte("flags"), SortKey: []byte("a")}
	commit := func(key Key, values ...*wire.CachedRow) (valueCount int) {
		batch := &wire.CacheBatch{Values: values}
		AddInvalidation(batch, key, &wire.HashRange{})
		position := sequencer.Append(batch)
		sequencer.Propose()
		sequencer.Commit()
		return len(tail.batches[position-1].Values)
	}
	unrelated := NewRowKey(row).WithRow([]byte("b"))
	for _, later := range []Key{unrelated, NewRowKey(row), NewRowKey(row).GetPartition(), ShardKey} {
		commit(NewRowKey(row))
		row.InvalidatedAt = tail.position
		sameBatchCount, laterBatchCount := commit(later, row), commit(unrelated, row)
		if isKept := later == unrelated; (sameBatchCount == 1) != isKept || (laterBatchCount == 1) != isKept {
			t.Errorf("stale read: after key=%v the batches have %d and %d values, expected is_kept=%t",
				later, sameBatchCount, laterBatchCount, isKept)
		}
	}
}

func TestTailIsBoundedAndReportsGap(t *testing.T) {
	tail := &Tail{}
	batch := &wire.CacheBatch{PartitionHashes: []uint64{1}, RowHashes: []uint64{1}, Values: []*wire.CachedRow{{Value: make([]byte, 1000)}}}
	for position := uint64(1); position <= maxTailCost; position++ {
		tail.Apply(&wire.CacheUpdate{Position: position, Batches: []*wire.CacheBatch{batch}, Pairs: PairSet{}.Encode(1)}, true)
	}
	for position, expectedGap := range map[uint64]bool{0: true, maxTailCost/2 - 1: true, maxTailCost / 2: false} {
		update := tail.BuildUpdate(0, &wire.CachePosition{Position: position}, false)
		if _, hasGap, isUsable := ListNewBatches(update, position); hasGap != expectedGap || !isUsable || update.SizeVT() > 160<<10 {
			t.Errorf("position=%d: has_gap=%t, is_usable=%t and size_bytes=%d", position, hasGap, isUsable, update.SizeVT())
		}
	}
	if update := tail.BuildUpdate(1, &wire.CachePosition{}, false); update != nil {
		t.Errorf("update=%v in a later generation, expected none", update)
	}
}
