package usage

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxListDelay is about the longest time from a gateway's withdrawal until the status omits it.
const maxListDelay = 2 * time.Second

// TenantReport has the calls and bytes of each tenant.
type TenantReport struct {
	// The sums have every call from Since to Until, unless there are Gaps.
	Since, Until time.Time
	// Gaps describes the counts that may be missing.
	Gaps []string
	// HasEarlierCalls means that the sums also have calls from before Since, because a gateway is older than that.
	HasEarlierCalls bool
	// RunningCount and StoppedCount are the gateway processes whose counts are complete.
	RunningCount, StoppedCount int
	// Tenants is in descending order of calls, and omits idle tenants.
	Tenants []*wire.TenantUsage
}

// A process is what is known of one gateway process.
type process struct {
	// latest is nil if only the previous state has the process, and counted is nil if that lacks it.
	latest, counted *wire.GatewayUsage
	// reportedAt is when latest was current.
	reportedAt time.Time
	isRunning  bool
}

type tenantKey struct {
	name        string
	isRemainder bool
}

// A tenantSummation builds one TenantReport.
type tenantSummation struct {
	answers   *Answers
	previous  *wire.UsageState
	processes map[uint64]*process
	report    TenantReport
	next      *wire.UsageState
	sums      map[tenantKey]*wire.TenantUsage
	// namedAddresses are those of the processes that a gap names or that have just stopped.
	namedAddresses map[string]bool
	// foundAddresses are those of the processes that are older than the previous report, and were unknown to it.
	foundAddresses map[string]bool
}

// SumTenants returns the counts since the report that returned previous, or all known counts if that is nil. It also returns
// the state for the next report, which includes the counts that arrive late.
func (a *Answers) SumTenants(previous *wire.UsageState) (TenantReport, *wire.UsageState) {
	s := &tenantSummation{
		answers: a, previous: previous, processes: map[uint64]*process{}, report: TenantReport{Until: a.StartedAt},
		next: &wire.UsageState{ClusterId: a.ClusterID, TimeMs: a.StartedAt.UnixMilli()},
		sums: map[tenantKey]*wire.TenantUsage{}, namedAddresses: map[string]bool{}, foundAddresses: map[string]bool{},
	}
	s.collectProcesses()
	s.selectPeriod()
	for _, id := range slices.Sorted(maps.Keys(s.processes)) {
		s.addProcess(id, s.processes[id])
	}
	s.addUnknownGateways()
	s.report.Tenants = slices.DeleteFunc(slices.SortedFunc(maps.Values(s.sums), func(left, right *wire.TenantUsage) int {
		return cmp.Or(cmp.Compare(right.CallCount, left.CallCount), bytes.Compare(left.Tenant, right.Tenant))
	}), (*wire.TenantUsage).IsZero)
	return s.report, s.next
}

func (s *tenantSummation) addGap(format string, arguments ...any) {
	s.report.Gaps = append(s.report.Gaps, fmt.Sprintf(format, arguments...))
}

func (s *tenantSummation) getProcess(report *wire.GatewayUsage) *process {
	if s.processes[report.GatewayId] == nil {
		s.processes[report.GatewayId] = &process{}
	}
	return s.processes[report.GatewayId]
}

func (s *tenantSummation) collectProcesses() {
	addReport := func(report *wire.GatewayUsage, receivedAt time.Time) *process {
		found := s.getProcess(report)
		if isLater(report, found.latest) {
			found.latest, found.reportedAt = report, receivedAt.Add(-convertMilliseconds(report.AgeMs))
		}
		return found
	}
	for _, report := range s.previous.GetGateways() {
		s.getProcess(report).counted = report
	}
	for _, gateway := range s.answers.Gateways {
		if gateway.Err == nil {
			addReport(gateway.Response, gateway.ReceivedAt).isRunning = true
		}
	}
	for _, node := range s.answers.Nodes {
		for _, report := range node.Response.GetGateways() {
			if node.Err == nil {
				addReport(report, node.ReceivedAt)
			}
		}
	}
}

