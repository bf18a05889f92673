package usage

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

var errNoAnswer = errors.New("no answer")

type modelGateway struct {
	id, callCount            uint64
	startedAt                time.Duration
	isStopped, isUnreachable bool
}

type modelNode struct {
	archive   *Archive
	startedAt time.Duration
}

// A fleetModel has gateways that report as the real ones do, and one tenant.
type fleetModel struct {
	now       time.Duration
	gateways  []*modelGateway
	nodes     [5]modelNode
	callCount uint64
}

func newFleetModel() *fleetModel {
	m := &fleetModel{}
	for index := range m.nodes {
		m.nodes[index].archive = &Archive{}
	}
	return m
}

func (m *fleetModel) buildReport(gateway *modelGateway) *wire.GatewayUsage {
	return &wire.GatewayUsage{
		GatewayId: gateway.id, Address: fmt.Sprint("gateway-", gateway.id), UptimeUs: uint64((m.now - gateway.startedAt).Microseconds()),
		Tenants: []*wire.TenantUsage{{Tenant: []byte("chat"), CallCount: gateway.callCount}},
	}
}

func (m *fleetModel) startGateway() *modelGateway {
	gateway := &modelGateway{id: uint64(len(m.gateways) + 1), startedAt: m.now}
	m.gateways = append(m.gateways, gateway)
	for _, node := range m.nodes {
		node.archive.AddReport(m.now-node.startedAt, m.buildReport(gateway))
	}
	return gateway
}

func (m *fleetModel) storeCounts(gateway *modelGateway, isFinal bool) {
	report := m.buildReport(gateway)
	report.IsFinal = isFinal
	for offset := range uint64(3) {
		node := m.nodes[(gateway.id+offset)%uint64(len(m.nodes))]
		node.archive.AddReport(m.now-node.startedAt, report)
	}
}

// fetchAnswers gets no answer from the nodes whose bit is set in silentNodeMask.
func (m *fleetModel) fetchAnswers(silentNodeMask int) *Answers {
	now := time.Unix(1_800_000_000, 0).Add(m.now)
	answers := &Answers{StartedAt: now}
	for _, gateway := range m.gateways {
		answer := Answer[*wire.GatewayUsage]{Name: m.buildReport(gateway).Address, Response: m.buildReport(gateway), ReceivedAt: now}
		if gateway.isUnreachable {
			answer.Err = errNoAnswer
		}
		if !gateway.isStopped {
			answers.Gateways = append(answers.Gateways, answer)
		}
	}
	for index, node := range m.nodes {
		answer := Answer[*wire.NodeUsage]{Response: node.archive.ListReports(m.now - node.startedAt), ReceivedAt: now}
		if silentNodeMask>>index&1 == 1 {
			answer.Err = errNoAnswer
		}
		answers.Nodes = append(answers.Nodes, answer)
	}
	return answers
}

func (m *fleetModel) runRandomEvent(random *rand.Rand, hasFaults bool) {
	m.now += time.Minute
	gateway := m.gateways[len(m.gateways)-1-random.IntN(min(len(m.gateways), 4))]
	switch event := random.IntN(20); {
	case event < 2 || gateway.isStopped:
		m.startGateway()
	case event < 4:
		m.storeCounts(gateway, true)
		gateway.isStopped = true
	case event < 7:
		m.storeCounts(gateway, false)
	case event == 7 && hasFaults:
		gateway.isStopped = true
	case event == 8 && hasFaults:
		gateway.isUnreachable = !gateway.isUnreachable
	case event == 9 && hasFaults:
		for index := range random.IntN(len(m.nodes) + 1) {
			m.nodes[index] = modelNode{&Archive{}, m.now}
		}
	default:
		callCount := uint64(1 + random.IntN(100))
		gateway.callCount += callCount
		m.callCount += callCount
	}
}

func countCalls(report TenantReport) (callCount uint64) {
	for _, tenant := range report.Tenants {
		callCount += tenant.CallCount
	}
	return callCount
}

func TestChainOfReportsCountsNoCallTwiceAndNamesEveryLoss(t *testing.T) {
	for seed := range uint64(2000) {
		random, hasFaults, m := rand.New(rand.NewPCG(seed, 0)), seed%4 > 0, newFleetModel()
		m.startGateway()
		report, state := m.fetchAnswers(0).SumTenants(nil)
		countedCalls := countCalls(report)
		for range 15 {
			earlierCalls := m.callCount
			for range random.IntN(12) {
				m.runRandomEvent(random, hasFaults)
			}
			silentNodeMask := 0
			if hasFaults && random.IntN(4) == 0 {
				silentNodeMask = random.IntN(1 << len(m.nodes))
			}
			report, state = m.fetchAnswers(silentNodeMask).SumTenants(state)
			if countedCalls += countCalls(report); countedCalls > m.callCount {
				t.Fatalf("seed=%d: the reports have %d of %d calls", seed, countedCalls, m.callCount)
			}
			if len(report.Gaps) == 0 && countCalls(report) < m.callCount-earlierCalls || !hasFaults && len(report.Gaps) > 0 {
				t.Fatalf("seed=%d: a report has %d of %d calls and gaps=%q", seed, countCalls(report), m.callCount-earlierCalls, report.Gaps)
			}
		}
	}
}

