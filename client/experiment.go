package client

import (
	"cmp"
	"os"
	"strings"
	"time"
)

func hasSwitch(name string) bool { return strings.Contains(os.Getenv("X"), name) }
func getDuration(name string, fallback time.Duration) time.Duration {
	value, _ := time.ParseDuration(os.Getenv(name))
	return cmp.Or(value, fallback)
}

var (
	xNoWave  = hasSwitch("nowave")
	xNoChain = hasSwitch("nochain")
	xNoPool  = hasSwitch("nopool")
	xOSYield = hasSwitch("osyield")
	xSleep   = hasSwitch("sleep")
	xNoFirst = hasSwitch("nofirst")
	xMixed   = hasSwitch("mixed")
	xLog     = hasSwitch("log")
	xHalf    = hasSwitch("half")
	xAll     = hasSwitch("all")
	xNear    = hasSwitch("near")
	xSeq     = getDuration("XSEQ", maxSequentialWakeTime)
)
