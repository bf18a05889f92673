package integration

import (
	"bytes"
	"context"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxGatewayRSSBytes  = 256 << 20
	largeKeyCount       = 16
	manyConnectionCount = 12_000
)

var overloadDuration = flag.Duration("overload-duration", 0, "run every overload of TestGatewayMemory for this long, instead of only their combination")

// overload is one kind of client, in clientCount copies. send makes one request.
type overload struct {
	name        string
	clientCount int
	newClient   func(context.Context, localcluster.NodeInfo) (send func() (isServed bool))
}

// unreadConn never delivers what follows the server's preface, as if its reader had stopped.
type unreadConn struct {
	net.Conn
	ctx       context.Context
	readCount int
}

func (c *unreadConn) Read(buffer []byte) (int, error) {
	if c.readCount++; c.readCount > 1 {
		<-c.ctx.Done()
	}
	return c.Conn.Read(buffer)
}

type unreadNetwork struct {
	transport.Network
	ctx context.Context
}

func (n unreadNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return &unreadConn{Conn: conn, ctx: n.ctx}, err
}

// servedResponse records whether a request was served.
type servedResponse struct{ isServed bool }

func (r *servedResponse) UnmarshalVTUnsafe(payload []byte) error {
	response, err := wire.DecodeResponse(payload)
	r.isServed = err == nil && slices.ContainsFunc(response.Results, func(result *wire.Result) bool { return result.Code == wire.CodeOK })
	return err
}

func newBinaryOverload(name string, clientCount int, isRead bool, operations ...*wire.Operation) overload {
	return overload{name, clientCount, func(ctx context.Context, gateway localcluster.NodeInfo) func() bool {
		options := transport.ChannelOptions{Network: transport.TCP}
		timeout := 5 * time.Second
		if !isRead {
			options.Network, timeout = unreadNetwork{transport.TCP, ctx}, 50*time.Millisecond
		}
		channel := transport.NewChannel(gateway.Address, options)
		context.AfterFunc(ctx, channel.Close)
		return func() bool {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			response := &servedResponse{}
			return channel.Call(ctx, wire.Method_METHOD_EXECUTE, &wire.Request{Namespace: "default", Operations: operations}, response) == nil && response.isServed
		}
	}}
}

func newHTTPOverload(name string, clientCount int, isRead bool, method, path string, body []byte) overload {
	return overload{name, clientCount, func(ctx context.Context, gateway localcluster.NodeInfo) func() bool {
		pool := &http.Transport{}
		context.AfterFunc(ctx, pool.CloseIdleConnections)
		return func() bool {
			request, _ := http.NewRequestWithContext(ctx, method, "http://"+gateway.HTTPAddress+path, bytes.NewReader(body))
			response, err := pool.RoundTrip(request)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			if !isRead && response.StatusCode == http.StatusOK {
				<-ctx.Done()
			}
			_, err = io.Copy(io.Discard, response.Body)
			return err == nil && response.StatusCode == http.StatusOK
		}
	}}
}

func formatBatch(operations ...string) []byte {
	return []byte(`{"namespace":"default","operations":[` + strings.Join(operations, ",") + `]}`)
}

func listOverloads(connectionCount int) []overload {
	value := make([]byte, wire.MaxValueBytes)
	var largeGets []*wire.Operation
	var largeGetsJSON []string
	for index := range largeKeyCount {
		largeGets = append(largeGets, &wire.Operation{Type: wire.OpGet, PartitionKey: fmt.Append(nil, index), SortKey: []byte("large")})
		largeGetsJSON = append(largeGetsJSON, fmt.Sprintf(`{"op":"get","partition_key":"%d","sort_key":"large"}`, index))
	}
	largePut := &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), SortKey: []byte("written"), Value: value}
	largePutJSON := `{"op":"put","partition_key":"p","sort_key":"written","value":"` + base64.StdEncoding.EncodeToString(value) + `"}`
	smallGet, smallGetJSON := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte("p"), SortKey: []byte("small")}, `{"op":"get","partition_key":"p","sort_key":"small"}`
	return []overload{
		newBinaryOverload("binary reads", 32, true, largeGets...),
		newBinaryOverload("binary writes", 64, true, largePut),
		newBinaryOverload("binary slow readers", 32, false, largeGets[0]),
		newBinaryOverload("binary long batches", 64, true, slices.Repeat([]*wire.Operation{smallGet}, wire.MaxBatchOperations)...),
		newBinaryOverload("binary connections", connectionCount, true, smallGet),
		newHTTPOverload("HTTP reads", 32, true, http.MethodPost, "/v1/batch", formatBatch(largeGetsJSON...)),
		newHTTPOverload("HTTP writes", 128, true, http.MethodPut, "/v1/kv/default/p/written", value),
		newHTTPOverload("HTTP batch writes", 32, true, http.MethodPost, "/v1/batch", formatBatch(largePutJSON, largePutJSON, largePutJSON)),
		newHTTPOverload("HTTP slow readers", 128, false, http.MethodPost, "/v1/batch", formatBatch(largeGetsJSON[:2]...)),
		newHTTPOverload("HTTP long batches", 128, true, http.MethodPost, "/v1/batch", formatBatch(slices.Repeat([]string{smallGetJSON}, wire.MaxBatchOperations)...)),
		newHTTPOverload("HTTP connections", connectionCount, true, http.MethodGet, "/v1/kv/default/p/small", nil),
	}
}

