package rediscmd

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestConflictDoesNotLowerScriptClock(t *testing.T) {
	encodeTime := func(timeMs uint64) *wire.Result {
		content := binary.AppendUvarint(nil, timeMs)
		return &wire.Result{Value: fmt.Appendf(nil, "$%d\r\n%s\r\n", len(content), content)}
	}
	reads := NewReadSet([]byte("p"), func(*wire.Operation) *wire.Result { return encodeTime(5000) })
	draft := reads.StartDraft()
	_, _ = draft.GetTimeMs() // The fetch cannot fail.
	reads.Refresh(draft.BuildCommit(), encodeTime(4880))
	if timeMs, failure := reads.StartDraft().GetTimeMs(); timeMs != 5000 || failure != nil {
		t.Errorf("time_ms=%d, failure=%v, expected 5000", timeMs, failure)
	}
}
