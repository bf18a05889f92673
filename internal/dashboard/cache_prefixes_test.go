package dashboard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/telemetry"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestOnlySharedReadMostlyPrefixesAreSuggested(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	sharedKeys := rand.NewZipf(random, 1.01, 1, 10_000)
	newOperation := func(operationType wire.OperationType, format string, arguments ...any) *wire.Operation {
		return &wire.Operation{Type: operationType, PartitionKey: fmt.Appendf(nil, format, arguments...)}
	}
	newRequest := func() *wire.Request {
		request := &wire.Request{Namespace: "chat", Operations: []*wire.Operation{
			newOperation(wire.OpGet, "flags"), newOperation(wire.OpGet, "flags"), newOperation(wire.OpGet, "flags"),
			newOperation(wire.OpGet, "model:%d:name", sharedKeys.Uint64()), newOperation(wire.OpGet, "declared:1"),
			newOperation(wire.OpGet, "counter:1"), newOperation(wire.OpIncrement, "counter:1"), newOperation(wire.OpScan, "list:1"),
			newOperation(wire.OpGet, "token:1"), newOperation(wire.OpPut, "token:1"),
			newOperation(wire.OpGet, "settings:%d", random.IntN(200)),
		}}
		request.Operations[9].Options = &wire.OperationOptions{TtlMs: 1}
		request.Operations[10].SortKey = fmt.Append(nil, random.IntN(200))
		return request
	}
	var recent recentTraffic
	recorders, now := make([]telemetry.Recorder, 4), time.Unix(1, 0)
	for range recentRoundCount + 1 {
		now = now.Add(time.Second)
		var reports []*wire.Telemetry
		for index := range recorders {
			recorder := &recorders[index]
			recorder.FindNamespace = func(string) *wire.Namespace { return &wire.Namespace{CachedPrefixes: []string{"declared"}} }
			reports = append(reports, recorder.Report(now, 0, telemetry.MaxSampleCount))
			for range 100 {
				recorder.RecordArrival(now, newRequest(), 11, 0)
			}
		}
		recent.addRound(reports)
	}
	var prefixes []string
	for _, suggested := range recent.suggestPrefixes() {
		prefixes = append(prefixes, suggested.Prefix)
	}
	if expected := []string{"flags", "model:"}; !slices.Equal(prefixes, expected) {
		t.Errorf("prefixes=%q, expected %q", prefixes, expected)
	}
}