func TestCrashedGatewayIsNamedOnce(t *testing.T) {
	m := newFleetModel()
	gateway := m.startGateway()
	m.now, gateway.callCount = time.Minute, 5
	m.storeCounts(gateway, false)
	m.now, gateway.callCount, gateway.isStopped = time.Hour, 9, true
	report, state := m.fetchAnswers(0).SumTenants(nil)
	if countCalls(report) != 5 || len(report.Gaps) != 1 || !strings.Contains(report.Gaps[0], "calls after 2027-01-15T08:01:00Z are missing") {
		t.Errorf("report=%v, expected 5 calls and the time of the last counts", report)
	}
	if report, _ = m.fetchAnswers(0).SumTenants(state); countCalls(report) != 0 || len(report.Gaps) > 0 {
		t.Errorf("the next report is %v, expected no calls and no gaps", report)
	}
}

func TestFullArchiveShortensItsHistory(t *testing.T) {
	var archive Archive
	tenants := []*wire.TenantUsage{{Tenant: make([]byte, 1<<20)}}
	for id := range uint64(20) {
		archive.AddReport(time.Duration(id)*time.Second, &wire.GatewayUsage{GatewayId: id, Tenants: tenants})
	}
	if response := archive.ListReports(20 * time.Second); len(response.Gateways) != 7 || response.HistoryMs != 8000 {
		t.Errorf("%d reports and history_ms=%d, expected the last 7 and 8000", len(response.Gateways), response.HistoryMs)
	}
}

func TestStoredBytesAreCompleteOnlyIfEachHashIsMeasuredOnce(t *testing.T) {
	const middle = math.MaxUint64 / 2
	lower, upper := &wire.HashRange{First: 1, Last: middle}, &wire.HashRange{First: middle + 1, Last: math.MaxUint64}
	for expectedGap, ranges := range map[string][]*wire.HashRange{
		"": {upper, lower}, "only 50.0%": {upper}, "only 0.0%": {}, "two storage nodes": {lower, upper, lower},
		"only 99.9%": {lower, {First: middle + 2, Last: math.MaxUint64}},
	} {
		answers := &Answers{}
		for _, hashRange := range ranges {
			stored := &wire.StoredBytes{MeasuredRanges: []*wire.HashRange{hashRange}, NamespaceBytes: map[string]uint64{"chat": 10}}
			answers.Nodes = append(answers.Nodes, Answer[*wire.NodeUsage]{Response: &wire.NodeUsage{Stored: stored}})
		}
		report := answers.SumStoredBytes()
		if gaps := strings.Join(report.Gaps, ""); !strings.HasPrefix(gaps, expectedGap) ||
			expectedGap == "" && (gaps != "" || !slices.Equal(report.Namespaces, []NamespaceSize{{"chat", 20}})) {
			t.Errorf("ranges=%v: report=%v, expected gap=%q", ranges, report, expectedGap)
		}
	}
}

func FuzzDecodeState(fuzz *testing.F) {
	state := &wire.UsageState{ClusterId: 1, Gateways: []*wire.GatewayUsage{{GatewayId: 2, Tenants: []*wire.TenantUsage{{CallCount: 3}}}}}
	var content bytes.Buffer
	if err := WriteState(&content, state); err != nil {
		fuzz.Fatal(err)
	}
	fuzz.Add(uint8(0), uint8(0), uint8(0))
	fuzz.Add(uint8(30), uint8(1), uint8(0))
	fuzz.Add(uint8(0), uint8(0), uint8(9))
	fuzz.Fuzz(func(t *testing.T, index, flippedBits, cutBytes uint8) {
		damaged := bytes.Clone(content.Bytes())
		damaged[int(index)%len(damaged)] ^= flippedBits
		decoded, err := DecodeState(damaged[:max(len(damaged)-int(cutBytes), 0)])
		if err == nil && !decoded.EqualVT(state) || err != nil && flippedBits == 0 && cutBytes == 0 {
			t.Errorf("state=%v and error=%v, expected the original or an error for damage", decoded, err)
		}
	})
}
