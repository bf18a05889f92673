package node

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A leader that is cut off from its peers may lack acknowledged writes before it notices.
func TestOnlyAConfirmedLeaderOpensARange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startTestCluster(t)
		pool := transport.NewPool(transport.ChannelOptions{Network: network.Host("operator")})
		defer pool.Close()
		var opened *wire.OpenRangeResponse
		openRange := func(address string) bool {
			opened = &wire.OpenRangeResponse{}
			request := &wire.OpenRangeRequest{HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}}
			if err := pool.Get(address).Call(t.Context(), wire.Method_METHOD_OPEN_RANGE, request, opened); err != nil {
				t.Fatal(err)
			}
			return opened.Failure == nil
		}
		leaderIndex := -1
		waitUntil(t, "the shard has a leader", func() bool { leaderIndex = slices.IndexFunc(seeds, openRange); return leaderIndex >= 0 })
		read := &wire.ReadRangeRequest{SnapshotId: opened.SnapshotId, MaxBytes: 1}
		readRange := func() wire.Code {
			response := &wire.ReadRangeResponse{}
			if err := pool.Get(seeds[leaderIndex]).Call(t.Context(), wire.Method_METHOD_READ_RANGE, read, response); err != nil {
				t.Fatal(err)
			}
			return response.Failure.GetCode()
		}

		for _, address := range slices.Delete(slices.Clone(seeds), leaderIndex, leaderIndex+1) {
			network.Block(strings.TrimSuffix(seeds[leaderIndex], ":1"), strings.TrimSuffix(address, ":1"))
		}
		if openRange(seeds[leaderIndex]) {
			t.Fatal("a leader without a quorum opened a range")
		}
		if code := readRange(); code != wire.CodeOK {
			t.Fatalf("the earlier snapshot returned code=%s", code)
		}
		time.Sleep(time.Minute + time.Second)
		if code := readRange(); code != wire.CodeNotFound {
			t.Fatalf("the idle snapshot returned code=%s, expected it to be closed", code)
		}
	})
}

func TestStateIsReadableWhileBackupsHoldAllSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := transport.NewPool(transport.ChannelOptions{Network: startTestCluster(t).Host("operator")})
		defer pool.Close()
		openRange := func(address string, isStateOnly bool) *wire.OpenRangeResponse {
			opened := &wire.OpenRangeResponse{}
			request := &wire.OpenRangeRequest{HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}, StateOnly: isStateOnly}
			if err := pool.Get(address).Call(t.Context(), wire.Method_METHOD_OPEN_RANGE, request, opened); err != nil {
				t.Fatal(err)
			}
			return opened
		}
		leaderIndex := -1
		waitUntil(t, "the leader has no free snapshot", func() bool {
			leaderIndex = slices.IndexFunc(seeds, func(address string) bool {
				return openRange(address, false).Failure.GetCode() == wire.CodeOverloaded
			})
			return leaderIndex >= 0
		})
		for range 100 {
			if opened := openRange(seeds[leaderIndex], true); opened.State == nil || opened.SnapshotId != 0 {
				t.Fatalf("response=%v, expected a state and no snapshot", opened)
			}
		}
		// SetFeed waits for the shards' states as a switchover does, which has stopped the writes by then.
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		cluster, err := backup.Connect(ctx, pool, seeds, backup.Options{})
		if err == nil {
			err = cluster.SetFeed(ctx, "default", true)
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}
