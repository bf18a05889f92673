package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/sim"
)

func TestTruncatedTableQuarantinesAndRebuildsNode(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(30, 16<<10, 5*time.Millisecond)
		time.Sleep(time.Second)
		nodeID := s.requireReport("s0").Node.Id
		s.Crash("s0")
		for _, path := range slices.DeleteFunc(s.Disk("s0").ListFiles(pebbleDirectory), func(path string) bool { return !strings.HasSuffix(path, ".sst") }) {
			file, err := s.Disk("s0").Create(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := file.Write([]byte{0}); err != nil || file.Close() != nil {
				t.Fatalf("truncate path=%s: %v", path, err)
			}
		}
		s.Restart("s0")
		s.waitForRejoin("s0", nodeID)
		s.forEachLeader(s.verifyValues)
	})
}
