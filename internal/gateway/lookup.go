package gateway

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// fanOut is the lookup at index. The hash ranges of the tasks at partIndexes cover every hash once.
type fanOut struct {
	index       int
	partIndexes []int
}

// prepareLookupLocked routes the lookup at index, which has no partition key.
func (e *execution) prepareLookupLocked(now time.Time, index int) {
	g := e.gateway
	requestID := e.tasks[index].operation.RequestId
	// No partition has the metadata shard's hash, so an ID that claims it is searched like any other.
	// So is any ID under a shard key, which its generator did not know.
	info := wire.ParseRequestID(requestID)
	if info.Kind == wire.RequestIDNative && info.Hash != wire.MetadataHash && e.request.ShardKey == nil {
		e.tasks[index] = newLookupTask(requestID, info.Hash, info.Hash)
		return
	}
	if refusal := g.limiter.SpendLookup(now, e.resources.tenant); refusal != nil {
		e.setResultLocked(index, g.refuseAtLimit(e.request.Tenant, refusal, 1))
		return
	}
	// divideLookupsLocked turns this part into one per shard.
	e.fanOuts = append(e.fanOuts, fanOut{index: index})
	e.addLookupPartLocked(&e.fanOuts[len(e.fanOuts)-1], newLookupTask(requestID, wire.MetadataHash+1, math.MaxUint64))
	// finish replaces this result with the merged one.
	e.setResultLocked(index, &wire.Result{Code: wire.CodeUnavailable})
}

func (e *execution) addLookupPartLocked(lookup *fanOut, part task) {
	lookup.partIndexes = append(lookup.partIndexes, len(e.tasks))
	e.tasks, e.results = append(e.tasks, part), append(e.results, nil)
	e.pendingCount++
}

// divideLookupsLocked divides each unfinished part that spans several routes. A shard refuses a part
// that it owns only the start of, as it does after a split.
func (e *execution) divideLookupsLocked(table *topology.RoutingTable) {
	for fanOutIndex := range e.fanOuts {
		lookup := &e.fanOuts[fanOutIndex]
		for position := 0; position < len(lookup.partIndexes); position++ { //nolint:intrange // The loop also visits the parts that it adds.
			index := lookup.partIndexes[position]
			part := &e.tasks[index]
			requestID, lastHash := part.operation.RequestId, part.operation.Options.HashRange.Last
			route := table.FindRoute(part.hash)
			if e.results[index] != nil || route.Last >= lastHash {
				continue
			}
			if part.frame != nil {
				e.abandonSendLocked(part)
			}
			*part = newLookupTask(requestID, part.hash, route.Last)
			e.addLookupPartLocked(lookup, newLookupTask(requestID, route.Last+1, lastHash))
		}
	}
}

func (f *fanOut) listResults(results []*wire.Result) []*wire.Result {
	parts := make([]*wire.Result, len(f.partIndexes))
	for position, index := range f.partIndexes {
		parts[position] = results[index]
	}
	return parts
}

func newLookupTask(requestID []byte, firstHash, lastHash uint64) task {
	options := &wire.OperationOptions{HashRange: &wire.HashRange{First: firstHash, Last: lastHash}}
	return task{hash: firstHash, operation: &wire.Operation{Type: wire.OpLookup, RequestId: requestID, Options: options}}
}

// isSameRecord reports whether two shards have found copies of one record, as a restore leaves them in a bucket that both share.
func isSameRecord(left, right *wire.Result) bool {
	name := left.Detail.Outcome.RecordName
	return len(name) > 0 && bytes.Equal(name, right.Detail.Outcome.RecordName)
}

// mergeLookup combines the answers of all shards. One match is not enough while a shard is missing,
// because the ID may also have been used in a partition of that shard.
func mergeLookup(operation *wire.Operation, parts []*wire.Result) *wire.Result {
	var match, missing *wire.Result
	for _, part := range parts {
		switch {
		case part.Code == wire.CodeInvalidArgument || part.Code == wire.CodeRequestIDExpired:
			return part
		case part.Code != wire.CodeOK:
			missing = part
		case !part.GetDetail().GetOutcome().GetFinal():
		case match != nil && !isSameRecord(match, part):
			return wire.NewFailure(wire.CodeInvalidArgument, "request_id=%q matches several partitions; set partition_key", operation.RequestId)
		default:
			match = part
		}
	}
	switch {
	case missing.GetCode() == wire.CodeResponseFull:
		return missing
	case missing != nil:
		return wire.NewRefusal(wire.CodeUnavailable, max(missing.RetryAfter(), unavailableRetryAfter), fmt.Sprintf(
			"a lookup without partition_key needs every shard, and one answered %s: %s", missing.Code.Name(), missing.GetDetail().GetMessage()))
	case match != nil:
		return match
	default:
		return parts[0]
	}
}
