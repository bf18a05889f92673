package redis

import (
	"io"
	"net"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/redisimport"
)

const reconnectionKeyCount = 1500

// importWithHook writes several pages of keys to the source, and imports them from address with one worker.
func (f importFixture) importWithHook(t *testing.T, address string, beforeRequest func()) (redisimport.Result, error) {
	command := []string{"mset"}
	for index := range reconnectionKeyCount {
		command = append(command, "reconnection:"+strconv.Itoa(index), "value")
	}
	f.writeSource(t, command)
	store := f.dialGateway(t)
	options := redisimport.Options{
		Source: redisimport.Source{URL: &url.URL{Scheme: "redis", Host: address}, Timeout: testTimeout},
		Match:  "*", Namespace: "default", ClusterID: store.ClusterID(), Parallelism: 1,
		CheckpointPath: filepath.Join(f.directory, "import-redis.checkpoint"), ReportNotice: func(string) {},
	}
	var mutex sync.Mutex
	executor := hookedExecutor{store, func() {
		mutex.Lock()
		defer mutex.Unlock()
		beforeRequest()
	}}
	return redisimport.Import(newTestContext(t), backup.Sender{Executor: executor, CallTimeout: testTimeout}, options, &backup.Progress{})
}

func (f importFixture) closeOtherSourceConnections(t *testing.T) {
	f.source.runCommand(t, "client", "kill", "type", "normal", "skipme", "yes")
}

func testClosedIdleConnections(t *testing.T, f importFixture) {
	result, err := f.importWithHook(t, f.sourceAddress, func() { f.closeOtherSourceConnections(t) })
	if err != nil || result.CopiedCount != reconnectionKeyCount {
		t.Fatalf("error=%v and result=%+v, expected copied_count=%d", err, result, reconnectionKeyCount)
	}
}

// The cursor of one process would skip keys of another.
func testReconnectionToOtherProcess(t *testing.T, f importFixture, otherAddress string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	var group sync.WaitGroup
	t.Cleanup(func() { _ = listener.Close(); group.Wait() })
	group.Go(func() {
		for _, address := range []string{f.sourceAddress, otherAddress} {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", address)
			if err != nil {
				t.Error(err)
				return
			}
			group.Go(func() { _, _ = io.Copy(server, connection); _ = server.Close() })
			group.Go(func() { _, _ = io.Copy(connection, server); _ = connection.Close() })
		}
	})
	_, err = f.importWithHook(t, listener.Addr().String(), func() { f.closeOtherSourceConnections(t) })
	if err == nil || !strings.Contains(err.Error(), "run_id") {
		t.Fatalf("error=%v, expected one that names the run_id", err)
	}
}
