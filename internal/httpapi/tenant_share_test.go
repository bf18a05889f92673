package httpapi

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestUnfinishedBodiesOfOneTenantLeaveConnectionsToOthers(t *testing.T) {
	// The server reads the body of a rejected request too.
	for _, requestLine := range []string{putLine, "PUT /v1/unknown"} {
		synctest.Test(t, func(t *testing.T) {
			const maxConnections = 16
			f := startFixture(t, Options{MaxConnections: maxConnections}, nil)
			var uploads []*rawConnection
			for range maxConnections {
				uploads = append(uploads, f.dialServer())
				uploads[len(uploads)-1].writeText(formatHead(requestLine, 1, heavyHeader))
				synctest.Wait()
			}
			requireBody(t, f.sendRequest(putLine, "v", lightHeader), "")
			if requestLine == putLine {
				// The tenant keeps its share, and the slots beyond it that nobody has needed.
				for _, upload := range []*rawConnection{uploads[0], uploads[maxConnections*3/4-1], uploads[maxConnections-1]} {
					upload.writeText("v")
					requireBody(t, upload.readReply("PUT"), "")
				}
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestLongestBatchBodyLeavesMemoryToOtherTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{}, nil)
		const start = `{"namespace":"n","operations":[]`
		sent := start + strings.Repeat(" ", 2*unchargedBytes)
		batch := f.dialServer()
		batch.writeText(formatHead("POST /v1/batch", maxBatchBodyBytes, heavyHeader) + sent)
		synctest.Wait()
		requireBody(t, f.sendRequest(putLine, strings.Repeat("v", wire.MaxValueBytes), lightHeader), "")
		batch.writeText(strings.Repeat(" ", maxBatchBodyBytes-len(sent)-1) + "}")
		requireBody(t, batch.readReply("POST"), `{"results":[]}`)
	})
}
