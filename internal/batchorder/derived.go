package batchorder

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxStagesWithoutDerivation is the longest schedule that sends every get. A derived get saves two
// stages, but it fails if its source does, as an increment of a value that is no integer would.
const maxStagesWithoutDerivation = 16

// findSources selects the derived gets: those whose key was last used by a write that determines its row.
func (s *Schedule) findSources() {
	s.sources = make([]int32, len(s.operations))
	// A mark is 1 + the index of the latest operation.
	s.keys.clearMarks()
	for index, operation := range s.operations {
		if operation.Type == wire.OpGet {
			// A read in between may return a row that another client wrote after the source.
			if latest := s.keys.findMarks(index); latest.write > latest.read && determinesRow(s.operations[latest.write-1]) {
				s.sources[index] = latest.write
				continue
			}
		}
		s.keys.addMarks(index, newMarks(operation, int32(index+1)))
	}
}

// determinesRow reports whether write is expected to succeed, and then tells what a get would return
// directly after it. A write with its caller's request ID may only repeat the result of an earlier call.
func determinesRow(write *wire.Operation) bool {
	options := write.Options
	return (write.Type == wire.OpPut || write.Type == wire.OpDelete || write.Type == wire.OpIncrement) &&
		len(write.RequestId) == 0 && options.GetExpiresAtMs() == 0 &&
		!options.HasCondition() && !options.HasMinimum() &&
		wire.ValidateOperation(write) == nil
}

func (s *Schedule) getSource(index int) (sourceIndex int, isDerived bool) {
	if s.sources == nil {
		return 0, false
	}
	return int(s.sources[index] - 1), s.sources[index] != 0
}

// deriveResult returns the result of the derived get at index.
func (s *Schedule) deriveResult(results []*wire.Result, index int) *wire.Result {
	source, _ := s.getSource(index)
	switch write, result := s.operations[source], results[source]; {
	case result.Code != wire.CodeOK:
		return newRefusal(source, result)
	case write.Type == wire.OpDelete:
		return &wire.Result{Code: wire.CodeNotFound}
	case write.Type == wire.OpIncrement:
		return &wire.Result{Value: bytes.Clone(result.Value), Version: result.Version, ExpiresAtMs: result.ExpiresAtMs}
	case s.SharesValues:
		return &wire.Result{Value: write.Value, Version: result.Version, ExpiresAtMs: result.ExpiresAtMs}
	default:
		return &wire.Result{Value: bytes.Clone(write.Value), Version: result.Version, ExpiresAtMs: result.ExpiresAtMs}
	}
}