// startOverloads counts the requests served until stop is called. Each client retries at once, but those that
// stand for many connections send one request per second.
func startOverloads(ctx context.Context, gateway localcluster.NodeInfo, overloads []overload) (servedCount *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	servedCount = &atomic.Int64{}
	for _, kind := range overloads {
		pause := time.Millisecond
		if strings.HasSuffix(kind.name, "connections") {
			pause = time.Second
		}
		for range kind.clientCount {
			clients.Go(func() {
				for send := kind.newClient(ctx, gateway); ctx.Err() == nil; {
					if send() {
						servedCount.Add(1)
					}
					time.Sleep(pause)
				}
			})
		}
	}
	return servedCount, func() {
		cancel()
		clients.Wait()
	}
}

func readPeakRSSBytes(t *testing.T, pid int) uint64 {
	process, err := procfs.NewProc(pid)
	requireNoError(t, err)
	status, err := process.NewStatus()
	requireNoError(t, err)
	return status.VmHWM
}

// TestGatewayMemory overloads a gateway with large values, slow readers and many connections on both
// protocols. Its peak memory must stay within the limit, and it must serve a large read afterwards.
func TestGatewayMemory(t *testing.T) {
	var files syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	connectionCount, duration := int(min(manyConnectionCount, files.Cur/3)), *overloadDuration
	if duration == 0 {
		connectionCount, duration = connectionCount/4, 3*time.Second
	}
	overloads := listOverloads(connectionCount)
	cases := map[string][]overload{"all at once": overloads}
	if *overloadDuration > 0 {
		for _, kind := range overloads {
			cases[kind.name] = []overload{kind}
		}
	}
	for name, selected := range cases {
		t.Run(name, func(t *testing.T) {
			ctx := newTestContext(t)
			cluster := startCluster(ctx, t, localcluster.Options{StorageCount: 3, GatewayCount: 1, ShardCount: 6})
			kv, value := dialCluster(ctx, t, cluster), bytes.Repeat([]byte{7}, wire.MaxValueBytes)
			putValue := func(key client.Key, value []byte) {
				waitUntil(ctx, t, "a put succeeds", func() bool {
					_, err := kv.Put(ctx, key, value)
					return err == nil
				})
			}
			for index := range largeKeyCount {
				putValue(client.Key{Partition: fmt.Sprint(index), Sort: "large"}, value)
			}
			putValue(client.Key{Partition: "p", Sort: "small"}, value[:100])
			nodes := cluster.Manifest().Nodes
			gateway := nodes[slices.IndexFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Role == localcluster.RoleGateway })]

			servedCount, stopOverloads := startOverloads(ctx, gateway, selected)
			time.Sleep(duration)
			stopOverloads()
			waitUntil(ctx, t, "the gateway serves a large read", func() bool {
				item, err := kv.Get(ctx, client.Key{Partition: "0", Sort: "large"})
				return err == nil && bytes.Equal(item.Value, value)
			})
			peakBytes := readPeakRSSBytes(t, gateway.PID)
			t.Logf("peak RSS %d MiB, %d requests served", peakBytes>>20, servedCount.Load())
			if peakBytes > maxGatewayRSSBytes {
				t.Errorf("peak RSS is %d MiB, the limit is %d", peakBytes>>20, maxGatewayRSSBytes>>20)
			}
		})
	}
}
