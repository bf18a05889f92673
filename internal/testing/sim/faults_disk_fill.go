package sim

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/testing/diskfill"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// diskFillSeedStride makes one seed in this many fill its disks, which costs as much as its other faults.
	diskFillSeedStride = 8
	diskFillBytes      = 1 << 20
	// diskFillTimeout is the documented time from the last delete until puts resume.
	diskFillTimeout = 120 * time.Second
)

var diskFillKind = faultKind{name: "disk_full_then_deletes", inject: (*activeFault).fillDisksThenDelete}

// drawDiskFill starts late, because the fault keeps the others from stopping a node.
func (s *schedule) drawDiskFill(random *rand.Rand) {
	if random.IntN(diskFillSeedStride) == 0 {
		s.faults = append(s.faults, scheduledFault{
			kind: &diskFillKind, startAt: faultPhaseDuration - drawDuration(random, 0, faultPhaseDuration/2), seed: random.Uint64(),
		})
	}
}

// fillDisksThenDelete requires puts to resume while the disks keep their size.
func (f *activeFault) fillDisksThenDelete() {
	// A node that joined later would have an unlimited disk, and take the replicas of the full ones.
	if !f.acquireResources(resourceJoin) {
		return
	}
	defer f.releaseResources(resourceJoin)
	names := f.StorageNames()
	f.withNodes(names, func() {
		for _, name := range names {
			f.DiskFaults(name).SetFreeBytes(DiskReserveBytes + diskFillBytes)
			defer f.DiskFaults(name).SetFreeBytes(-1)
		}
		if _, err := diskfill.Run(f.t.Context(), diskfill.Options{
			Client: f.NewClient("filler"), Seed: f.seed, ValueBytes: 2 << 10, Timeout: diskFillTimeout,
			FetchStatus: func(context.Context) (*wire.ClusterStatus, error) { return f.GetStatus() },
		}); err != nil {
			f.t.Error(err)
		}
	})
}
