package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// TestReadsOfOneKeyInBatchNeverGoBackwards reads a changing counter twice in each batch, with something that
// makes one of the reads execute later than the other.
func TestReadsOfOneKeyInBatchNeverGoBackwards(t *testing.T) {
	newOperation := func(operationType wire.OperationType, sortKey string) *wire.Operation {
		return &wire.Operation{Type: operationType, PartitionKey: []byte("partition"), SortKey: []byte(sortKey)}
	}
	for name, test := range map[string]struct {
		hasExpiringRows bool
		// writtenKey, unless empty, is put at the start of the batch.
		writtenKey, scanPrefix string
	}{
		"scan meets an expired row":   {hasExpiringRows: true},
		"scan follows a write":        {writtenKey: "other"},
		"scan shares a write's entry": {writtenKey: "other", scanPrefix: "counter"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				stop := s.startLoop(time.Millisecond, func() {
					request := &wire.Request{Operations: []*wire.Operation{newOperation(wire.OpIncrement, "counter")}}
					if request.Operations[0].Options = (&wire.OperationOptions{Delta: 1}); test.hasExpiringRows {
						expiring := newOperation(wire.OpPut, "expiring")
						expiring.Options = &wire.OperationOptions{TtlMs: 1}
						request.Operations = append(request.Operations, expiring)
					}
					s.kv.Execute(t.Context(), request)
				})
				defer stop()
				time.Sleep(100 * time.Millisecond)
				for executorName, execute := range s.listBatchExecutors() {
					for range 100 {
						request := &wire.Request{Namespace: "default"}
						if test.writtenKey != "" {
							request.Operations = append(request.Operations, newOperation(wire.OpPut, test.writtenKey))
						}
						scanIndex := len(request.Operations)
						request.Operations = append(request.Operations, newOperation(wire.OpScan, test.scanPrefix), newOperation(wire.OpGet, "counter"))
						response := execute(t.Context(), request)
						items, get := response.ResultAt(scanIndex).GetDetail().GetItems(), response.ResultAt(scanIndex+1)
						if len(items) == 0 || get.Version < items[0].Version {
							t.Fatalf("%s: the scan returned %v and the get after it %v", executorName, items, get)
						}
						time.Sleep(300 * time.Microsecond)
					}
				}
			})
		})
	}
}
