package httpapi

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestOutcomeIsChargedForItsDecodedResults(t *testing.T) {
	original := &wire.Result{Detail: &wire.ResultDetail{}}
	for range wire.MaxBatchOperations - 1 {
		original.Detail.Results = append(original.Detail.Results, &wire.Result{Version: 1})
	}
	outcome := &wire.RequestOutcome{Applied: true, Final: true, OperationType: wire.OpAtomicBatch, Result: original}
	for _, requestLine := range []string{"GET /v1/requests/n/id?partition_key=p", "POST /v1/requests/n/id/resolve?partition_key=p"} {
		synctest.Test(t, func(t *testing.T) {
			pools := quota.New(quota.GatewayLimits)
			f := startFixture(t, Options{Limiter: pools}, respondWith(&wire.Result{Detail: &wire.ResultDetail{Outcome: outcome}}))
			// The encoded size of the outcome would fit in the pool's reserve.
			for range 2 {
				other := quota.Charge{Pool: pools.Responses}
				other.Add(int(pools.Responses.Limit()) / 2)
			}
			requireProblem(t, f.sendRequest(requestLine, ""), http.StatusTooManyRequests, "overloaded", "response bodies")
		})
	}
}
