package history

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/kiwave/kvgate/client"
)

const (
	// A short TTL races with the operations on its key. A medium one exceeds ClockSlack, so that
	// both of its bounds are checked. A long one outlasts most runs but not a clock step of an hour.
	maxShortTTL = 100 * time.Millisecond
	longTTL     = 30 * time.Minute

	largeValueInterval = 300
	minLargeValueBytes = 1 << 10
)

// generator builds the random requests of one client.
type generator struct {
	recorder *Recorder
	random   *rand.Rand
}

func (g generator) drawPercent(percent int) bool { return g.random.IntN(100) < percent }

// drawDuration returns a duration from 1 ns to limit.
func (g generator) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(g.random.Int64N(int64(max(limit, 1))))
}

// drawKeyIndex returns an index into sortKeys, and prefers the low ones.
func (g generator) drawKeyIndex() int {
	return min(g.random.IntN(len(sortKeys)), g.random.IntN(len(sortKeys)))
}

func (g generator) drawPrefix() string { return rangePrefixes[g.random.IntN(len(rangePrefixes))] }

// buildRequest returns a read or a write of any kind but KindAtomic.
func (g generator) buildRequest(target *partition) *Request {
	var request *Request
	switch draw := g.random.IntN(100); {
	case draw < 38:
		request = &Request{Kind: KindGet, Key: sortKeys[g.drawKeyIndex()]}
	case draw < 52:
		request = &Request{Kind: KindScan, Key: g.drawPrefix(), Reverse: g.drawPercent(50), Limit: 1 + g.random.IntN(2*len(sortKeys))}
	case draw < 54:
		request = &Request{Kind: KindDeleteRange, Key: g.drawPrefix()}
	default:
		request = g.buildKeyWrite(target, g.drawKeyIndex(), g.drawPercent(30))
	}
	request.Partition = target.name
	if request.Kind.isWrite() {
		request.RequestID = g.buildRequestID(target.name)
	}
	return request
}

// buildPartitionGets returns enough gets for a leader to cache the whole partition, unless it has
// cached their rows. Nothing else reads the keys that start with "c", so at first it has not.
func (g generator) buildPartitionGets(target *partition) []*Request {
	var gets []*Request
	for _, key := range []string{"c0", "c1", "c2", sortKeys[g.random.IntN(3)], sortKeys[3+g.random.IntN(3)]} {
		gets = append(gets, &Request{Kind: KindGet, Partition: target.name, Key: key})
	}
	return gets
}

// buildDependentRequest returns a get or a put of the key of write, to follow it in a batch.
func (g generator) buildDependentRequest(write *Request) *Request {
	request := &Request{Kind: KindGet, Partition: write.Partition, Key: write.Key}
	if g.drawPercent(50) {
		request.Kind, request.Value, request.RequestID = KindPut, g.buildValue(), g.buildRequestID(write.Partition)
	}
	return request
}

// buildAtomicBatch writes distinct keys under at most one condition, so that a failure identifies
// the key whose state caused it.
func (g generator) buildAtomicBatch(target *partition) *Request {
	request := &Request{Kind: KindAtomic, Partition: target.name, RequestID: g.buildRequestID(target.name)}
	if g.drawPercent(10) {
		request.Writes = append(request.Writes, &Request{Kind: KindDeleteRange, Key: "b"})
	}
	writeCount := 2 + g.random.IntN(3)
	conditionIndex := g.random.IntN(2 * writeCount)
	for index, keyIndex := range g.random.Perm(len(sortKeys))[:writeCount] {
		request.Writes = append(request.Writes, g.buildKeyWrite(target, keyIndex, index == conditionIndex))
	}
	return request
}

func (g generator) buildKeyWrite(target *partition, keyIndex int, isConditional bool) *Request {
	request := &Request{Key: sortKeys[keyIndex]}
	switch draw := g.random.IntN(100); {
	case draw < 55:
		request.Kind, request.Value = KindPut, g.buildValue()
	case draw < 88:
		request.Kind, request.Delta = KindIncrement, 1+g.random.Int64N(9)
	default:
		request.Kind = KindDelete
	}
	switch {
	case request.Kind == KindPut && g.random.IntN(largeValueInterval) == 0:
		sizeBytes := max(g.random.IntN(g.recorder.options.LargeValueBytes), minLargeValueBytes)
		request.Value = formatLargeValue(request.Value, sizeBytes/(len(request.Value)+1))
	case request.Kind != KindDelete && g.drawPercent(15):
		request.TTL = g.drawTTL()
	}
	if isConditional {
		g.addCondition(request, target.versions[keyIndex].Load())
	}
	return request
}

func (g generator) addCondition(request *Request, recentVersion uint64) {
	switch {
	case recentVersion != 0 && g.drawPercent(60):
		request.IfVersion = recentVersion
	case g.drawPercent(50):
		request.IfAbsent = true
	default:
		request.IfPresent = true
	}
}

func (g generator) drawTTL() time.Duration {
	ttl := longTTL
	switch draw := g.random.IntN(100); {
	case draw < 45:
		ttl = g.drawDuration(maxShortTTL)
	case draw < 70:
		slack := g.recorder.options.ClockSlack
		ttl = slack + g.drawDuration(slack)
	}
	return max(ttl.Truncate(time.Millisecond), time.Millisecond)
}

func (g generator) buildValue() string {
	return strconv.FormatInt(g.recorder.lastSequence.Add(1)*valueSpacing, 10)
}

// buildRequestID returns a native, a UUIDv7 or an opaque request ID.
func (g generator) buildRequestID(partitionName string) string {
	switch draw := g.random.IntN(100); {
	case draw < 60:
		return client.NewRequestID(partitionName)
	case draw < 80:
		// uuid.NewV7 never returns an earlier time than before, which breaks under simulated clocks.
		const version7, variantRFC4122 = 0x7 << 12, 0b10 << 62
		var id uuid.UUID
		binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16|version7|g.random.Uint64N(1<<12))
		binary.BigEndian.PutUint64(id[8:], variantRFC4122|g.random.Uint64N(1<<22)<<40|uint64(g.recorder.lastSequence.Add(1)))
		return id.String()
	default:
		return g.recorder.options.Prefix + "#" + strconv.FormatInt(g.recorder.lastSequence.Add(1), 10)
	}
}

// buildQuery returns a lookup or a resolve of write.
func (g generator) buildQuery(write *Request, resolvePercent int) *Request {
	if g.drawPercent(resolvePercent) {
		return newQuery(KindResolve, write)
	}
	lookup := newQuery(KindLookup, write)
	// A lookup by ID alone can ask every shard, which would dominate the load of a large cluster.
	lookup.ByIDAlone = g.drawPercent(15) && g.recorder.options.Sharing == nil
	return lookup
}

func newQuery(kind Kind, write *Request) *Request {
	return &Request{Kind: kind, Partition: write.Partition, RequestID: write.RequestID}
}
