package runtimetuning

import _ "unsafe" // For go:linkname.

// writeBarrier is enabled while the collector marks. No public API reports that phase, and the runtime
// keeps this variable's name and type for the packages that link to it (go.dev/issue/67401).
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	isEnabled bool
	_         [3]byte
	_         uint64
}

// IsGCMarking reports whether a garbage collection is in its mark phase. The result may be outdated.
func IsGCMarking() bool { return writeBarrier.isEnabled }
