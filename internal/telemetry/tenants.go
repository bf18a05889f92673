package telemetry

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// MaxUnlistedTenantCount bounds the meters of the tenants that neither the configuration nor a token names. Clients choose those names.
const MaxUnlistedTenantCount = 512

// A TenantMeter has a tenant's counts since the start of the process.
type TenantMeter struct {
	name        string
	isRemainder bool

	callCount, refusedCallCount atomic.Uint64
	readBytes, writtenBytes     atomic.Uint64
	latencyNanos                atomic.Uint64
	latencyCounts               [bucketCount]atomic.Uint64
}

// tenantTable is immutable.
type tenantTable struct {
	meters map[string]*TenantMeter
	// listed has the names that always get a meter. unlistedCount is the number of meters that were created for other names.
	listed        map[string]bool
	unlistedCount int
}

// TenantMeters counts the calls of each tenant. A meter is never removed, so every count only increases. It is safe for
// concurrent use, and takes a lock only for a tenant's first call.
type TenantMeters struct {
	table atomic.Pointer[tenantTable]
	// mutex serializes the changes of table.
	mutex sync.Mutex
}

func (m *TenantMeters) loadTable() *tenantTable {
	if table := m.table.Load(); table != nil {
		return table
	}
	return &tenantTable{}
}

// SetListedTenants takes the configuration whose tenants, and those of whose tokens, get a meter beyond MaxUnlistedTenantCount.
func (m *TenantMeters) SetListedTenants(config *wire.ClusterConfig) {
	listed := map[string]bool{"": true}
	for _, tenant := range config.GetTenants() {
		listed[tenant.Name] = true
	}
	for _, token := range config.GetAccess().GetTokens() {
		listed[token.Tenant] = true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	table := *m.loadTable()
	table.listed = listed
	m.table.Store(&table)
}

// remainderKey is longer than any valid name.
var remainderKey = strings.Repeat("*", wire.MaxNameBytes+1)

func (t *tenantTable) selectKey(name string) string {
	if t.meters[name] != nil || t.listed[name] || t.unlistedCount < MaxUnlistedTenantCount && len(name) <= wire.MaxNameBytes {
		return name
	}
	return remainderKey
}

// getMeter does not retain name.
func (m *TenantMeters) getMeter(name string) *TenantMeter {
	table := m.loadTable()
	if meter := table.meters[name]; meter != nil {
		return meter
	}
	if meter := table.meters[table.selectKey(name)]; meter != nil {
		return meter
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := *m.loadTable()
	key := strings.Clone(next.selectKey(name))
	if meter := next.meters[key]; meter != nil {
		return meter
	}
	meter := &TenantMeter{name: key}
	if key == remainderKey {
		meter = &TenantMeter{isRemainder: true}
	} else if !next.listed[key] {
		next.unlistedCount++
	}
	meters := map[string]*TenantMeter{key: meter}
	maps.Copy(meters, next.meters)
	next.meters = meters
	m.table.Store(&next)
	return meter
}

// ListUsage returns the counts since the start of the process, without latencies.
func (m *TenantMeters) ListUsage() []*wire.TenantUsage {
	var listed []*wire.TenantUsage
	for _, meter := range m.loadTable().meters {
		listed = append(listed, meter.readUsage())
	}
	return listed
}

func (t *TenantMeter) readUsage() *wire.TenantUsage {
	return &wire.TenantUsage{
		Tenant: []byte(t.name), IsRemainder: t.isRemainder,
		CallCount: t.callCount.Load(), RefusedCallCount: t.refusedCallCount.Load(),
		ReadBytes: t.readBytes.Load(), WrittenBytes: t.writtenBytes.Load(),
	}
}

func (t *TenantMeter) recordCompletion(latency time.Duration, readBytes, writtenBytes int) {
	t.latencyCounts[findBucket(latency)].Add(1)
	t.latencyNanos.Add(uint64(max(latency, 0)))
	t.readBytes.Add(uint64(readBytes))
	t.writtenBytes.Add(uint64(writtenBytes))
}

// measureCall returns the size of the data that a call has returned, and of the keys and values that it has sent to be written.
func measureCall(operation *wire.Operation, result *wire.Result) (readBytes, writtenBytes int) {
	switch {
	case result.Code != wire.CodeOK:
		return 0, 0
	case operation.IsWrite():
		return len(result.Value), operation.PayloadBytes() - len(operation.RequestId)
	default:
		return len(result.Value) + result.Detail.SizeVT(), 0
	}
}

// A tenantReading is the state of a meter at the start of a window. Its latency counts wrap around.
type tenantReading struct {
	usage     *wire.TenantUsage
	latencies Histogram
}

type tenantReadings map[*TenantMeter]*tenantReading

func (m *TenantMeters) readMeters() tenantReadings {
	readings := tenantReadings{}
	for _, meter := range m.loadTable().meters {
		reading := &tenantReading{usage: meter.readUsage()}
		for index := range meter.latencyCounts {
			reading.latencies.counts[index] = uint32(meter.latencyCounts[index].Load())
		}
		readings[meter] = reading
	}
	return readings
}

// listChanges returns what each active tenant has added since earlier.
func (r tenantReadings) listChanges(earlier tenantReadings) (changes []*wire.TenantUsage) {
	for meter, reading := range r {
		change, latencies := reading.usage.CloneVT(), reading.latencies
		if before := earlier[meter]; before != nil {
			change.Subtract(before.usage)
			for index, count := range before.latencies.counts {
				latencies.counts[index] -= count
			}
		}
		if change.LatencyCounts = latencies.listCounts(); !change.IsZero() {
			changes = append(changes, change)
		}
	}
	return changes
}
