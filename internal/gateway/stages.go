package gateway

import (
	"context"
	"time"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxExecuteResponseBytes is the size at which Execute stops re-sending skipped reads.
const maxExecuteResponseBytes = 32 << 20

// Execute serves request for a caller in this process and gives every write without a request ID a
// native one, in place. Operations on one key take effect in request order. It returns by the earlier
// of the request's timeout and the end of ctx.
// Unlike METHOD_EXECUTE it never answers CODE_RESPONSE_FULL: it reads up to 32 MiB, and answers the
// remaining reads CODE_TOO_LARGE. The caller accounts for the memory of the response, and of a request
// above quota.MaxSmallBytes. Results may alias the request's values, and scan pages have their items encoded.
func (g *Gateway) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	response := g.executeStages(ctx, request)
	if !request.ActionInProgress {
		g.countFirstRequest(request.Tenant, response)
	}
	return response
}

func (g *Gateway) executeStages(ctx context.Context, request *wire.Request) *wire.Response {
	receivedAt := wire.GetReceivedAt(ctx)
	deadline := receivedAt.Add(request.Timeout())
	if ctxDeadline, ok := ctx.Deadline(); ok && ctxDeadline.Before(deadline) {
		deadline = ctxDeadline
	}
	charge := &quota.Charge{Pool: g.limiter.Responses, Tenant: &g.limiter.GetTenant(request.Tenant).Responses, IsInProgress: request.ActionInProgress}
	defer charge.Release()
	schedule := batchorder.Plan(request.Operations)
	if schedule == nil || wire.ValidateRequest(request) != nil {
		return g.executeStage(ctx, request, receivedAt, deadline, maxExecuteResponseBytes, charge)
	}
	if failure := schedule.CheckStageCount(deadline.Sub(receivedAt)); failure != nil {
		return &wire.Response{Failure: failure}
	}
	schedule.SharesValues = true
	response, isFirst := &wire.Response{Results: make([]*wire.Result, len(request.Operations))}, true
	schedule.Run(response.Results, maxExecuteResponseBytes, func(indexes []int, maxResultBytes int) {
		answer := response
		if response.Failure == nil {
			stage := newPartialRequest(request, indexes, int(request.MaxResponseBytes))
			stage.ActionInProgress = request.ActionInProgress || !isFirst
			answer = g.executeStage(ctx, stage, receivedAt, deadline, maxResultBytes, charge)
			request.ActionId, receivedAt = stage.ActionId, time.Now()
		}
		if isFirst {
			// The failure of the whole first stage is that of the batch, since nothing has executed.
			response.Failure, response.Load, isFirst = answer.Failure, answer.Load, false
		}
		for position, index := range indexes {
			response.Results[index] = answer.ResultAt(position)
		}
	})
	if response.Failure != nil {
		response.Results = nil
	}
	return response
}

// executeStage executes request, and then its skipped reads until the results have maxResultBytes.
func (g *Gateway) executeStage(ctx context.Context, request *wire.Request, receivedAt, deadline time.Time, maxResultBytes int, charge *quota.Charge) *wire.Response {
	response := g.executeOnce(ctx, request, receivedAt, deadline, charge)
	for {
		skipped, responseBytes := findSkippedReads(response.Results)
		if len(skipped) == 0 {
			return response
		}
		remainder := &wire.Response{}
		if responseBytes < maxResultBytes {
			remainder = g.executeOnce(ctx, newPartialRequest(request, skipped, maxResultBytes-responseBytes), time.Now(), deadline, charge)
		} else {
			remainder.Failure = batchorder.NewResultLimitFailure(maxExecuteResponseBytes)
		}
		for remainderIndex, index := range skipped {
			response.Results[index] = remainder.ResultAt(remainderIndex)
		}
	}
}

func findSkippedReads(results []*wire.Result) (indexes []int, responseBytes int) {
	for index, result := range results {
		responseBytes += result.MeasureMemory()
		if result.Code == wire.CodeResponseFull {
			indexes = append(indexes, index)
		}
	}
	return indexes, responseBytes
}

// newPartialRequest returns the operations of request at indexes, as a request of an action in progress.
func newPartialRequest(request *wire.Request, indexes []int, budgetBytes int) *wire.Request {
	partial := &wire.Request{
		CredentialId:     request.CredentialId,
		Namespace:        request.Namespace,
		Tenant:           request.Tenant,
		ActionId:         request.ActionId,
		Priority:         request.Priority,
		ActionInProgress: true,
		IsStandalone:     request.IsStandalone,
		ActionOrigin:     request.ActionOrigin,
		ActionPartition:  request.ActionPartition,
		ShedLevel:        request.ShedLevel,
		TraceParent:      request.TraceParent,
		MaxResponseBytes: uint32(budgetBytes),
	}
	for _, index := range indexes {
		partial.Operations = append(partial.Operations, request.Operations[index])
	}
	return partial
}