// selectPeriod sets Since. A gateway that has started and stopped before the longest history of a storage node leaves no trace.
func (s *tenantSummation) selectPeriod() {
	var knownSince time.Time
	for _, node := range s.answers.Nodes {
		if node.Err != nil {
			continue
		}
		if start := node.ReceivedAt.Add(-convertMilliseconds(node.Response.HistoryMs)); knownSince.IsZero() || start.Before(knownSince) {
			knownSince = start
		}
	}
	if s.report.Since = cmp.Or(knownSince, s.report.Until); s.previous != nil {
		s.report.Since = time.UnixMilli(s.previous.TimeMs)
	}
	switch {
	case knownSince.IsZero():
		s.addGap("no storage node answered, so the gateways that have stopped are unknown")
	case knownSince.After(s.report.Since):
		s.addGap("no storage node remembers the time before %s, so a gateway that stopped before then may be missing", formatTime(knownSince))
	}
	if s.answers.IsListOutdated {
		s.addGap("the cluster status may be outdated, and so may its list of gateways")
	}
}

func (s *tenantSummation) addProcess(id uint64, p *process) {
	current := p.counted
	if p.latest != nil && isLater(p.latest, p.counted) {
		current = p.latest
	}
	s.addCounts(current, p.counted)
	if p.counted == nil && p.reportedAt.Add(-time.Duration(current.UptimeUs)*time.Microsecond).Before(s.report.Since) {
		s.report.HasEarlierCalls = true
		s.foundAddresses[current.Address] = true
	}
	switch {
	case current.IsFinal && p.counted.GetIsFinal():
	case current.IsFinal:
		s.report.StoppedCount++
		// The list can still have a gateway that has just stopped.
		if p.reportedAt.After(s.report.Until.Add(-maxListDelay)) {
			s.namedAddresses[current.Address] = true
		}
	case p.isRunning:
		s.report.RunningCount++
	default:
		s.addSilentProcess(id, p, current)
	}
	// A process that every node has forgotten cannot be counted again.
	hasSilentNode := slices.ContainsFunc(s.answers.Nodes, func(node Answer[*wire.NodeUsage]) bool { return node.Err != nil })
	if p.latest != nil || hasSilentNode || !current.IsFinal {
		s.next.Gateways = append(s.next.Gateways, current)
	}
}

// addSilentProcess names a process in each report while it may be serving, and once after it has left the list of gateways.
func (s *tenantSummation) addSilentProcess(id uint64, p *process, current *wire.GatewayUsage) {
	isListed := slices.ContainsFunc(s.answers.Gateways, func(gateway Answer[*wire.GatewayUsage]) bool {
		return gateway.Name == current.Address && gateway.Err != nil
	})
	if !isListed {
		s.next.SilentGatewayIds = append(s.next.SilentGatewayIds, id)
		if current == p.counted && slices.Contains(s.previous.GetSilentGatewayIds(), id) {
			return
		}
	}
	countedUntil := p.reportedAt
	if current == p.counted {
		countedUntil = s.report.Since
	}
	s.namedAddresses[current.Address] = true
	s.addGap("gateway %s (process %016x) has crashed or is unreachable, and its calls after %s are missing",
		cmp.Or(current.Address, "without an address"), id, formatTime(countedUntil))
}

// addUnknownGateways names the gateways of which neither an answer nor a storage node says anything.
func (s *tenantSummation) addUnknownGateways() {
	for _, gateway := range s.answers.Gateways {
		if gateway.Err != nil && !s.namedAddresses[gateway.Name] {
			s.addGap("gateway %s did not answer, and no storage node has its counts: %v", gateway.Name, gateway.Err)
			s.next.UnknownAddresses = append(s.next.UnknownAddresses, gateway.Name)
		}
	}
	for _, address := range s.previous.GetUnknownAddresses() {
		if !s.foundAddresses[address] && !slices.Contains(s.next.UnknownAddresses, address) {
			s.addGap("gateway %s did not answer the previous report, and has stopped without leaving its counts", address)
		}
	}
}

// addCounts adds the difference between two reports of one process. counted may be nil.
func (s *tenantSummation) addCounts(current, counted *wire.GatewayUsage) {
	getSum := func(tenant *wire.TenantUsage) *wire.TenantUsage {
		key := tenantKey{string(tenant.Tenant), tenant.IsRemainder}
		if s.sums[key] == nil {
			s.sums[key] = &wire.TenantUsage{Tenant: tenant.Tenant, IsRemainder: tenant.IsRemainder}
		}
		return s.sums[key]
	}
	for _, tenant := range current.Tenants {
		getSum(tenant).Add(tenant)
	}
	for _, tenant := range counted.GetTenants() {
		getSum(tenant).Subtract(tenant)
	}
}

func formatTime(moment time.Time) string {
	return moment.UTC().Format(time.RFC3339)
}
