package runtimetuning

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestCollectionPausesTheProcessTwice(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	before := CountGCPauses()
	if count := CountGCPauses(); count != before {
		t.Errorf("pause_count=%d without a collection, expected %d", count, before)
	}
	runtime.GC()
	if count := CountGCPauses(); count < before+2 {
		t.Errorf("pause_count=%d after a collection, expected at least %d", count, before+2)
	}
}
