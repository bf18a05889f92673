package fault

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/cli"
	"github.com/kiwave/kvgate/internal/controller"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/testing/faultfs"
	"github.com/kiwave/kvgate/internal/transport"
)

// ControlFlag is an argument of RunNode that ends in a directory. The node accepts Rules on a Unix
// socket in that directory.
const ControlFlag = "--fault-control="

// A small log makes flushes, truncations and snapshots happen within seconds.
const (
	logSegmentBytes = 1 << 20
	logRetainBytes  = 8 << 20
)

// controllerTiming is shorter than in production, so that a fault of a second or two reaches
// demotion and replacement, and replicas are compared many times per run.
var controllerTiming = controller.Config{
	PollInterval: 250 * time.Millisecond,
	Policy: placement.Policy{
		DemoteRefusedDelay:  time.Second,
		DemoteSilentDelay:   1500 * time.Millisecond,
		ReplaceRefusedDelay: 2 * time.Second,
		ReplaceSilentDelay:  4 * time.Second,
		StableDelay:         time.Second,
		ChecksumInterval:    10 * time.Second,
	},
}

// IsNodeCommand reports whether arguments are a kvgate command that package localcluster runs.
func IsNodeCommand(arguments []string) bool {
	return len(arguments) > 0 && slices.Contains([]string{"storage", "gateway", "init"}, arguments[0])
}

// RunNode runs a kvgate command, with injectable faults if arguments include ControlFlag, and
// returns its exit code.
func RunNode(arguments []string) int {
	ctx := context.Background()
	if index := slices.IndexFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, ControlFlag) }); index >= 0 {
		a := &agent{directory: strings.TrimPrefix(arguments[index], ControlFlag), network: NewNetwork(transport.TCP), disk: faultfs.New(vfs.Default)}
		arguments = slices.Delete(slices.Clone(arguments), index, index+1)
		return cli.RunWithStarter(ctx, a, arguments, os.Stdin, os.Stdout, os.Stderr)
	}
	return cli.Run(ctx, arguments, os.Stdin, os.Stdout, os.Stderr)
}

// agent applies Rules inside a node's process.
type agent struct {
	directory string
	network   *Network
	disk      *faultfs.FS
}

func getSocketPath(directory, nodeAddress string) string {
	return filepath.Join(directory, nodeAddress)
}

// StartStorage implements cli.NodeStarter.
func (a *agent) StartStorage(config node.StorageConfig) (*node.Storage, error) {
	a.disk.SetDelayFilter(a.countStalledSync)
	config.WrapNetwork, config.FS, config.WallClock = a.wrapNetwork, a.disk, a.readClock
	config.LogSegmentBytes, config.LogRetainBytes, config.Controller = logSegmentBytes, logRetainBytes, controllerTiming
	config.DiskReserveBytes = diskReserveBytes
	if err := a.startServer(config.ListenAddress); err != nil {
		return nil, err
	}
	return node.StartStorage(config)
}

// StartGateway implements cli.NodeStarter.
func (a *agent) StartGateway(config node.GatewayConfig) (*node.Gateway, error) {
	config.WrapNetwork = a.wrapNetwork
	if err := a.startServer(config.ListenAddress); err != nil {
		return nil, err
	}
	return node.StartGateway(config)
}

// wrapNetwork runs before the node's first connection.
func (a *agent) wrapNetwork(base transport.Network) transport.Network {
	a.network.Network, a.network.replayPool = base, transport.NewPool(transport.ChannelOptions{Network: base})
	return a.network
}

// countStalledSync sees every sync, and exempts none from a stall.
func (a *agent) countStalledSync(string) bool {
	if a.network.getRules().StallSyncs {
		a.network.counts[stalledSyncs].Add(1)
	}
	return true
}

func (a *agent) readClock() time.Time {
	offset := a.network.getRules().ClockOffset
	if offset != 0 {
		a.network.counts[offsetClockReadings].Add(1)
	}
	return time.Now().Add(offset)
}

// startServer serves for the rest of the process's life.
func (a *agent) startServer(nodeAddress string) error {
	path := getSocketPath(a.directory, nodeAddress)
	_ = os.Remove(path) // A killed process leaves its socket. Listen reports any other cause.
	listener, err := net.Listen("unix", path)
	if err != nil {
		return fmt.Errorf("listen for fault rules: %w", err)
	}
	go func() { _ = http.Serve(listener, a) }()
	return nil
}

// ServeHTTP replaces the rules with the request's body, and answers with the counters.
func (a *agent) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var rules Rules
	if err := json.NewDecoder(request.Body).Decode(&rules); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	previous := a.network.getRules()
	a.network.setRules(rules)
	a.applyDiskRules(rules, previous.LimitDisk)
	values := a.network.readCounters()
	values[diskErrors] = a.disk.InjectedErrorCount()
	_ = json.NewEncoder(writer).Encode(values)
}

func (a *agent) applyDiskRules(rules Rules, wasLimited bool) {
	var syncErr error
	if rules.FailSyncs {
		syncErr = syscall.EIO
	}
	a.disk.FailSyncs(syncErr)
	switch {
	case rules.FillDisk:
		a.disk.SetFreeBytes(0)
	case !rules.LimitDisk:
		a.disk.SetFreeBytes(-1)
	case !wasLimited:
		a.disk.SetFreeBytes(diskReserveBytes + diskFillBytes)
	}
	if rules.StallSyncs {
		a.disk.Stall()
	} else {
		a.disk.Resume()
	}
}
