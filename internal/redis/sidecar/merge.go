package sidecar

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

var shedRefusal = wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "the cluster is shedding load, so the request was not sent")

// canMerge reports whether an HTTP request is one call on one key, with nothing that needs a frame of its own.
func (u *Upstream) canMerge(request *wire.Request) bool {
	return len(request.Operations) == 1 && request.Operations[0].HasSingleRow() && request.ActionId == 0 && request.Priority == 0 &&
		request.TraceParent == "" && (request.Tenant == "" || request.Tenant == u.tenant)
}

// executeMerged sends the request's call in one frame with concurrent ones. A gateway judges a frame as a whole, so the
// call is shed here, by its partition.
func (u *Upstream) executeMerged(request *wire.Request) *wire.Result {
	startedAt, operation := time.Now(), request.Operations[0]
	shedding := u.client.FindShedding(startedAt, operation.PartitionKey)
	info := admission.RequestInfo{Flow: admission.Flow{Partition: wire.HashKey(operation.PartitionKey)}, IsStandalone: true, ActionID: rand.Uint64()}
	if shedding.Refuses(startedAt, &info) {
		u.client.CountRefusedAction()
		return shedRefusal
	}
	decision := admission.Decision{ActionID: admission.MakeActionID(rand.Float64() * math.Exp(-float64(shedding.Level))), Level: shedding.Level}
	// The other calls of a frame can use up the size of its response.
	for timeout := request.Timeout(); timeout > 0; timeout = request.Timeout() - time.Since(startedAt) {
		result := u.client.WithNamespace(request.Namespace).ExecuteIndependent(request.Operations, timeout, decision, nil)[0]
		if result.Code != wire.CodeResponseFull {
			// A result refers to its whole frame, which the response's charge does not cover.
			return result.CloneVT()
		}
		decision.InProgress = true
	}
	return wire.NewUnanswered(operation, "the request was not answered")
}
