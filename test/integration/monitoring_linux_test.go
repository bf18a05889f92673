package integration

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/otel/trace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	monitoringDirectory = "../../deploy/monitoring"
	runbookPath         = "../../docs/monitoring.md"
)

func readTextFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}

func fetchURL(t *testing.T, httpClient *http.Client, url string) (status int, body string) {
	t.Helper()
	response, err := httpClient.Get(url)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(content)
}

// waitForDashboardText reads the event stream of the dashboard at url until a snapshot contains text.
func waitForDashboardText(ctx context.Context, t *testing.T, url, text string) {
	t.Helper()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"events", nil)
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if strings.Contains(lines.Text(), text) {
			return
		}
	}
	t.Fatalf("the stream of %s ended with status=%d before a snapshot contained %s", url, response.StatusCode, text)
}

// startHotPartitionLoad reads one partition until the test ends.
func startHotPartitionLoad(t *testing.T, kv *client.Client) (expectedText string) {
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = kv.Get(t.Context(), client.Key{Partition: "hot\x00key"})
		}
	})
	return `"namespace":"default","key":"\"hot\\x00key\""`
}

func TestMonitoringOfASecureCluster(t *testing.T) {
	ctx := newTestContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{Secure: true, GatewayCount: 2, SidecarCount: 1, ShardCount: 4})
	manifest := cluster.Manifest()
	credentials, err := manifest.Security.LoadCredentials()
	requireNoError(t, err)
	adminClient := credentials.NewHTTPClient(time.Minute)

	t.Run("every metric that is named is exported", func(t *testing.T) {
		commands := &transferCluster{Cluster: cluster, t: t, ctx: ctx}
		worker := commands.startCommand("", "backup", t.TempDir(), "--namespace=default", "--continuous")
		defer func() { _, _ = worker.Process.Kill(), worker.Wait() }()
		source, configPath := startTransferCluster(t, 3, 1), filepath.Join(t.TempDir(), "config.yaml")
		requireNoError(t, os.WriteFile(configPath, []byte("namespaces: [default, chat]\n"), 0o600))
		source.runCommand("", "config", "apply", configPath)
		standby := commands.startCommand("", "replicate", "chat", "--from", source.ManifestPath())
		defer func() { _, _ = standby.Process.Kill(), standby.Wait() }()
		var exposition string
		waitUntil(ctx, t, "the controller, the backup and the standby have run", func() bool {
			exposition = ""
			for _, node := range manifest.Nodes {
				_, body := fetchURL(t, adminClient, credentials.FormatURL(node.AdminAddress, "/metrics"))
				exposition += body
			}
			return strings.Contains(exposition, "\nkvgate_cluster_shards ") && strings.Contains(exposition, "\nkvgate_storage_backup_") &&
				strings.Contains(exposition, "\nkvgate_storage_standby_")
		})
		if count := strings.Count(exposition, "\nkvgate_cluster_shards 4\n"); count != 1 {
			t.Errorf("%d nodes export kvgate_cluster_shards 4, expected only the metadata leader", count)
		}
		if count := strings.Count(exposition, "\nkvgate_build_info{"); count != len(manifest.Nodes) {
			t.Errorf("%d processes export kvgate_build_info, expected %d", count, len(manifest.Nodes))
		}
		for _, name := range []string{"kvgate_storage_entry_version", "kvgate_storage_max_entry_version"} {
			if series := fmt.Sprintf("\n%s %d\n", name, wire.MaxEntryVersion); !strings.Contains(exposition, series) {
				t.Errorf("no node exports series=%q", series)
			}
		}
		requireNamedMetricsExported(t, exposition)
	})

	t.Run("profiles need the admin certificate", func(t *testing.T) {
		anonymous := credentials.NewClientTLS()
		anonymous.Certificates, anonymous.GetClientCertificate, anonymous.ClientSessionCache = nil, nil, nil
		url := credentials.FormatURL(manifest.Nodes[0].AdminAddress, "/debug/pprof/heap")
		adminStatus, _ := fetchURL(t, adminClient, url)
		anonymousStatus, _ := fetchURL(t, &http.Client{Transport: &http.Transport{TLSClientConfig: anonymous}}, url)
		if adminStatus != http.StatusOK || anonymousStatus != http.StatusUnauthorized {
			t.Errorf("got status %d with the certificate and %d without, expected 200 and 401", adminStatus, anonymousStatus)
		}
	})

	t.Run("kvgate dashboard rejects the monitor certificate and a public address", func(t *testing.T) {
		for expectedText, arguments := range map[string][]string{
			"monitor":  {"--credentials", filepath.Join(manifest.Security.Credentials, "../monitor")},
			"loopback": {"--listen", "0.0.0.0:0"},
		} {
			command := exec.CommandContext(ctx, binaryPath, append([]string{"dashboard", "--cluster", cluster.ManifestPath()}, arguments...)...)
			if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), expectedText) {
				t.Errorf("%s: got %s and %s, expected exit code 2 and %q", arguments, command.ProcessState, output, expectedText)
			}
		}
	})

	t.Run("kvgate dashboard serves a browser at its secret URL", func(t *testing.T) {
		config := client.Config{Seeds: manifest.Addresses(localcluster.RoleGateway)}
		requireNoError(t, manifest.Security.ConfigureClient(&config))
		kv, err := client.Dial(ctx, config)
		requireNoError(t, err)
		t.Cleanup(func() { _ = kv.Close() })

		command := exec.CommandContext(t.Context(), binaryPath, "dashboard", "--cluster", cluster.ManifestPath(), "--output", "json")
		output, err := command.StdoutPipe()
		requireNoError(t, err)
		requireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		var printed struct{ URL string }
		requireNoError(t, json.NewDecoder(output).Decode(&printed))
		waitForDashboardText(ctx, t, printed.URL, startHotPartitionLoad(t, kv))
		if status, _ := fetchURL(t, httpClient, "http://"+strings.Split(printed.URL, "/")[2]+"/events"); status != http.StatusNotFound {
			t.Errorf("got status=%d without the secret, expected 404", status)
		}
	})
}

