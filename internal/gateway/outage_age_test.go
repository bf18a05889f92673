package gateway

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestRefusalHasAgeOfOutage(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.electLeader(1, 0, false)
		c.callGateway(newPut(1, "a")).requireCodes(t, wire.CodeUnavailable)
		time.Sleep(3 * time.Second)
		response := c.callGateway(newPut(1, "a"))
		if outageMs := response.ResultAt(0).GetDetail().GetOutageMs(); outageMs < 4000 || outageMs > 4200 {
			t.Errorf("outage_ms=%d, expected about 4000", outageMs)
		}
	})
}

func TestOutageEndsWhenItsLeaderAnnouncesTheShard(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		refuseAll := func(uint64, *wire.Operation) *wire.Result { return &wire.Result{Code: wire.CodeNotLeader} }
		c.setIntercept(refuseAll)
		c.callGateway(newPut(1, "a")).requireCodes(t, wire.CodeUnavailable)
		c.setIntercept(nil)
		advanceTime(2 * leadershipWait)

		c.setIntercept(refuseAll)
		pending := c.startCall(newRequest(newPut(1, "b")))
		advanceTime(300 * time.Millisecond)
		c.setIntercept(nil)
		(<-pending).requireCodes(t, wire.CodeOK)
	})
}
