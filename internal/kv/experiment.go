package kv

import (
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sys/unix"
)

func applyExperiments(options *pebble.Options) {
	if os.Getenv("UNCOMPRESSED_LEVEL_0") != "" {
		options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		options.Levels[0].BlockSize = 16 << 10
	}
	if os.Getenv("VALUE_SEPARATION") != "" {
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 10, RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.3}
		}
	}
}

func lowerPriority() {
	mode := os.Getenv("BG")
	if mode == "" {
		return
	}
	runtime.LockOSThread()
	attr := &unix.SchedAttr{Size: unix.SizeofSchedAttr}
	if mode == "idle" {
		attr.Policy = unix.SCHED_IDLE
	} else {
		n, _ := strconv.Atoi(mode)
		attr.Policy, attr.Nice, attr.Runtime = unix.SCHED_BATCH, int32(n), 0
	}
	if err := unix.SchedSetAttr(0, attr, 0); err != nil {
		panic(err)
	}
}