func requireNamedMetricsExported(t *testing.T, exposition string) {
	isExported := map[string]bool{}
	for _, match := range regexp.MustCompile(`(?m)^(?:# TYPE )?([a-z]\w+)`).FindAllStringSubmatch(exposition, -1) {
		isExported[match[1]] = true
	}
	paths, _ := filepath.Glob("../../docs/*.md")
	nameCount := 0
	for _, path := range append(paths, monitoringDirectory+"/alerts.yml", monitoringDirectory+"/grafana.json") {
		for _, name := range regexp.MustCompile(`\b(?:kvgate|process|go)_\w*[a-z]\b`).FindAllString(readTextFile(t, path), -1) {
			if nameCount++; !isExported[name] {
				t.Errorf("%s names %s, which no process exports", path, name)
			}
		}
	}
	if nameCount < 100 {
		t.Errorf("found only %d metric names, expected at least 100", nameCount)
	}
}

func TestEveryAlertHasARunbookAndAUnitTest(t *testing.T) {
	rules := strings.Split(readTextFile(t, monitoringDirectory+"/alerts.yml"), "- alert: ")[1:]
	runbook, unitTests := readTextFile(t, runbookPath), readTextFile(t, monitoringDirectory+"/alerts_test.yml")
	for _, rule := range rules {
		name, _, _ := strings.Cut(rule, "\n")
		if !strings.Contains(rule, "docs/monitoring.md#"+strings.ToLower(name)+"\n") || !strings.Contains(runbook, "\n### "+name+"\n") {
			t.Errorf("alert %s does not link to a section of its name in %s", name, runbookPath)
		}
		if !strings.Contains(unitTests, "alertname: "+name+"\n") {
			t.Errorf("alert %s has no unit test", name)
		}
	}
	if count := strings.Count(runbook, "\n### Kvgate"); count == 0 || count != len(rules) {
		t.Errorf("the runbook has %d sections for %d alerts", count, len(rules))
	}
}

