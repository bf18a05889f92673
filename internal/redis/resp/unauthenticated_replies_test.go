package resp

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"

	"github.com/kiwave/kvgate/internal/quota"
)

func TestUnreadRepliesWithoutPasswordStayOutOfThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := quota.NewPool(128 << 20)
		client, connection := net.Pipe()
		w := &writer{abortConnection: func() { _ = connection.Close() }, connection: connection, input: &input{}, stallTimeout: quota.EvictionInterval, charge: quota.Charge{Pool: pool}}
		w.drained.L = &w.mutex
		for w.hasCapacity() {
			requireNoError(t, w.write(bytes.Repeat([]byte("-NOAUTH\r\n"), 1000)))
		}
		if backlogBytes := w.backlogBytes.Load(); pool.Used() != 0 || backlogBytes > 2*writeChunkBytes {
			t.Errorf("the pool has %d bytes and the backlog %d, expected 0 and at most %d", pool.Used(), backlogBytes, 2*writeChunkBytes)
		}
		_, err := client.Read(make([]byte, writeChunkBytes))
		requireNoError(t, err)
		if synctest.Wait(); pool.Used() != 0 {
			t.Errorf("the pool has %d bytes after a read, expected 0", pool.Used())
		}
		requireNoError(t, client.Close())
	})
}
