package scenario

import (
	"strings"
	"testing"
	"time"
)

// The values are those of docs/guarantees.md. A shorter hold would miss late peaks of p99, and a shorter run would
// report a recovery within the bound as a miss.
func TestBurstScenariosCheckTheWholeRecoveryBound(t *testing.T) {
	const maxRecoveryTime, minHold, maxP99Ratio = 30 * time.Second, 30 * time.Second, 1.5
	for _, name := range Catalog.ListNames() {
		spec := loadValidSpec(t, name)
		if isControlArm := strings.HasSuffix(name, "-lifo"); spec.Kind != "burst" || isControlArm {
			continue
		}
		if bound := spec.Burst.Targets["recovery_seconds"].Max; bound == nil || *bound > maxRecoveryTime.Seconds() {
			t.Errorf("%s does not limit recovery_seconds to %s", name, maxRecoveryTime)
		}
		recovery := spec.Burst.Recovery
		if recovery.Hold < minHold || recovery.MaxP99Ratio > maxP99Ratio || spec.Duration < maxRecoveryTime+recovery.Hold {
			t.Errorf("%s has hold=%s, max_p99_ratio=%v and duration=%s, expected at least %s, at most %v and at least %s",
				name, recovery.Hold, recovery.MaxP99Ratio, spec.Duration, minHold, maxP99Ratio, maxRecoveryTime+recovery.Hold)
		}
	}
}