func TestPromtoolAcceptsTheRulesAndTheGrafanaQueries(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on PATH; `make promtool` installs it")
	}
	var grafana struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	requireNoError(t, json.Unmarshal([]byte(readTextFile(t, monitoringDirectory+"/grafana.json")), &grafana))
	queries := "groups:\n- name: grafana\n  rules:\n"
	for panelIndex, panel := range grafana.Panels {
		for index, target := range panel.Targets {
			queries += fmt.Sprintf("  - {record: panel%d:query%d, expr: %q}\n", panelIndex, index, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	if !strings.Contains(queries, "kvgate_") {
		t.Fatal("found no query in grafana.json")
	}
	queriesPath := filepath.Join(t.TempDir(), "queries.yml")
	requireNoError(t, os.WriteFile(queriesPath, []byte(queries), 0o600))
	for _, arguments := range [][]string{
		{"check", "config", "prometheus.yml"}, {"check", "rules", "alerts.yml", queriesPath}, {"test", "rules", "alerts_test.yml"},
	} {
		command := exec.CommandContext(t.Context(), "promtool", arguments...)
		command.Dir = monitoringDirectory
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", arguments, err, output)
		}
	}
}

// spanCollector is an OTLP/HTTP endpoint.
type spanCollector struct {
	mutex sync.Mutex
	spans []*tracepb.Span
}

func (c *spanCollector) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	traces := &tracepb.TracesData{}
	_ = proto.Unmarshal(body, traces) // After an error the test fails, because spans are missing.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, process := range traces.ResourceSpans {
		c.spans = append(c.spans, process.ScopeSpans[0].Spans...)
	}
}

// findChild returns the ID of the span with name under parentID, or an invalid one.
func (c *spanCollector) findChild(traceID trace.TraceID, parentID trace.SpanID, name string) trace.SpanID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, span := range c.spans {
		if trace.TraceID(span.TraceId) == traceID && trace.SpanID(span.ParentSpanId) == parentID && span.Name == name {
			return trace.SpanID(span.SpanId)
		}
	}
	return trace.SpanID{}
}

func TestTracesAndDashboardOfARunningCluster(t *testing.T) {
	ctx, collector := newTestContext(t), &spanCollector{}
	server := httptest.NewServer(collector)
	t.Cleanup(server.Close)
	environment := []string{"OTEL_EXPORTER_OTLP_ENDPOINT=" + server.URL, "OTEL_BSP_SCHEDULE_DELAY=20"}
	cluster := startCluster(ctx, t, localcluster.Options{
		GatewayCount: 1, SidecarCount: 1, ShardCount: 4, StorageEnv: environment, GatewayEnv: environment,
	})
	kv, nodes := dialCluster(ctx, t, cluster), cluster.Manifest().Nodes
	gateway, sidecar := nodes[len(nodes)-2], nodes[len(nodes)-1]
	expectedText := startHotPartitionLoad(t, kv)
	for _, node := range []localcluster.NodeInfo{nodes[0], gateway, sidecar} {
		waitForDashboardText(ctx, t, "http://"+node.AdminAddress+"/dashboard/", expectedText)
	}

	sdkTraceID, httpTraceID, sidecarTraceID, callerID := trace.TraceID{1}, trace.TraceID{2}, trace.TraceID{3}, trace.SpanID{9}
	sampledTraceIDs := []trace.TraceID{sdkTraceID, httpTraceID, sidecarTraceID}
	for _, request := range []struct {
		address, flags string
		traceID        trace.TraceID
	}{{gateway.HTTPAddress, "00", trace.TraceID{4}}, {gateway.HTTPAddress, "01", httpTraceID}, {sidecar.HTTPAddress, "01", sidecarTraceID}} {
		header := fmt.Sprintf("traceparent: 00-%s-%s-%s", request.traceID, callerID, request.flags)
		response := sendRequest(ctx, request.address, httpRequest{method: http.MethodPut, path: "/v1/kv/default/a/b", headers: []string{header}})
		if response.status != http.StatusOK {
			t.Fatalf("PUT with %s: %s", header, response)
		}
	}
	caller := trace.NewSpanContext(trace.SpanContextConfig{TraceID: sdkTraceID, SpanID: callerID, TraceFlags: trace.FlagsSampled})
	_, err := kv.Put(trace.ContextWithSpanContext(ctx, caller), client.Key{Partition: "a"}, nil)
	requireNoError(t, err)
	for _, traceID := range sampledTraceIDs {
		waitUntil(ctx, t, fmt.Sprintf("trace %s leads from the caller through a gateway to storage", traceID), func() bool {
			return collector.findChild(traceID, collector.findChild(traceID, callerID, "kvgate.gateway/Execute"), "kvgate.storage/Execute").IsValid()
		})
	}
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	for _, span := range collector.spans {
		if !slices.Contains(sampledTraceIDs, trace.TraceID(span.TraceId)) {
			t.Errorf("a span of an unsampled call was exported: %v", span)
		}
	}
}
