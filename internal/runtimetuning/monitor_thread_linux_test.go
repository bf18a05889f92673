//go:build cgo

package runtimetuning

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheMonitorThreadHasALargeTimerSlack(t *testing.T) {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	// These goroutines occupy every idle thread, and some new ones.
	slacksNs := make(chan int)
	for range 2 * len(threads) {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			slackNs, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
			slacksNs <- slackNs
			<-t.Context().Done()
		}()
		if slackNs := <-slacksNs; slackNs == 1_000_000 {
			t.Fatalf("a goroutine runs on a thread with timer_slack_ns=%d", slackNs)
		}
	}
	monitorCount := 0
	for _, thread := range threads {
		slackNs, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns")
		if errors.Is(err, fs.ErrPermission) {
			t.Skip("reading the slack of another thread needs CAP_SYS_NICE")
		}
		if string(slackNs) == "1000000\n" {
			monitorCount++
		}
	}
	if monitorCount != 1 {
		t.Errorf("%d threads have the monitor's timer slack, expected 1", monitorCount)
	}
}
