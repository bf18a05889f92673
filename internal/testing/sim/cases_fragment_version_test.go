package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestLargeWriteIsOneEntryUnderEntryVersion1(t *testing.T) {
	var nodes releases
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		// The reports lag, and must have the entries of the start.
		time.Sleep(time.Second)
		shardID := s.FindShard("p")
		leaderName := s.FindLeader(shardID)
		startIndex := s.GetReplicas(shardID)[leaderName].AppliedIndex
		result, err := s.Execute(leaderName, &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), Value: make([]byte, 100<<10)})
		if s.requireNoError(err); result.Code != wire.CodeOK {
			s.t.Fatalf("result=%v, expected success", result)
		}
		time.Sleep(time.Second)
		if entryCount := s.GetReplicas(shardID)[leaderName].AppliedIndex - startIndex; entryCount != 1 {
			s.t.Fatalf("entry_count=%d, expected 1", entryCount)
		}
	}, nodes.configure)
}
