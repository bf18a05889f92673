package resp

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestCursorAtShardBoundaryIsValidOnAnotherSidecar(t *testing.T) {
	var issuer, other cursorTable
	boundary := binary.BigEndian.AppendUint64(nil, 0x5555555555555556)
	decode := func(table *cursorTable, cursor int64) []byte {
		return table.decodeKeyCursor(strconv.AppendInt(nil, cursor, 10))
	}
	rounded := decode(&other, issuer.encodeKeyCursor(encodeHashPosition(0), boundary))
	if expected := binary.BigEndian.AppendUint64(nil, 0x5555555555555000); !bytes.Equal(rounded, expected) {
		t.Fatalf("position=%x, expected %x", rounded, expected)
	}
	if position := decode(&issuer, issuer.encodeKeyCursor(rounded, boundary)); !bytes.Equal(position, boundary) {
		t.Errorf("position=%x after a call from %x, expected it to advance to %x", position, rounded, boundary)
	}
}

// newSparseFixture answers every listing with an empty page after delay, and never reaches the end.
func newSparseFixture(t *testing.T, timeout, delay time.Duration) (f *fixture, pageCount *atomic.Int64) {
	f, pageCount = newFixture(t, Options{Timeout: timeout}), &atomic.Int64{}
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		time.Sleep(delay)
		return &wire.Result{Detail: &wire.ResultDetail{ResumeAfter: encodeHashPosition(pageCount.Add(1))}}
	})
	return f, pageCount
}

func TestScanReturnsWithinPartOfTimeout(t *testing.T) {
	const delay = 20 * time.Millisecond
	f, pageCount := newSparseFixture(t, scanTimeDivisor*delay, delay)
	if f.dial().exchange("SCAN 0", "*2", "$", "", "*0"); pageCount.Load() != 1 {
		t.Errorf("page_count=%d at %s each, expected 1", pageCount.Load(), delay)
	}
}

func TestKeysFailsAfterTimeoutAmongOtherNamespaces(t *testing.T) {
	f, pageCount := newSparseFixture(t, minKeysPages*time.Millisecond, time.Millisecond)
	if f.dial().exchange("KEYS *", "-ERR KEYS has not passed"); pageCount.Load() != minKeysPages {
		t.Errorf("page_count=%d, expected %d", pageCount.Load(), minKeysPages)
	}
}
