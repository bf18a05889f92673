package cli

import (
	"math/rand/v2"
	"os"
	"runtime"
	"time"
)

// forceCollections is an experiment. KVGATE_FORCED_GC=early collects before any goroutine must assist, and
// KVGATE_FORCED_GC=narrow also removes the spare scheduler slots meanwhile.
func forceCollections(cpuCount int) {
	for mode := os.Getenv("KVGATE_FORCED_GC"); mode != ""; {
		time.Sleep(2500*time.Millisecond + rand.N(time.Second))
		if mode == "narrow" {
			runtime.GOMAXPROCS(cpuCount)
		}
		runtime.GC()
		runtime.GOMAXPROCS(cpuCount + blockedThreadCount)
	}
}
