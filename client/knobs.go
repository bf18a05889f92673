package client

import (
	"os"
	"strconv"
	"time"
)

func readKnob(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

var (
	quietTime   = time.Duration(readKnob("QUIET", 20)) * time.Microsecond
	knobAll     = readKnob("ALL", 0)
	knobWrites  = readKnob("WRITES", 1)
	knobWindow  = readKnob("WINDOW", 1)
	knobMiss    = readKnob("MISS", 16)
	knobHold    = readKnob("HOLD", 2)
	knobFloor   = time.Duration(readKnob("FLOOR", 1000)) * time.Microsecond
	knobMerge   = readKnob("MERGE", 0)
	knobAdapter = readKnob("ADAPTER", 4)
)
