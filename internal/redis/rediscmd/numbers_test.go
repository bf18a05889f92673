package rediscmd

import (
	"runtime"
	"testing"
)

func TestTinyFloatIsNotFormatted(t *testing.T) {
	const expected = "$1 0 $1 0 $19 0.00000000000000001"
	if replies := runCommands(t, mapRows{}, "incrbyfloat k -1e-4940;incrbyfloat k 4e-18;incrbyfloat k 6e-18"); replies != expected {
		t.Fatalf("replies=%q, expected %q", replies, expected)
	}
	measureAllocations := func(command string) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range 100 {
			runCommands(t, mapRows{}, command)
		}
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / 100
	}
	// The exact decimal form has over 11,000 digits.
	if tinyBytes, plainBytes := measureAllocations("incrbyfloat k 1e-4940"), measureAllocations("incrbyfloat k 1e-4"); tinyBytes > plainBytes+10_000 {
		t.Fatalf("allocated_bytes=%d for a tiny increment, and %d for another", tinyBytes, plainBytes)
	}
}
