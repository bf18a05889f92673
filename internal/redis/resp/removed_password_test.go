package resp

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// The password is removed while the first command of a pipeline runs, so the sidecar has already received the rest.
func TestRemovedPasswordRunsNoReceivedCommand(t *testing.T) {
	for _, command := range []string{"set b 1", "get b", "mget b c", "keys *", "scan 0", "kvgate.resolve id b", `eval "return redis.call('get', KEYS[1])" 1 b`} {
		var isRemoved atomic.Bool
		f := newFixture(t, Options{CheckPassword: func([]byte) bool { return !isRemoved.Load() }})
		f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
			if isRemoved.Swap(true) {
				t.Errorf("command=%q has sent operation=%v after the removal", command, operation)
			}
			return nil
		})
		f.dial().exchange("auth old;set a 1;"+command, "+OK", "+OK", "-UNAVAILABLE")
	}
}

func TestIdleConnectionOfRemovedPasswordCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isRemoved atomic.Bool
		server := NewServer(&storeExecutor{}, Options{
			RequestPool: quota.NewPool(1 << 20), ResponsePool: quota.NewPool(1 << 20), CheckPassword: func([]byte) bool { return !isRemoved.Load() },
		})
		defer server.Close()
		client, connection := net.Pipe()
		server.startSession(connection)
		_, err := client.Write([]byte("auth old\r\n"))
		requireNoError(t, err)
		go func() { _, _ = io.Copy(io.Discard, client) }()
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(2 * passwordCheckInterval)
			if count := server.countConnections(); count != expectedCount {
				t.Errorf("is_removed=%t: connection_count=%d, expected %d", isRemoved.Load(), count, expectedCount)
			}
			isRemoved.Store(true)
		}
	})
}

func TestClientWithoutPasswordHoldsFewReplies(t *testing.T) {
	client, connection := net.Pipe()
	defer client.Close()
	var output []byte
	stream := replyStream{writer: &writer{abortConnection: func() { _ = connection.Close() }, connection: connection, stallTimeout: time.Minute}, output: &output, protocolVersion: 2}
	stream.writer.drained.L = &stream.writer.mutex
	const reply, maxBytes = "-NOAUTH\r\n", 8 << 10
	for sizeBytes := 0; stream.writer.hasCapacity(); sizeBytes += len(reply) {
		if requireNoError(t, stream.appendReply([]byte(reply))); sizeBytes > maxBytes {
			t.Fatalf("the connection holds over %d bytes of replies", maxBytes)
		}
	}
}
