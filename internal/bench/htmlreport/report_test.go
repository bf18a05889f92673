package htmlreport

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"html"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/bench/report"
)

// newBurst returns 600 gateways over 100 s, in which gateway 317 has hotConcurrency and the others 10.
func newBurst(name string, hotConcurrency report.Figure) *report.Burst {
	burst := &report.Burst{Bursts: []report.Span{{StartSeconds: 10, EndSeconds: 30}}, RecoverySeconds: report.Figure(math.Inf(1))}
	burst.Scenario, burst.InvalidReason = name, name
	for second := range 100 {
		concurrency := slices.Repeat([]report.Figure{10}, 600)
		concurrency[317] = hotConcurrency
		burst.Timeline = append(burst.Timeline, report.BurstInterval{
			StartSeconds: report.Figure(second), OfferedPerSecond: 100, ActionP99Ms: report.Figure(math.Inf(1)), AdmittedP99Ms: 20, Concurrency: concurrency,
		})
	}
	return burst
}

func renderReport(t *testing.T, result any) (page, picture string) {
	t.Helper()
	content, err := json.Marshal(result)
	if err != nil {
		t.Fatal(err)
	}
	arm, err := ReadArm(bytes.NewReader(content))
	if err != nil {
		t.Fatal(err)
	}
	arms := []Arm{arm}
	var pageOutput, pictureOutput strings.Builder
	if pageErr, pictureErr := WriteHTML(&pageOutput, arms), WriteSVG(&pictureOutput, arms); pageErr != nil || pictureErr != nil {
		t.Fatal(pageErr, pictureErr)
	}
	if err := xml.Unmarshal([]byte(pictureOutput.String()), &struct{}{}); err != nil || strings.Contains(pictureOutput.String(), "NaN") {
		t.Errorf("the picture is malformed or has a NaN: error=%v", err)
	}
	return pageOutput.String(), pictureOutput.String()
}

func TestTextIsEscaped(t *testing.T) {
	page, picture := renderReport(t, newBurst("</text><b>a & b\x01", 10))
	for _, output := range []string{page, picture} {
		if strings.Contains(output, "<b>") || !strings.Contains(output, "&lt;b&gt;a &amp; b") || !strings.Contains(output, "no recovery") {
			t.Error("the output lacks the escaped name or the recovery time")
		}
	}
}

func TestOneOverloadedGatewayAmongSixHundredIsVisible(t *testing.T) {
	hottestPath := `z" fill="` + heatLevels[len(heatLevels)-1].color
	for concurrency, expected := range map[report.Figure]bool{10: false, 60: true} {
		_, picture := renderReport(t, newBurst("burst", concurrency))
		if strings.Contains(picture, hottestPath) != expected || len(picture) > 50_000 {
			t.Errorf("concurrency=%s: expected hottest_level=%t and at most 50 KB, got %d bytes", concurrency, expected, len(picture))
		}
	}
}

func TestReportWithOnlySeriesHasNoHeatMap(t *testing.T) {
	steady := &report.Common{Series: []report.Interval{{DurationSeconds: 2, Offered: 8000, ActionsPerSecond: 3000, ActionP99Ms: 5}}}
	if page, _ := renderReport(t, steady); strings.Contains(page, "Gateway concurrency") || !strings.Contains(page, ">4k<") {
		t.Error("expected a rate axis up to 4k and no heat map")
	}
}

func TestMalformedReportsAreRejected(t *testing.T) {
	for content, expected := range map[string]string{
		`scenario: burst`: "not a kvbench JSON report",
		`{}`:              "no timeline",
		`{"timeline": [{"start_seconds": 1}, {"start_seconds": 1}]}`:         "start_seconds=1",
		`{"timeline": [{"gateway_concurrency": [1]}, {"start_seconds": 1}]}`: "0 gateway_concurrency values",
	} {
		if _, err := ReadArm(strings.NewReader(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ReadArm(%s) returned error=%v, expected %q", content, err, expected)
		}
	}
}

func TestPageHasEveryRowOfTheTextSummary(t *testing.T) {
	burst := newBurst("burst", 10)
	burst.FirstError = "<script>"
	burst.Summary = burst.ListRows()
	page, _ := renderReport(t, burst)
	for _, row := range burst.Summary {
		if !strings.Contains(page, html.EscapeString(row.Label)+"</th><td>"+html.EscapeString(row.Value)) {
			t.Errorf("the page lacks row=%q", row)
		}
	}
}

func TestBurstPageCountsRefusalsAndLabelsTheBaseline(t *testing.T) {
	burst := newBurst("burst", 10)
	burst.Refused = 55
	page, _ := renderReport(t, burst)
	if !strings.Contains(page, "55 refused") || !strings.Contains(page, "<th>"+labelBaselineP99) || strings.Contains(page, "<th>"+labelActionP99) {
		t.Error("expected the refusal count, and the baseline p99 under its own label only")
	}
}
