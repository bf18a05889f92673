// Package xs has the switches of an experiment. All processes derive them from the wall clock.
package xs

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"
)

func parse(name string) uint64 { value, _ := strconv.ParseUint(os.Getenv(name), 0, 64); return value }

var varied, fixed = parse("XVARY"), parse("XON")

// On reports whether the switch is on in the current phase of 250 ms.
func On(bit uint) bool {
	if varied>>bit&1 == 0 {
		return fixed>>bit&1 == 1
	}
	hash := uint64(time.Now().UnixMilli()/250) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0xbf58476d1ce4e5b9
	return (hash^hash>>29)>>(20+bit)&1 == 1
}

var (
	mutex sync.Mutex
	lines []byte
)

// Record notes an action.
func Record(startedAt time.Time, latency time.Duration, callCount int) {
	mutex.Lock()
	lines = fmt.Appendf(lines, "%d %d %d\n", startedAt.UnixMicro(), latency.Microseconds(), callCount)
	mutex.Unlock()
}

// Dump writes the actions.
func Dump() { _ = os.WriteFile(os.Getenv("XLOG"), lines, 0o644) }

// YieldBit is the switch of this role's yields.
var YieldBit uint = 3

func init() {
	if len(os.Args) < 2 {
		return
	}
	bit, slots := uint(10), 10
	switch os.Args[1] {
	case "storage":
		bit, slots = 11, runtime.GOMAXPROCS(0)*7/10
	case "gateway":
		YieldBit, bit, slots = 4, 12, 3
	}
	if varied>>bit&1 == 1 {
		go func() {
			time.Sleep(2 * time.Second)
			for usual := runtime.GOMAXPROCS(0); ; {
				time.Sleep(time.Duration(250-time.Now().UnixMilli()%250) * time.Millisecond)
				if On(bit) {
					runtime.GOMAXPROCS(slots)
				} else {
					runtime.GOMAXPROCS(usual)
				}
			}
		}()
	}
}
