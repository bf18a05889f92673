package resp

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestWatchIsRenewedUntilItEnds(t *testing.T) {
	for _, ending := range []string{"unwatch\r\n", "multi\r\ndiscard\r\n", "reset\r\n", "quit\r\n"} {
		synctest.Test(t, func(t *testing.T) {
			var watchCount atomic.Int64
			executor := &storeExecutor{intercept: func(operation *wire.Operation) *wire.Result {
				watchCount.Add(int64(bytes.Count(operation.Value, []byte(rediscmd.WatchCommand))))
				return &wire.Result{Value: rediscmd.AppendBulk(nil, []byte("stamp"))}
			}}
			server := NewServer(executor, Options{RequestPool: quota.NewPool(1 << 20), ResponsePool: quota.NewPool(1 << 20)})
			defer server.Close()
			client, connection := net.Pipe()
			server.startSession(connection)
			go func() { _, _ = io.Copy(io.Discard, client) }()
			for _, commands := range []string{"watch k\r\n", ending} {
				_, err := io.WriteString(client, commands)
				requireNoError(t, err)
				time.Sleep(30*watchRenewalInterval + time.Minute)
				if count := watchCount.Load(); count != 31 {
					t.Errorf("watch_count=%d after commands=%q, expected 31", count, commands)
				}
			}
		})
	}
}
