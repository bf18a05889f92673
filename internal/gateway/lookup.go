package gateway

import (
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/wire"
)

// A lookup by an ID that does not embed its partition hash costs a linearizable read on every shard.
const (
	fanOutsPerSecond = 50
	fanOutBurst      = 100
)

// fanOut is the lookup at index, whose parts are the tasks from start to end, exclusive.
type fanOut struct {
	index, start, end int
}

func newFanOutLimiter() *rate.Limiter {
	return rate.NewLimiter(fanOutsPerSecond, fanOutBurst)
}

// prepareLookupLocked routes the lookup at index, which has no partition key.
func (e *execution) prepareLookupLocked(now time.Time, index int) {
	g := e.gateway
	requestID := e.tasks[index].operation.RequestId
	// No partition has the metadata shard's hash, so an ID that claims it is searched like any other.
	if info := wire.ParseRequestID(requestID); info.Kind == wire.RequestIDNative && info.Hash != wire.MetadataHash {
		e.tasks[index] = newLookupTask(requestID, info.Hash, info.Hash)
		return
	}
	if !g.fanOutLimiter.AllowN(now, 1) {
		e.countRefusals(causeLookupRate, 1)
		e.setResultLocked(index, wire.NewRefusal(wire.CodeOverloaded, time.Second/fanOutsPerSecond,
			fmt.Sprintf("lookups without partition_key are limited to %d per second", fanOutsPerSecond)))
		return
	}
	start := len(e.tasks)
	for _, route := range g.view.Load().table.Routes() {
		if route.Last != wire.MetadataHash {
			e.tasks = append(e.tasks, newLookupTask(requestID, max(route.First, wire.MetadataHash+1), route.Last))
			e.results = append(e.results, nil)
			e.pendingCount++
		}
	}
	e.fanOuts = append(e.fanOuts, fanOut{index: index, start: start, end: len(e.tasks)})
	// finish replaces this result with the merged one.
	e.setResultLocked(index, &wire.Result{Code: wire.CodeUnavailable})
}

func newLookupTask(requestID []byte, firstHash, lastHash uint64) task {
	options := &wire.OperationOptions{HashRange: &wire.HashRange{First: firstHash, Last: lastHash}}
	return task{hash: firstHash, operation: &wire.Operation{Type: wire.OpLookup, RequestId: requestID, Options: options}}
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
		case match != nil:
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
