package scenario

import (
	"context"
	"io"
	"math"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	electionMetric = "kvgate_storage_elections_won_total"
	scrapeTimeout  = 5 * time.Second
)

// fleetSample holds cumulative counters at the boundary between two intervals.
type fleetSample struct {
	takenAt time.Time
	// loads is in the order of the manifest's gateways.
	loads []target.GatewayLoad
	// The CPU times of a process that has exited stay at their last value.
	gatewayCPUSeconds, storageCPUSeconds, clientCPUSeconds float64
	// stealSeconds is the CPU time that the machine's hypervisor has withheld, or NaN without /proc.
	stealSeconds float64
	// maxProbeDelay is the longest round trip of the probes answered since the previous sample.
	maxProbeDelay time.Duration
}

// fleetMonitor observes the servers from outside.
type fleetMonitor struct {
	gateways, storage []localcluster.NodeInfo
	fleets            []target.Fleet
	credentials       *security.Credentials
	channels          *transport.Pool
	cpuSeconds        cpuTimes

	mutex         sync.Mutex
	maxProbeDelay time.Duration
}

func newFleetMonitor(manifest *localcluster.Manifest, fleets []target.Fleet) (*fleetMonitor, error) {
	credentials, err := manifest.Security.LoadCredentials()
	if err != nil {
		return nil, err
	}
	return &fleetMonitor{
		gateways: listNodes(manifest, localcluster.RoleGateway), storage: listNodes(manifest, localcluster.RoleStorage),
		fleets: fleets, channels: transport.NewPool(transport.ChannelOptions{Network: credentials.SecureNetwork(transport.TCP)}),
		credentials: credentials, cpuSeconds: cpuTimes{},
	}, nil
}

func (m *fleetMonitor) close() { m.channels.Close() }

// collectSamples returns intervalCount+1 samples, or fewer if ctx ends.
func (m *fleetMonitor) collectSamples(ctx context.Context, startedAt time.Time, interval time.Duration, intervalCount int) (samples []fleetSample) {
	for index := 0; index <= intervalCount && sleepUntilTime(ctx, startedAt.Add(time.Duration(index)*interval)); index++ {
		sample, loads := fleetSample{takenAt: time.Now()}, map[string]target.GatewayLoad{}
		for _, fleet := range m.fleets {
			fleet.AddGatewayLoads(loads)
		}
		for _, gateway := range m.gateways {
			sample.loads = append(sample.loads, loads[gateway.Address])
			sample.gatewayCPUSeconds += m.readCPUSeconds(gateway.PID)
			m.probeGateway(gateway.Address)
		}
		for _, node := range m.storage {
			sample.storageCPUSeconds += m.readCPUSeconds(node.PID)
		}
		sample.clientCPUSeconds, sample.stealSeconds = m.readCPUSeconds(os.Getpid()), readStealSeconds()
		m.mutex.Lock()
		sample.maxProbeDelay, m.maxProbeDelay = m.maxProbeDelay, 0
		m.mutex.Unlock()
		samples = append(samples, sample)
	}
	return samples
}

func (m *fleetMonitor) readCPUSeconds(pid int) float64 {
	m.cpuSeconds[pid] = max(m.cpuSeconds[pid], readCPUTimes([]int{pid})[pid])
	return m.cpuSeconds[pid]
}

func readStealSeconds() float64 {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return math.NaN()
	}
	statistics, err := fileSystem.Stat()
	if err != nil {
		return math.NaN()
	}
	return statistics.CPUTotal.Steal
}

func (m *fleetMonitor) probeGateway(address string) {
	sentAt := time.Now()
	// A probe that cannot be sent measures no queue.
	_, _ = m.channels.Get(address).Start(wire.Method_METHOD_PROBE, &wire.ProbeRequest{}, func(_ []byte, err error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if err == nil {
			m.maxProbeDelay = max(m.maxProbeDelay, time.Since(sentAt))
		}
	})
}

// readElectionCounts omits the storage nodes that do not answer.
func (m *fleetMonitor) readElectionCounts(ctx context.Context) map[string]float64 {
	counts := map[string]float64{}
	for _, node := range m.storage {
		if count, found := m.scrapeCounter(ctx, node.AdminAddress, electionMetric); found {
			counts[node.Name] = count
		}
	}
	return counts
}

// countElections sums over the nodes that answered both times. It is NaN if none did.
func countElections(before, after map[string]float64) float64 {
	total, nodeCount := 0.0, 0
	for name, count := range after {
		if earlier, found := before[name]; found {
			total, nodeCount = total+count-earlier, nodeCount+1
		}
	}
	if nodeCount == 0 {
		return math.NaN()
	}
	return total
}

func (m *fleetMonitor) fetchAdminPath(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.credentials.FormatURL(address, path), nil)
	if err != nil {
		return nil, err
	}
	response, err := m.credentials.NewHTTPClient(scrapeTimeout).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (m *fleetMonitor) scrapeCounter(ctx context.Context, address, name string) (value float64, found bool) {
	body, err := m.fetchAdminPath(ctx, address, "/metrics")
	if err != nil {
		return 0, false
	}
	return findCounter(body, name)
}

// findCounter returns the value of the series name, with its labels, in a response of /metrics.
func findCounter(body []byte, name string) (value float64, found bool) {
	for line := range strings.SplitSeq(string(body), "\n") {
		if text, isMatch := strings.CutPrefix(line, name+" "); isMatch {
			value, err := strconv.ParseFloat(text, 64)
			return value, err == nil
		}
	}
	return 0, false
}

// readPeakGatewayRSSMiB returns the kernel's high-water mark, or NaN if a gateway's is unreadable.
func (m *fleetMonitor) readPeakGatewayRSSMiB() (peak float64) {
	for _, gateway := range m.gateways {
		process, err := procfs.NewProc(gateway.PID)
		if err != nil {
			return math.NaN()
		}
		status, err := process.NewStatus()
		if err != nil {
			return math.NaN()
		}
		peak = max(peak, float64(status.VmHWM)/(1<<20))
	}
	return peak
}
