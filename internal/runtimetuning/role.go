package runtimetuning

import "runtime"

// TuneGateway configures a gateway's process.
func TuneGateway() { gatewayGCPolicy.apply() }

// TuneSidecar configures a sidecar's process.
func TuneSidecar() { sidecarGCPolicy.apply() }

// TuneStorage configures the process of a storage node whose caches and memtables take cacheBytes. It
// returns the number of CPUs that the process may use.
func TuneStorage(cacheBytes int64) (cpuCount int) {
	newStorageGCPolicy(cacheBytes).apply()
	return addSchedulerSlots()
}

// TuneGenerator configures a process that offers load.
func TuneGenerator() { newGeneratorGCPolicy(int64(runtime.GOMAXPROCS(0))).apply() }
