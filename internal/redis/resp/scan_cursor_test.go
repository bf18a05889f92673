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

func TestLateScanReturnsCursorThatAnotherSidecarAccepts(t *testing.T) {
	const delay, cursor = 20 * time.Millisecond, 0x5555555555555
	start, next := encodeHashPosition(cursor), encodeHashPosition(cursor+1)
	boundary := binary.BigEndian.AppendUint64(nil, 0x5555555555555556)
	for _, test := range []struct {
		name   string
		cursor int64
		// pageEnds has the ResumeAfter of each page that the call must read.
		pageEnds [][]byte
		expected []byte
	}{
		{"busy shard", cursor, [][]byte{start}, start},
		{"busy shard at cursor 0", 0, [][]byte{encodeHashPosition(0)}, encodeHashPosition(0)},
		{"shard boundary", cursor, [][]byte{boundary, next}, next},
		{"busy shard after a boundary", cursor, [][]byte{boundary, boundary}, start},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, Options{Timeout: scanTimeDivisor * delay})
			var pageCount atomic.Int64
			f.executor.setIntercept(func(*wire.Operation) *wire.Result {
				time.Sleep(delay)
				index := min(int(pageCount.Add(1)), len(test.pageEnds)) - 1
				return &wire.Result{Detail: &wire.ResultDetail{ResumeAfter: test.pageEnds[index]}}
			})
			reply := f.dial().exchange("SCAN "+strconv.FormatInt(test.cursor, 10), "*2", "$", "", "*0")[2]
			var other cursorTable
			if position := other.decodeKeyCursor([]byte(reply)); reply == "0" || !bytes.Equal(position, test.expected) {
				t.Errorf("cursor=%s has position=%x on another sidecar, expected a nonzero cursor with %x", reply, position, test.expected)
			}
			if int(pageCount.Load()) != len(test.pageEnds) {
				t.Errorf("page_count=%d, expected %d", pageCount.Load(), len(test.pageEnds))
			}
		})
	}
}
