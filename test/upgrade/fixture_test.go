package upgrade

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

// The addresses are those of testdata/generate, on a simulated network.
var storageAddresses = []string{"127.0.0.11:21100", "127.0.0.12:21100", "127.0.0.13:21100"}

const gatewayAddress = "127.0.0.14:21100"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// archive is the extracted content of a file in testdata.
type archive struct {
	directory string
	// timeMs is the time in its UUIDs.
	timeMs int64
	// entryVersion is the highest one of the release that wrote it.
	entryVersion uint32
}

var entryVersionsByArchive = map[string]uint32{
	"format1.tar.gz": wire.EntryVersion1, "format2.tar.gz": wire.EntryVersion3, "format3.tar.gz": wire.EntryVersion4,
}

// extractArchive also advances the virtual time to a minute after the archive was written.
func extractArchive(t *testing.T, name string) archive {
	t.Helper()
	file, err := os.Open(filepath.Join("testdata", name))
	requireNoError(t, err)
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	requireNoError(t, err)
	root, err := os.OpenRoot(t.TempDir())
	requireNoError(t, err)
	defer root.Close()
	for reader := tar.NewReader(decompressed); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		requireNoError(t, err)
		if header.Typeflag == tar.TypeDir {
			requireNoError(t, root.MkdirAll(header.Name, 0o700))
			continue
		}
		content, err := io.ReadAll(reader)
		requireNoError(t, errors.Join(err, root.WriteFile(header.Name, content, 0o600)))
	}
	text, err := root.ReadFile("time_ms")
	requireNoError(t, err)
	timeMs, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	requireNoError(t, err)
	time.Sleep(time.Until(time.UnixMilli(timeMs)) + time.Minute)
	return archive{directory: root.Name(), timeMs: timeMs, entryVersion: entryVersionsByArchive[name]}
}

func (a archive) formatUUID(lastDigit string) string {
	return fmt.Sprintf("%08x-%04x-7abc-8def-00000000000%s", a.timeMs>>16, a.timeMs&0xffff, lastDigit)
}

// loadDisk returns a file system with the data directory of the storage node at index, as "data".
func (a archive) loadDisk(t *testing.T, index int) vfs.FS {
	t.Helper()
	disk := newEmptyDisk(t, index)
	_, err := vfs.Clone(vfs.Default, disk, filepath.Join(a.directory, fmt.Sprint("storage-", index+1)), "data")
	requireNoError(t, err)
	return disk
}

func newEmptyDisk(*testing.T, int) vfs.FS {
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})
	return disk
}

// cluster has three storage nodes, whose wall clocks are ahead by clockOffset, and a gateway.
type cluster struct {
	network *simnet.Network
	disks   []vfs.FS
	stop    func()
}

func (c *cluster) start(t *testing.T, clockOffset time.Duration) {
	t.Helper()
	c.network = simnet.New(1)
	c.network.SetLatency(time.Millisecond, time.Millisecond)
	var processes []io.Closer
	c.stop = func() {
		for _, process := range processes {
			requireNoError(t, process.Close())
		}
		processes = nil
	}
	t.Cleanup(c.stop)
	process, err := node.StartGateway(node.GatewayConfig{Config: gateway.Config{
		Address: gatewayAddress, Seeds: storageAddresses, Network: c.getHost(gatewayAddress),
	}})
	requireNoError(t, err)
	processes = append(processes, process)
	for index, address := range storageAddresses {
		process, err := node.StartStorage(node.StorageConfig{Config: storage.Config{
			Name: fmt.Sprint("storage-", index+1), Zone: fmt.Sprint("zone-", index+1), Address: address, Seeds: storageAddresses,
			DataDir: "data", CacheBytes: 32 << 20, WorkerCount: 2, FS: c.disks[index], Network: c.getHost(address),
			WallClock: func() time.Time { return time.Now().Add(clockOffset) },
		}})
		requireNoError(t, err)
		processes = append(processes, process)
	}
}

func newCluster(t *testing.T, newDisk func(*testing.T, int) vfs.FS) *cluster {
	return &cluster{disks: []vfs.FS{newDisk(t, 0), newDisk(t, 1), newDisk(t, 2)}}
}

func (c *cluster) getHost(address string) *simnet.Host {
	name, _, _ := strings.Cut(address, ":")
	return c.network.Host(name)
}

// dialClient waits for the elections and the upgrade of the shards.
func (c *cluster) dialClient(t *testing.T) *client.Client {
	t.Helper()
	time.Sleep(10 * time.Second)
	store, err := client.Dial(t.Context(), client.Config{Seeds: []string{gatewayAddress}, Network: c.network.Host("client")})
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}
