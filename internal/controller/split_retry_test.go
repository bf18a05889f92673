package controller

import (
	"errors"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestSplitWaitsForAShardThatIsChanging(t *testing.T) {
	for changeDuration, expectedCode := range map[time.Duration]wire.Code{time.Second: wire.CodeOK, time.Minute: wire.CodeConditionFailed} {
		runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
			c.bootstrapCluster()
			changingUntil := time.Now().Add(changeDuration)
			c.runLocked(func() {
				c.answerSplit = func() *wire.AdminResponse {
					if time.Now().Before(changingUntil) {
						return wire.NewAdminFailure(wire.CodeNotLeader, "the shard is changing")
					}
					return &wire.AdminResponse{}
				}
			})
			_, err := adminclient.SplitShard(t.Context(), c.pool, c.listAddresses(), 1, 0)
			code := wire.CodeOK
			if rejection, isRejected := errors.AsType[*wire.RequestError](err); isRejected {
				code, err = rejection.Code, nil
			}
			requireNoError(t, err)
			requireEqual(t, "code", code, expectedCode)
		})
	}
}
