package sim_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestScriptReplyLeavesRaftLogWithItsRecord(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		commit := &rediscmd.Commit{
			Commands: rediscmd.AppendCommand(nil, [][]byte{[]byte("incr"), []byte("p")}), Flags: wire.RedisWrites | wire.RedisAddsData,
			Replies: rediscmd.AppendBulk(nil, []byte("the script's reply")),
		}
		script := &wire.Operation{
			Type: wire.OpRedisWrite, PartitionKey: []byte("p"), RequestId: []byte("order-1"),
			Value: commit.AppendCommands(rediscmd.AppendProgramHeader(nil, commit.GetFlags())),
		}
		if result, err := s.Execute("s0", script); err != nil || !bytes.Equal(result.Value, commit.Replies) {
			t.Fatalf("result=%v, error=%v, expected replies=%q", result, err, commit.Replies)
		}
		time.Sleep(time.Minute)
		for _, name := range s.StorageNames() {
			s.SetClockOffset(name, 26*time.Hour)
		}
		time.Sleep(2 * time.Minute)
		s.Crash("s0")
		disk := s.Disk("s0")
		for _, path := range disk.ListFiles(sim.DataDirectory + "/node/log") {
			if content, err := disk.UnsafeGetFileDataBuffer(path); err != nil || bytes.Contains(content, commit.Replies) {
				t.Errorf("path=%s has the expired reply, or error=%v", path, err)
			}
		}
		s.Restart("s0")
		s.TransferLeadership(1, "s0")
		if result, err := s.Execute("s0", script); err != nil || result.Code != wire.CodeResultExpired {
			t.Errorf("the retry has result=%v, error=%v, expected code=%v", result, err, wire.CodeResultExpired)
		}
	}, disableController)
}
