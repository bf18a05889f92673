// Package xs has the switches of an experiment. All processes derive them from the wall clock.
package xs

import (
	"fmt"
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"
	"unsafe"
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

// LoopCap bounds the busy loops.
var LoopCap = 2

func init() {
	slots := 6
	if len(os.Args) > 1 && os.Args[1] == "storage" {
		LoopCap, slots = 3, 8
	} else if len(os.Args) > 1 && os.Args[1] == "gateway" {
		slots = 3
	}
	if varied>>5&1 == 1 {
		go func() {
			time.Sleep(2 * time.Second)
			for usual := runtime.GOMAXPROCS(0); ; {
				time.Sleep(time.Duration(250-time.Now().UnixMilli()%250) * time.Millisecond)
				if On(5) {
					runtime.GOMAXPROCS(slots)
				} else {
					runtime.GOMAXPROCS(usual)
				}
			}
		}()
	}
}

// SetSlice sets the kernel's time slice of the calling thread.
func SetSlice(ns uint64) {
	attr := unix.SchedAttr{Size: unix.SizeofSchedAttr, Runtime: ns}
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(&attr)), 0)
}

// ResetSlice restores the default.
func ResetSlice(thread int) {
	attr := unix.SchedAttr{Size: unix.SizeofSchedAttr}
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETATTR, uintptr(thread), uintptr(unsafe.Pointer(&attr)), 0)
}
