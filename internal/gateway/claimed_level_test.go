package gateway

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestClaimedLevelIsLimitedToWhatTheFlowWasGiven(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		requireForwardedLevel := func(tenant string, claimedLevel, minLevel, maxLevel float32) {
			t.Helper()
			<-c.startCall(&wire.Request{
				Namespace: "default", Tenant: tenant, ActionId: 1, ActionInProgress: true, ActionOrigin: admission.HashTenant(tenant),
				ShedLevel: claimedLevel, Operations: []*wire.Operation{newGet(1)},
			})
			frames := c.getFrames(1)
			if level := frames[len(frames)-1].ShedLevel; level < minLevel || level > maxLevel {
				t.Errorf("tenant=%s claimed level=%v and storage received %v, expected %v to %v", tenant, claimedLevel, level, minLevel, maxLevel)
			}
		}
		requireForwardedLevel("bulk", 8, 0, 0)
		c.update(func() { c.loads = map[uint64]*wire.Load{1: newRefusingLoad(t, "bulk")} })
		requireForwardedLevel("bulk", 0, 0, 0)
		requireForwardedLevel("bulk", 8, 6, 7)
		requireForwardedLevel("other", 8, 0, 0)

		c.update(func() { c.loads = nil })
		advanceTime(1500 * time.Millisecond)
		requireForwardedLevel("bulk", 5, 5, 5) // The action started during the overload.
		advanceTime(5 * time.Second)
		requireForwardedLevel("bulk", 5, 0, 0)
	})
}

func TestPublicTokenIDIsNoActionOrigin(t *testing.T) {
	token := &wire.Token{Tenant: "first", Hash: []byte("publicID and 24 secret bytes....")}
	table := newOriginTable([]*wire.Token{token})
	if tenant := table.findTenant(binary.LittleEndian.Uint64(token.Hash)); tenant != 0 {
		t.Errorf("the token's ID refers to tenant=%x, expected none", tenant)
	}
}
