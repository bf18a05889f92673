package resp

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestKeysLimitCountsKeysWhateverTheirSize(t *testing.T) {
	const stepsPerPage = 4096
	for _, test := range []struct {
		pageCount, keysPerPage int
		expected               string
	}{{1000, 4, "*0"}, {1000, 1000, "*0"}, {1001, 1000, "-ERR KEYS exceeds the limit"}} {
		f, pageCount := newFixture(t, Options{}), 0
		items := slices.Repeat([]*wire.Item{{SortKey: []byte("key")}}, test.keysPerPage)
		f.executor.setIntercept(func(*wire.Operation) *wire.Result {
			page := &wire.ResultDetail{Items: items}
			if pageCount++; pageCount < test.pageCount {
				page.ResumeAfter = encodeHashPosition(int64(pageCount))
			}
			return &wire.Result{Version: stepsPerPage, Detail: page}
		})
		f.dial().exchange("KEYS none", test.expected)
	}
}
