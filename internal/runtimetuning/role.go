package runtimetuning

import (
	"runtime"

	"github.com/kiwave/kvgate/internal/background"
)

// TuneGateway configures a gateway's process.
func TuneGateway() {
	go growDescriptorTable()
	gatewayGCPolicy.apply()
}

// AddGatewayCache raises the memory limit of TuneGateway by the current size of the gateway's cache.
func AddGatewayCache(getCacheBytes func() int64) {
	if gatewayGCPolicy.setsMemoryLimit() {
		go gatewayGCPolicy.followCacheSize(getCacheBytes)
	}
}

// TuneSidecar configures a sidecar's process.
func TuneSidecar() {
	go growDescriptorTable()
	sidecarGCPolicy.apply()
}

// TuneStorage configures the process of a storage node whose caches and memtables take cacheBytes. It
// returns the number of CPUs that the process may use.
func TuneStorage(cacheBytes int64) (cpuCount int) {
	go growDescriptorTable()
	newStorageGCPolicy(cacheBytes).apply()
	background.YieldToCollections()
	return addSchedulerSlots()
}

// TuneGenerator configures a process that offers load.
func TuneGenerator() { newGeneratorGCPolicy(int64(runtime.GOMAXPROCS(0))).apply() }
