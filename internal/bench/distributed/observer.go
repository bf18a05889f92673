package distributed

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/kiwave/kvgate/internal/security"
)

// The keys of PhaseUsage.Servers.
const (
	RoleGateway = "gateway"
	RoleStorage = "storage"
	// RoleUnobserved is a server that restarted in a phase, or did not answer at both its ends.
	RoleUnobserved = "unobserved"
)

const (
	scrapeTimeout  = 5 * time.Second
	maxScrapeBytes = 16 << 20
	metricPrefix   = "kvgate_"
)

// breakdownLabels have few values, unlike a tenant or a shard.
var breakdownLabels = []string{"class", "outcome", "reason", "kind"}

// Observer reads the metrics of servers.
type Observer struct {
	// Addresses are the host:port of admin endpoints.
	Addresses []string
	// Credentials is nil for a cluster without security.
	Credentials *security.Credentials
}

// ServerUsage describes the servers of one role in one phase.
type ServerUsage struct {
	Count int `json:"count"`
	// Cores is the sum of the servers' CPU seconds per second, and MaxCores that of the busiest.
	Cores    float64 `json:"cores"`
	MaxCores float64 `json:"max_cores"`
	// MaxRSSMiB is the largest resident set at the end of the phase.
	MaxRSSMiB float64 `json:"max_rss_mib"`
	// CounterRates has the increase per second of each of kvgate's counters, over all servers and labels.
	// A counter with one of breakdownLabels also appears as name{value}.
	CounterRates map[string]float64 `json:"counter_rates,omitempty"`
}

func (u *ServerUsage) addUsage(other *ServerUsage) {
	u.Count += other.Count
	u.Cores += other.Cores
	u.MaxCores, u.MaxRSSMiB = max(u.MaxCores, other.MaxCores), max(u.MaxRSSMiB, other.MaxRSSMiB)
	for name, rate := range other.CounterRates {
		u.CounterRates[name] += rate
	}
}

// serverSample is one scrape.
type serverSample struct {
	takenAt                            time.Time
	role                               string
	startSeconds, cpuSeconds, rssBytes float64
	counters                           map[string]float64
}

// addServer takes nil for a failed scrape.
func (p *PhaseUsage) addServer(before, after *serverSample) {
	if before == nil || after == nil || before.startSeconds != after.startSeconds || !after.takenAt.After(before.takenAt) {
		p.getServers(RoleUnobserved).Count++
		return
	}
	seconds := after.takenAt.Sub(before.takenAt).Seconds()
	cores := (after.cpuSeconds - before.cpuSeconds) / seconds
	usage := &ServerUsage{Count: 1, Cores: cores, MaxCores: cores, MaxRSSMiB: after.rssBytes / (1 << 20), CounterRates: map[string]float64{}}
	for name, value := range after.counters {
		if value > before.counters[name] {
			usage.CounterRates[name] = (value - before.counters[name]) / seconds
		}
	}
	p.getServers(after.role).addUsage(usage)
}

// checkAccess returns an error unless one of addresses answers, so that a wrong port or credential
// shows before the run.
func (o *Observer) checkAccess(ctx context.Context, addresses []string) (err error) {
	for _, address := range addresses {
		if _, err = o.scrapeServer(ctx, address); err == nil {
			return nil
		}
	}
	return err
}

// scrapeServers returns nil for each server that does not answer.
func (o *Observer) scrapeServers(ctx context.Context, addresses []string) []*serverSample {
	samples := make([]*serverSample, len(addresses))
	var scrapes sync.WaitGroup
	for index, address := range addresses {
		scrapes.Go(func() { samples[index], _ = o.scrapeServer(ctx, address) })
	}
	scrapes.Wait()
	return samples
}

func (o *Observer) scrapeServer(ctx context.Context, address string) (*serverSample, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, o.Credentials.FormatURL(address, "/metrics"), nil)
	if err != nil {
		return nil, err
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: o.Credentials.NewClientTLS(), DisableKeepAlives: true}}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET /metrics at %s returned %s", address, response.Status)
	}
	sample := &serverSample{takenAt: time.Now(), role: RoleGateway, counters: map[string]float64{}}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(io.LimitReader(response.Body, maxScrapeBytes))
	if err != nil {
		return nil, fmt.Errorf("metrics of %s: %w", address, err)
	}
	for name, family := range families {
		for _, metric := range family.Metric {
			switch {
			case name == "process_start_time_seconds":
				sample.startSeconds = metric.GetGauge().GetValue()
			case name == "process_cpu_seconds_total":
				sample.cpuSeconds = metric.GetCounter().GetValue()
			case name == "process_resident_memory_bytes":
				sample.rssBytes = metric.GetGauge().GetValue()
			case strings.HasPrefix(name, metricPrefix) && metric.Counter != nil:
				sample.counters[name] += metric.Counter.GetValue()
				for _, label := range metric.Label {
					if slices.Contains(breakdownLabels, label.GetName()) {
						sample.counters[name+"{"+label.GetValue()+"}"] += metric.Counter.GetValue()
					}
				}
			}
		}
		if strings.HasPrefix(name, metricPrefix+RoleStorage) {
			sample.role = RoleStorage
		}
	}
	return sample, nil
}
