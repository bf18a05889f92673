package controller

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestOneWrongClockDropsNoAccessEntry(t *testing.T) {
	// The serving node's own clock shows that the entries have expired long ago.
	for _, test := range []struct {
		name          string
		getClocksMs   func(earlyMs, lateMs int64) [3]int64
		expectedCount int
	}{
		{"one fast clock", func(earlyMs, lateMs int64) [3]int64 { return [3]int64{lateMs, earlyMs, earlyMs} }, 1},
		{"peers of an earlier release", func(_, lateMs int64) [3]int64 { return [3]int64{lateMs, 0, 0} }, 1},
		{"one slow clock", func(earlyMs, lateMs int64) [3]int64 { return [3]int64{lateMs, earlyMs, lateMs} }, 0},
	} {
		runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
			c.bootstrapCluster()
			const day = 24 * time.Hour
			expiresMs, clocksMs := time.Now().Add(-10*day).UnixMilli(), test.getClocksMs(time.Now().Add(-40*day).UnixMilli(), time.Now().UnixMilli())
			c.runLocked(func() {
				c.modifyReport = func(report *wire.NodeReport) { report.TimeMs = clocksMs[report.Node.Id-c.nodes[0].node.Id] }
			})
			access := c.commitRequest(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ChangeAccess{ChangeAccess: &wire.AccessPolicy{
				Tokens:              []*wire.Token{{Hash: make([]byte, sha256.Size), Tenant: "chat", Namespaces: []string{"default"}, ExpiresUnixMs: expiresMs}},
				RevokedCertificates: []*wire.RevokedCertificate{{Serial: "1", ExpiresUnixMs: expiresMs}},
			}}}).GetConfig().GetAccess()
			requireEqual(t, test.name+": token count", len(access.GetTokens()), test.expectedCount)
			requireEqual(t, test.name+": revocation count", len(access.GetRevokedCertificates()), test.expectedCount)
		})
	}
}
