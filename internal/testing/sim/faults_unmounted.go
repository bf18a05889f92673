package sim

import (
	"math/rand/v2"
	"time"
)

// unmountedVolumesSeedStride makes one seed in this many start nodes on empty directories.
const unmountedVolumesSeedStride = 4

var unmountedVolumesKind = faultKind{name: "unmounted_volumes", inject: (*activeFault).startWithoutVolumes}

func (s *schedule) drawUnmountedVolumes(random *rand.Rand) {
	if random.IntN(unmountedVolumesSeedStride) == 0 {
		s.faults = append(s.faults, scheduledFault{
			kind: &unmountedVolumesKind, startAt: drawDuration(random, time.Second, faultPhaseDuration),
			duration: drawDuration(random, 200*time.Millisecond, 6*time.Second), seed: random.Uint64(),
		})
	}
}

// startWithoutVolumes runs two voters of a shard on empty directories, and then on their own again. The shard needs
// one of them, so the cluster must give the empty directories no replica, and retire neither identity.
func (f *activeFault) startWithoutVolumes() {
	resources := []string{resourceJoin, resourceSyncedData}
	for index := range maxStorageCount {
		resources = append(resources, formatStorageName(index))
	}
	if !f.acquireResources(resources...) {
		return
	}
	defer f.releaseResources(resources...)
	leader, followers, found := f.drawVoters()
	if !found {
		return
	}
	names := []string{leader, followers[0]}
	f.recordStart(names)
	f.CutPower(names...)
	volumes := []*DiskImage{f.Disk(names[0]), f.Disk(names[1])}
	for _, name := range names {
		f.RestartWithEmptyDisk(name)
	}
	time.Sleep(f.duration)
	f.Crash(names...)
	for index, name := range names {
		f.RestartWithDisk(name, volumes[index])
	}
}
