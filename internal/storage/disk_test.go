package storage

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/health"
)

func TestDiskStaysFullOnlyWhileItIsLowAndBeingCompacted(t *testing.T) {
	for name, test := range map[string]struct {
		elapsed           time.Duration
		isCompacted       bool
		sampled, expected health.SpaceLevel
	}{
		"compactions continue":     {time.Second, false, health.SpaceLow, health.SpaceFull},
		"compactions have ended":   {time.Second, true, health.SpaceLow, health.SpaceLow},
		"the disk is enlarged":     {time.Second, false, health.SpaceAmple, health.SpaceAmple},
		"the extension has passed": {maxFullExtension, false, health.SpaceLow, health.SpaceLow},
		"the disk fills further":   {time.Second, false, health.SpaceCritical, health.SpaceCritical},
	} {
		var disk diskHealth
		disk.level.Store(uint32(disk.extendFullLevel(time.Hour, health.SpaceLow, health.SpaceFull)))
		disk.isCompacted.Store(test.isCompacted)
		if level := disk.extendFullLevel(time.Hour+test.elapsed, test.sampled, test.sampled); level != test.expected {
			t.Errorf("%s: level=%d, expected %d", name, level, test.expected)
		}
	}
}
