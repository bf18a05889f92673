package sim_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestWriteOfLaterEntryVersionIsRefusedUntilUpgradeEnds(t *testing.T) {
	var nodes releases
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		program := rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, wire.RedisWrites|wire.RedisAddsData), bytes.Fields([]byte("rpush k v")))
		pushElement := func() *wire.Result {
			result, err := s.Execute(s.FindLeader(1), &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: []byte("k"), Value: program, RequestId: []byte("push")})
			s.requireNoError(err)
			return result
		}
		nodes.upgrade(s, "s0", "s1")
		if result := pushElement(); result.Code != wire.CodeUnavailable || !strings.Contains(result.Detail.Message, "requires entry_version=3") {
			t.Fatalf("result=%v, expected a refusal that names the entry version", result)
		}
		nodes.upgrade(s, "s2")
		s.WaitUntil(recoveryTimeout, func() error { return s.checkEntryVersion(wire.MaxEntryVersion) })
		if result := pushElement(); string(result.Value) != ":1\r\n" {
			t.Fatalf("result=%v, expected the length 1", result)
		}
		s.CompareChecksums()
		s.requireNoStoppedNode()
	}, func(name string, config *node.StorageConfig) {
		if _, isUpgraded := nodes.upgradedNames.Load(name); !isUpgraded {
			config.MaxEntryVersion = wire.EntryVersion2
		}
	})
}
